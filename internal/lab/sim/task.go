package sim

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"time"
)

var errRunOver = errors.New("the run is over")

// A task runs code that blocks. It is a coroutine, so nothing else runs meanwhile, and a seed stays repeatable.
type task struct {
	w     *World
	yield func(time.Duration) bool
}

// start runs body in a process, and then done, unless that process or the run ends first.
func (t *task) start(in *process, body, done func()) {
	next, stop := iter.Pull(func(yield func(time.Duration) bool) {
		t.yield = yield
		body()
	})
	t.w.cleanups = append(t.w.cleanups, stop)
	var resume func()
	resume = func() {
		d, sleeping := next()
		if sleeping {
			in.after(d, resume)
		} else {
			done()
		}
	}
	in.after(0, resume)
}

func (t *task) sleep(d time.Duration) error {
	if !t.yield(d) {
		return errRunOver
	}
	return nil
}

// A call is a task's connection to a server that answers one request at a time.
type call struct {
	net.Conn // nil: a follower uses only the methods below

	task            *task
	reachable       func() bool
	silent          func() bool   // the server does not hang up when it cannot be reached
	speed, deadline time.Duration // of the task's clock; by the world's
	distance        time.Duration
	server          callEnd
	serve           func() (struct{}, bool) // runs the server until it has read everything
	stop            func()
}

// A callEnd is the server's end of a call.
type callEnd struct {
	requests, answers bytes.Buffer
	wait              func(struct{}) bool
}

func (t *task) call(serve func(*callEnd), reachable func() bool) *call {
	c := &call{task: t, reachable: reachable}
	c.serve, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.server.wait = yield
		serve(&c.server)
	})
	return c
}

func (c *call) Write(b []byte) (int, error) { return c.server.requests.Write(b) }

// Read carries the request there and the answer back. The connection may break on either way.
func (c *call) Read(b []byte) (int, error) {
	if c.server.answers.Len() == 0 {
		if err := c.travel(); err != nil {
			return 0, err
		}
		c.serve()
		if err := c.travel(); err != nil {
			return 0, err
		}
	}
	return c.server.answers.Read(b)
}

func (c *call) travel() error {
	w := c.task.w
	if err := c.task.sleep(c.distance + w.upTo(w.plan.Peers.Delay)); err != nil {
		return err
	}
	if !c.reachable() && c.silent() {
		return cmp.Or(c.task.sleep(max(0, c.deadline-w.now)), os.ErrDeadlineExceeded)
	}
	if !c.reachable() || !w.healed && w.chance(w.plan.Peers.Loss/4) {
		return io.ErrUnexpectedEOF
	}
	return nil
}

func (c *call) SetDeadline(at time.Time) error {
	c.deadline = time.Duration(at.UnixNano()) / c.speed
	return nil
}

func (c *call) Close() error {
	c.stop()
	return nil
}

func (e *callEnd) Write(b []byte) (int, error) { return e.answers.Write(b) }

func (e *callEnd) Read(b []byte) (int, error) {
	for e.requests.Len() == 0 {
		if !e.wait(struct{}{}) {
			return 0, io.EOF
		}
	}
	return e.requests.Read(b)
}
