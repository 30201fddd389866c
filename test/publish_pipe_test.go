package test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/ops/publishing"
)

// expectNoLineLost runs a publish that must fail on a pipe. Each line must have an outcome, or else still be in the pipe, whole.
func (c *cluster) expectNoLineLost(lines []string, flags string) {
	c.t.Helper()
	pipe, producer, err := os.Pipe()
	c.must(err)
	defer func() { _ = pipe.Close() }()
	go func() {
		_, _ = io.WriteString(producer, strings.Join(lines, ""))
		_ = producer.Close()
	}()
	line := c.folderArgs(argv("publish t --json " + flags)...)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdin = pipe
	out, failure := cmd.Output()
	told := 0
	for text := range strings.Lines(string(out)) {
		var o publishing.Outcome
		if told++; json.Unmarshal([]byte(text), &o) != nil || o.Line != uint64(told) {
			c.t.Fatalf("outcome %d is %s", told, text)
		}
	}
	left, err := io.ReadAll(pipe)
	if c.must(err); failure == nil || string(left) != strings.Join(lines[told:], "") {
		c.t.Errorf("with %q, %d of %d lines have an outcome, and the pipe has %d bytes, %.20q: %v", flags, told, len(lines), len(left), left, failure)
	}
}

func TestEachLineThatPublishTakesFromAPipeGetsAnOutcome(t *testing.T) {
	c := startCalm(t, oneSmallGroup)
	lines := make([]string, 50_000)
	for i := range lines {
		lines[i] = fmt.Sprintln("reading", i)
	}
	for _, size := range []int{client.MaxPayload + 1, 1<<20 + 1000, 32 << 20} {
		lines[9] = strings.Repeat("x", size) + "\n"
		c.expectNoLineLost(lines, "")
	}
	lines[9] = "short\n"
	c.must(c.Edges[0].Kill())
	c.expectNoLineLost(lines, "--timeout 500ms --expires 1h")
	c.expectNoLineLost(lines, "--deadline 1h --credential missing.pem")
}
