package test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/local"
)

// consumeCommands starts the valve's consume with a pipe at each end, and waits until its output has begun.
func (d *valve) consumeCommands() (cmd *exec.Cmd, out *os.File, notes *bufio.Reader) {
	line := d.folderArgs("consume", commandPrefix, "--credential", d.file)
	cmd = exec.CommandContext(d.ctx(), line[0], line[1:]...)
	out, end, err := os.Pipe()
	d.must(err)
	d.t.Cleanup(func() { _ = out.Close() })
	cmd.Stdout = end
	stderr, err := cmd.StderrPipe()
	d.must(err, cmd.Start(), end.Close())
	_, err = out.Read(make([]byte, 1))
	d.must(err)
	return cmd, out, bufio.NewReader(stderr)
}

func TestNoCommandExpiresBehindAnotherInThePipeOfConsume(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, large := c.valve(), strings.Repeat("x", 200<<10) // more than a pipe holds by default
	short := commandFor("short", 3*time.Second)
	c.send(c.client("control", 4), commandFor(large, time.Hour), short, commandFor("long", time.Hour))
	cmd, out, notes := valve.consumeCommands()
	time.Sleep(time.Until(short.Expires) + 5*time.Millisecond)
	got, err := io.ReadAll(out)
	note, _ := notes.ReadString('\n')
	if c.must(err, cmd.Wait()); string(got) != large[1:]+"\nlong\n" || !strings.Contains(note, "is left out") {
		t.Errorf("it gave %d bytes that end in %q, and said %q", len(got), strings.TrimLeft(string(got), "x"), note)
	}

	// It waits for no reader that has gone, nor once it is told to stop.
	for _, end := range []func() error{func() error { return out.Close() }, func() error { return cmd.Process.Signal(os.Interrupt) }} {
		cmd, out, _ = valve.consumeCommands()
		c.must(end())
		if err := cmd.Wait(); err == nil || strings.Contains(err.Error(), "killed") {
			t.Errorf("consume ended with %v", err)
		}
	}
}

func TestNoCommandExpiresBehindAnotherInTheInputOfExec(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	valve, gate := c.valve(), t.TempDir()+"/gate"
	short := commandFor("short", 3*time.Second)
	plain := client.Write{Topic: short.Topic, Payload: []byte("plain")}
	c.send(c.client("control", 4), plain, short, commandFor("long", time.Hour), commandFor("bad", time.Hour), plain)
	device := `while read -r line; do echo "$line"; [ "$line" != bad ] || exit 1; until [ -e ` + gate + ` ]; do sleep 0.01; done; done`
	line := c.folderArgs("consume", commandPrefix, "--credential", valve.file, "--name", "commands", "--exec", device)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	out := c.startAsService(cmd)
	_, err := out.Read(make([]byte, 1))
	c.must(err)
	time.Sleep(time.Until(short.Expires) + 5*time.Millisecond)
	c.must(os.WriteFile(gate, nil, 0o600))
	if got, err := io.ReadAll(out); err != nil || cmd.Wait() == nil || string(got) != "lain\nlong\nbad\n" {
		t.Errorf("after its first byte the device printed %q: %v", got, err)
	}
	if got := c.service([]string{"consume", commandPrefix, "--credential", valve.file, "--name", "commands", "--exec", "cat"}); got != "bad\nplain\n" {
		t.Errorf("the next run gave %q", got)
	}
}
