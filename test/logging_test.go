package test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/local"
)

// Every node but the primary has a standard error that takes nothing. They all log the failover.
func TestNodesWorkWhateverBecomesOfTheirLogsReader(t *testing.T) {
	for name, spoil := range map[string]func(r, w *os.File) error{
		"gone": func(r, _ *os.File) error { return r.Close() },
		"stalled": func(_, w *os.File) error {
			_ = w.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)) // the write shows whether that worked
			if _, err := w.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
				return errors.Join(errors.New("the pipe did not fill"), err)
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, local.Options{Replicas: 3, Edges: 1})
			r, w, err := os.Pipe()
			c.must(err, spoil(r, w))
			t.Cleanup(func() { _, _ = r.Close(), w.Close() })
			primary, backups := c.roles()
			var running []*exec.Cmd
			for _, n := range []*local.Node{backups[0].Node, backups[1].Node, c.Edges[0]} {
				cmd := exec.CommandContext(t.Context(), n.Command[0], n.Command[1:]...)
				cmd.Stderr, running = w, append(running, cmd)
				c.must(n.Stop(), cmd.Start())
				c.command(argv("status --wait --timeout 1m"))
			}
			c.must(primary.Kill())
			_, err = c.client("meter", 1).Publish(c.ctx(), "meters/1", []byte("stored"))
			c.must(err)
			for _, cmd := range running {
				c.must(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
			}
		})
	}
}
