package test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/local"
)

func TestPublishingAFileThroughAnOutbox(t *testing.T) {
	c := startCalm(t, local.Options{})
	// setUp returns the arguments that publish a file to a topic, with a credential and an outbox of its own.
	setUp := func(t *testing.T, topic string) (args []string, file, outbox string) {
		dir := t.TempDir()
		credential, file, outbox := filepath.Join(dir, "gw.pem"), filepath.Join(dir, "lines"), filepath.Join(dir, "outbox")
		c.command([]string{"credential", "issue", topic, "--role", "gateway", "--topics", topic, "--out", credential})
		return []string{"publish", topic, file, "--credential", credential, "--outbox", outbox, "--resume"}, file, outbox
	}
	write := func(file, text string) { c.must(os.WriteFile(file, []byte(text), 0o600)) }

	t.Run("a line that is still being written is left for the next run", func(t *testing.T) {
		args, file, _ := setUp(t, "growing")
		write(file, "40.1 kWh\n4")
		c.pipe(args...).exits(1, "published 1 record", "line 2", "--complete")
		write(file, "40.1 kWh\n41.9 kWh\n42.3 kWh")
		c.pipe(append(args, "--complete")...).exits(0, "published 2 records")
		c.pipe(args...).exits(0, "published 0 records")
		c.awaitPayloads("growing", "40.1 kWh\n41.9 kWh\n42.3 kWh\n")
	})

	t.Run("a line that an earlier run cut short doubles no other", func(t *testing.T) {
		args, file, _ := setUp(t, "cut")
		write(file, "40.1 kWh\n4")
		c.pipe(append(args, "--resume=false")...).exits(0)
		write(file, "40.1 kWh\n41.9 kWh\n42.3 kWh\n")
		c.pipe(args...).exits(0, "only the first 1 bytes of line 2")
		c.pipe(args...).exits(0, "published 0 records")
		c.awaitPayloads("cut", "40.1 kWh\n4\n41.9 kWh\n42.3 kWh\n")
	})

	var lines []string
	for i := range 2000 {
		lines = append(lines, fmt.Sprintf("reading %04d %s\n", i+1, strings.Repeat(".", 200)))
	}

	t.Run("a full disk only slows it", func(t *testing.T) {
		args, file, _ := setUp(t, "full")
		write(file, strings.Join(lines, ""))
		limited := slices.Concat([]string{"-c", `ulimit -f 128 && exec "$@"`, "sh"}, c.folderArgs(args...))
		if out, err := exec.CommandContext(c.ctx(), "sh", limited...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		c.awaitPayloads("full", strings.Join(lines, ""))
	})

	t.Run("a damaged outbox names what it lost and sends the rest", func(t *testing.T) {
		args, file, outbox := setUp(t, "damaged")
		write(file, strings.Join(lines[:100], ""))
		c.pipe(append(args, "--edges", silentAddress(t), "--timeout", "1s")...).exits(1, "left in the outbox for the next run: 100")
		stored, err := os.ReadFile(outbox)
		c.must(err)
		write(outbox, string(bytes.ReplaceAll(stored, []byte("reading 0040"), []byte("reading 0X40"))))
		c.pipe(args...).exits(1, "published 99 records", "damaged")
		c.pipe(args...).exits(1, "line 40 ")
		c.awaitPayloads("damaged", strings.Join(slices.Concat(lines[:39], lines[40:100]), ""))
	})
}

// silentAddress returns the address of a listener that never accepts.
func silentAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}
