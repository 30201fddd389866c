package test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/lab/local"
)

// moreThanItsQueue is so many lines that publish cannot queue them all while none is acknowledged.
const moreThanItsQueue = 5000

// awaitRead waits until the command has taken everything out of its pipe.
func (p *piped) awaitRead() {
	p.eventually("the lines are read", func() error {
		if left, err := unix.IoctlGetInt(int(p.stdin.(interface{ Fd() uintptr }).Fd()), unix.TIOCINQ); err != nil || left > 0 {
			return fmt.Errorf("%d bytes are left: %w", left, err)
		}
		return nil
	})
}

func TestLinesThatWaitInPublishAreNotStoredLate(t *testing.T) {
	const deadline = 2 * time.Second
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	queued := c.pipe("publish", "queued", "--deadline", deadline.String())
	c.eventually("a line is stored", func() error {
		if queued.send("timely\n"); c.command([]string{"consume", "queued"}) == "" {
			return errors.New("none is")
		}
		return nil
	})
	_, credential := c.issueByCommand("gw --role gateway --all-topics")
	c.must(c.Edges[0].Pause())
	connecting := c.pipe("publish", "connecting", "--deadline", deadline.String(), "--credential", credential, "--timeout", "1m")
	queued.send(strings.Repeat("late\n", moreThanItsQueue)).awaitRead()
	connecting.send(strings.Repeat("late\n", 20_000)) // more than it reads ahead
	time.Sleep(deadline + time.Second)
	c.must(c.Edges[0].Resume())
	queued.end().exits(1)
	connecting.end().exits(1, "published 0 records")
	if stored := c.command([]string{"consume"}); strings.Contains(stored, "late") {
		t.Errorf("%d lines were stored late", strings.Count(stored, "late"))
	}
}

func TestEveryLineThatWasReadBeforeASignalGetsAnOutcome(t *testing.T) {
	c := start(t, local.Options{Replicas: 3, Edges: 1})
	p := c.pipe("publish", "meter", "--json").send("first\n")
	c.awaitPayloads("meter", "first\n")
	c.must(c.Edges[0].Pause())
	p.send(strings.Repeat("more\n", moreThanItsQueue)).awaitRead()
	c.must(p.cmd.Process.Signal(syscall.SIGTERM))
	p.exits(1, "interrupted")
	if outcomes := strings.Count(p.output.String(), `"result"`); outcomes != 1+moreThanItsQueue {
		t.Errorf("%d of %d lines have an outcome", outcomes, 1+moreThanItsQueue)
	}
}
