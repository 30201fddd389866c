package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A deadline is judged on the cluster's clock, and a gateway's own may be wrong by
// any amount. So the core takes a reading of the cluster's from a Pong, and counts
// on from there. A reading is old by its way here, which only makes deadlines earlier.
const (
	// readingLife is how long a reading is used.
	readingLife = 5 * time.Minute
	// driftShare of a reading's age is taken off it, for a clock that runs fast.
	driftShare = 5000

	// Expired is a wire.Write.Deadline that has always passed.
	Expired = 1
)

type clock struct {
	known  bool
	origin time.Duration // the cluster's time since 1970 when the host's was 0; 0 before the first reading
	// doubt is how much too low origin may be. It is at most the reading's round trip.
	doubt  time.Duration
	readAt time.Duration
	ping   request // that asks for a reading
}

func (k *clock) fresh(now time.Duration) bool {
	return k.known && now-k.readAt < readingLife
}

func (k *clock) originAt(now time.Duration) time.Duration {
	return k.origin - (now-k.readAt)/driftShare
}

// read takes a reading that was made at some time between askedAt and now.
func (k *clock) read(askedAt, now time.Duration, millis uint64) {
	if millis == 0 {
		return // the transport did not offer wire.ALPN
	}
	reading := time.Duration(millis) * time.Millisecond
	lowest, highest := reading-now, reading-min(askedAt, now)+time.Millisecond
	if earlier := k.originAt(now); k.fresh(now) && earlier <= highest {
		lowest = max(lowest, earlier) // both may be right, and this one was delayed for longer
	}
	*k = clock{known: true, origin: lowest, doubt: highest - lowest, readAt: now}
}

// serves reports whether the reading is good enough for a write. One that was
// delayed, say by a suspend, would refuse a write that still has time.
func (k *clock) serves(now time.Duration, w *Write) bool {
	return k.fresh(now) && (w.Deadline != 0 || w.Due <= now || w.Due-now > k.doubt)
}

// DoubtClock makes the next write with a deadline read the cluster's clock again.
// A host calls it after a suspend, which some machines measure only to the second.
func (c *Core) DoubtClock() { c.clock.known = false }

// checkRefusal doubts the reading if it has made the cluster refuse a write that was not yet due.
func (c *Core) checkRefusal(now time.Duration, e *entry) {
	if e.outcome.Reason == wire.RefusedLate && now < e.Due {
		c.DoubtClock()
	}
}

// origin returns the cluster's time since 1970 at the host's time 0, or a little
// less, and whether that is known.
func (c *Core) origin(now time.Duration) (time.Duration, bool) {
	return c.clock.originAt(now), c.clock.origin != 0
}

func (w *Write) timed() bool { return w.Due != 0 || w.Deadline != 0 }

// fixDeadline reports whether a write may be numbered, and gives it its Deadline.
func (c *Core) fixDeadline(now time.Duration, w *Write) bool {
	if !w.timed() {
		return true
	}
	if !c.clock.serves(now, w) {
		return false
	}
	if w.Deadline == 0 {
		w.Deadline = uint64(max(Expired, (c.clock.originAt(now) + w.Due).Milliseconds()))
	}
	return true
}

// expireAt returns when the oldest write is refused without being sent.
func (c *Core) expireAt() time.Duration {
	if c.state.Numbered > 0 || c.queue.len() == 0 {
		return Never
	}
	switch w := c.queue.at(0); {
	case w.Deadline == Expired:
		return 0
	case w.Due != 0:
		return w.Due
	}
	return Never
}

// expire refuses the oldest writes while they cannot have run and never may.
func (c *Core) expire(now time.Duration) {
	for now >= c.expireAt() {
		outcome := Outcome{Status: Refused, Reason: wire.RefusedLate}
		c.finished, c.dirty = append(c.finished, Finished{Write: c.queue.at(0).Write, Outcome: outcome}), true
		c.queue.pop()
	}
}

func (c *Core) wantsClock(now time.Duration) bool {
	next := c.state.Numbered
	return next < c.queue.len() && c.queue.at(next).timed() && !c.clock.serves(now, &c.queue.at(next).Write)
}

// askAgainAt returns when the ping for a reading is overdue.
func (c *Core) askAgainAt() time.Duration {
	if c.clock.ping.sends == 0 {
		return Never
	}
	return c.route.RepeatAt(c.clock.ping.sentAt)
}

func (c *Core) askClock(now time.Duration, buf []byte) []byte {
	if !c.wantsClock(now) {
		c.clock.ping = request{}
		return buf
	}
	if c.clock.ping.sends > 0 {
		return buf
	}
	c.clock.ping.sent(now)
	c.stats.FramesSent++
	return (&wire.Ping{Token: uint64(now)}).Append(buf)
}
