package client

import (
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/gateway"
)

// maxInlineBytes is the most queued data with which a caller or the reader
// sends for itself. It fits a socket's buffer, so that neither is held up.
const maxInlineBytes = 16 << 10

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// The client has no goroutine for its logic. Whoever brings news (a caller, the
// reader, the timer) runs pump, unless somebody already is. All the methods in
// this file are called with the lock held, and return with it.

// kick has a new goroutine pump.
func (c *Client) kick() {
	if c.pumping {
		return
	}
	c.pumping = true
	go func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pump(true, true)
	}()
}

// pumpHere pumps on the caller's goroutine for as long as that cannot block it.
func (c *Client) pumpHere(mayCallBack bool) {
	if !c.pumping {
		c.pumping = true
		c.pump(false, mayCallBack)
	}
}

// pump does what the core asks until it asks nothing.
func (c *Client) pump(mayBlock, mayCallBack bool) {
	for !c.stopped {
		if !mayBlock && c.slow() || !mayCallBack && c.callbacks > 0 && c.core.HasFinished() {
			c.pumping = false
			c.kick()
			return
		}
		if c.core.HasFinished() {
			c.reportFinished()
			continue
		}
		if c.gathering || !c.step() {
			break
		}
	}
	c.pumping = false
}

func (c *Client) slow() bool {
	_, inMemory := c.outbox.(*MemoryOutbox)
	return c.queuedBytes > maxInlineBytes || c.outbox != nil && !inMemory || c.cause != nil
}

func (c *Client) reportFinished() {
	finished := c.core.Finished(c.spare)
	last := finished[len(finished)-1].Ref.(*call).seq
	c.report(finished)
	clear(finished)
	c.spare, c.reported = finished, last
	c.changed.broadcast()
}

// reportUnsent reports writes that the core has given up, but that the next client may yet send.
func (c *Client) reportUnsent() {
	finished := c.core.Finished(nil)
	for i := range finished {
		finished[i].Outcome = gateway.Outcome{Status: gateway.Unsent}
	}
	c.report(finished)
}

// step saves and sends once, and reports whether it let go of the lock.
func (c *Client) step() (again bool) {
	if c.backlog != nil && !c.saveFailed && c.feed() {
		return true
	}
	now := c.now()
	c.tendConnections(now)
	if c.greetedEarly() {
		return false
	}
	buf := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buf)
	effects := c.core.Poll(now, (*buf)[:0])
	*buf = effects.Frames
	c.datagrams.tend(now)
	c.setAlarm(now, min(c.core.Deadline(), c.backlog.deadline(), c.datagrams.deadline()))

	// These are taken as they are now: saving lets go of the lock.
	var conns [len(effects.Sends)]*connection
	sender := c.datagrams.Sender()
	for i, send := range &effects.Sends {
		if len(send.Frames) > 0 && !send.Path.Datagram {
			conns[i] = c.connectionTo(send.Path.Edge)
		}
	}
	saving := c.outbox != nil && !c.saveFailed && (effects.Save || len(c.unsaved) > 0 || c.backlog.changed())
	if saving {
		c.save(effects.Remove, effects.GivesUp)
	}
	if effects.GivesUp && c.saveFailed {
		c.reportUnsent()
	}
	for i, conn := range &conns {
		if send := &effects.Sends[i]; conn != nil {
			conn.send(send.Frames)
		} else if send.Path.Datagram && len(send.Frames) > 0 {
			c.sendDatagrams(sender, send.Path.Edge, send.Frames)
		}
	}
	again = saving || len(effects.Frames) > 0 || c.core.HasFinished()
	if !again && c.cause != nil {
		c.finish()
	}
	return again
}

// finish fails the writes that a stopping client still holds.
func (c *Client) finish() {
	c.setAlarm(0, gateway.Never)
	left := c.core.Abandon()
	if c.killed && c.outbox != nil && !c.saveFailed {
		left = slices.DeleteFunc(left, func(f gateway.Finished) bool { return f.Ref.(*call).done != nil })
	}
	c.report(left)
	if c.backlog != nil {
		c.abandonBacklog()
	}
	c.stopRenewing(0)
	c.stopped = true
	c.changed.broadcast()
}

// An alarm is a timer that is seldom reset: ringing early does no harm.
type alarm struct {
	timer     *time.Timer
	at, setAt time.Duration // at is 0 while it is not set
}

const (
	// alarmLaziness is how long a timer that is set too early is left alone.
	alarmLaziness = 20 * time.Millisecond
	// busyRecheck is the timer's period while a send or save blocks the pump.
	busyRecheck = 100 * time.Millisecond
)

func (c *Client) setAlarm(now, at time.Duration) {
	a := &c.alarm
	switch {
	case at == gateway.Never || c.cause != nil:
		a.at = 0
		if a.timer != nil {
			a.timer.Stop()
		}
		return
	case a.at != 0 && a.at <= at && (a.at == at || now-a.setAt < alarmLaziness):
		return
	case a.timer == nil:
		a.timer = time.AfterFunc(at-now, c.ring)
	default:
		a.timer.Reset(at - now)
	}
	a.at, a.setAt = at, now
}

// ring is the timer's function, and so takes the lock itself.
func (c *Client) ring() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.alarm.at = 0
	if !c.pumping {
		c.pumping = true
		c.pump(true, true)
		return
	}
	// Only hanging up can free a pump that is blocked on a dead connection.
	now := c.now()
	c.tendConnections(now)
	c.setAlarm(now, max(c.core.Deadline(), now+busyRecheck))
}
