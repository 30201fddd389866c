package client

import (
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/gateway"
)

// now returns the time on which the core runs. It counts suspends.
func (c *Client) now() time.Duration {
	now, _ := c.readClocks()
	return now
}

func (c *Client) readClocks() (now, wall time.Duration) {
	now, wall = c.steady.Read()
	if c.steady.Slept() != c.slept {
		c.slept = c.steady.Slept()
		c.core.DoubtClock()
	}
	return now, wall
}

// toStore restates a deadline or an expiry on the wall clock as it stood when the client was made,
// so that all its writes are on one clock however that is set meanwhile.
func (c *Client) toStore(deadline time.Time) time.Time {
	if deadline.IsZero() {
		return deadline
	}
	return time.Unix(0, int64(c.timetable.Stored(gateway.DueIn(c.now(), c.steady.Until(deadline)))))
}

// forCore returns a call's write, given the times that toStore returned for it.
func (c *Client) forCore(k *call, deadline, expires time.Time) gateway.Write {
	w := gateway.Write{Write: k.write, Ref: k}
	if c.privateTags {
		w.Tag = 0
	}
	if !deadline.IsZero() {
		c.timetable.Schedule(&w, k.seq, time.Duration(deadline.UnixNano()))
	}
	if !expires.IsZero() {
		c.timetable.ScheduleExpiry(&w, k.seq, time.Duration(expires.UnixNano()))
	}
	if c.timetable.GivenUp(k.seq) {
		w.Deadline = gateway.Expired
	}
	return w
}

// loadTimetable follows the decoding of the saved state, in an outbox with so many writes.
func (c *Client) loadTimetable(writes int) {
	c.timetable = gateway.NewTimetable(c.steady.Start(), c.saved.timetable)
	present, former := steady.New(steady.Unslewed()), steady.New(steady.This())
	c.timetable.Adopt(former.Start(), present.Start())
	c.timetable.Found(uint64(writes))
}
