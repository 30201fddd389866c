package test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/lab/local"
	"corvale.example/harrowgate/internal/proto/wire"
)

// onTerminal runs a command whose little output goes to a terminal that nobody reads.
func (c *cluster) onTerminal(args ...string) {
	c.t.Helper()
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	c.must(err)
	number, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	c.must(err, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	c.must(err)
	line := c.folderArgs(args...)
	cmd := exec.CommandContext(c.ctx(), line[0], line[1:]...)
	cmd.Stdout = terminal
	c.must(cmd.Run(), terminal.Close(), master.Close())
}

func TestRecordsShownOnATerminalAreNotReleased(t *testing.T) {
	c := startCalm(t, local.Options{Replicas: 3, Edges: 1})
	g := c.gateway("meter").register(1)
	g.write(1, "unread", wire.Applied)
	c.onTerminal("consume", "meter", "--name", "rescue")
	c.command(argv("consume meter --name rescue"), "unread")

	g.write(2, "unwanted", wire.Applied)
	c.onTerminal("consume", "meter", "--name", "rescue", "--discard")
	if out := c.command(argv("consume meter --name rescue")); out != "" {
		t.Errorf("after --discard, %q is still unread", out)
	}
}
