package test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestPublishEndsThoughItsOutputIsNotRead(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	for _, flags := range []string{"", " --timeout 3s"} {
		in, out, err := os.Pipe()
		c.must(err)
		line, notes := c.folderArgs(argv("publish t --json"+flags)...), &strings.Builder{}
		cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(strings.Repeat("line\n", 100_000)), out, notes
		c.must(cmd.Start(), out.Close())
		_, err = in.Read(make([]byte, 1))
		c.must(err)
		if flags == "" {
			c.must(cmd.Process.Signal(syscall.SIGTERM))
		}
		// After the signal the pipe may not have filled, so only the end is certain.
		if err := cmd.Wait(); cmd.ProcessState.ExitCode() <= 0 || flags != "" && !strings.Contains(notes.String(), "not being read") {
			t.Errorf("publish%s ended with %v: %s", flags, err, notes)
		}
		c.must(in.Close())
	}
}
