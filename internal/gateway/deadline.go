package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A deadline is judged on the cluster's clock, and a gateway's own may be wrong by
// any amount. So the core takes a reading of the cluster's from a Pong, and counts
// on from there. A reading is old by its way here, which only makes deadlines earlier.
const (
	// readingLife is how long a reading is used, on a quick link. It is short because
	// a restore can set the cluster's clock back without breaking any connection.
	readingLife = 10 * time.Second
	// driftShare of a reading's age is taken off it, for a clock that runs fast.
	driftShare = 5000

	// MostDoubt is the most time that a write may have left when it is reported as late.
	// A reading of the cluster's clock arrives with a delay, which makes deadlines early.
	MostDoubt = time.Second

	// maxRetries bounds how often a write that was refused early is tried again.
	maxRetries = 2

	// Expired is a wire.Write.Deadline that has always passed.
	Expired = 1
	// unstamped is another that has, for a write that may yet get a later one.
	unstamped = wire.Overdue
)

type clock struct {
	known  bool
	origin time.Duration // the cluster's time since 1970 when the host's was 0; 0 before the first reading
	// doubt is how much too low origin may be. It is at most the reading's round trip.
	doubt  time.Duration
	readAt time.Duration
	ping   request // that asks for a reading

	// If knowsExpiries is set, skipped is how far the expiry clock is behind the clock for deadlines.
	knowsExpiries bool
	skipped       time.Duration

	used     bool // a write has just been stamped
	renewing bool // a ping has gone for the next reading
}

// fresh allows a slow link the few round trips that may lie between a reading and its write.
func (k *clock) fresh(now time.Duration) bool {
	return k.known && now-k.readAt < readingLife+4*min(k.doubt, readingLife)
}

func (k *clock) originAt(now time.Duration) time.Duration {
	return k.origin - (now-k.readAt)/driftShare
}

// earlyBy returns how much too early a deadline by this reading may end, up to MostDoubt. The host's clock
// may run slow by as much as was allowed for its running fast, and the cluster counts whole milliseconds.
func (k *clock) earlyBy(due time.Duration) time.Duration {
	return min(k.doubt+2*(due-k.readAt)/driftShare+time.Millisecond, MostDoubt)
}

// read takes a reading that was made at some time between askedAt and now.
func (k *clock) read(askedAt, now time.Duration, p *wire.Pong) {
	if p.Clock == 0 || askedAt > now {
		return // the transport did not offer wire.ALPN, or the pong answers no ping and may be of any age
	}
	reading := time.Duration(p.Clock) * time.Millisecond
	lowest, highest := reading-now, reading-askedAt+time.Millisecond
	if earlier := k.originAt(now); k.fresh(now) && earlier <= highest {
		lowest = max(lowest, earlier) // both may be right, and this one was delayed for longer
	}
	*k = clock{known: true, origin: lowest, doubt: highest - lowest, readAt: now}
	if p.ExpiryClock != 0 {
		k.knowsExpiries, k.skipped = true, reading-time.Duration(p.ExpiryClock)*time.Millisecond
	}
}

// serves reports whether the reading is good enough for a deadline or an expiry at a time of the host's.
// One that was delayed, say by a suspend, would end a write that still has time.
func (k *clock) serves(now, at time.Duration) bool {
	return k.fresh(now) && (at <= now || at-now > k.doubt)
}

// DoubtClock makes the next write with a deadline read the cluster's clock again.
// A host calls it after a suspend, which some machines measure only to the second.
// The core does at any sign that the cluster has been restarted or restored.
func (c *Core) DoubtClock() { c.clock.known = false }

// trueReason returns the reason for a refusal that the user is given. A write is not called late if it has, or
// may have, more time left than the delay in reading the clock explains: then the cluster's clock has jumped.
func (c *Core) trueReason(now time.Duration, w *Write, reason uint64) uint64 {
	if reason == wire.RefusedLate && (now+wire.Milliseconds(uint64(w.earlyMillis)) < w.Due || w.Unsure || w.Due == 0 && c.clock.mayHaveJumpedPast(now, w.Deadline)) {
		return wire.RefusedTimeUnknown
	}
	return reason
}

// mayHaveJumpedPast reports whether a deadline from before a reboot, which the cluster has called late, may have been
// ended by a jump: by this reading it is still well ahead, or as far behind as a jump leaves it. Format 4 does not say.
func (k *clock) mayHaveJumpedPast(now time.Duration, deadline uint64) bool {
	behind := k.originAt(now) + now - wire.Milliseconds(deadline)
	return deadline > wire.Overdue && (behind < -k.doubt || behind >= wire.ClockJump-wire.MaxDeadline)
}

// refusedEarly reports that the cluster has refused a write for its deadline while it still has time.
func (e *entry) refusedEarly(now time.Duration) bool {
	return (e.outcome.Reason == wire.RefusedTimeUnknown || e.outcome.Reason == wire.RefusedLate) && now < e.Due
}

// retryRefused puts the writes in flight back in the queue if all were refused early. None of
// them ran, nor any write behind them, so under new numbers they still run once and in order.
func (c *Core) retryRefused(now time.Duration) {
	a := &c.state.Attempt
	for i := range a.Numbered {
		if e := c.queue.at(i); !e.refusedEarly(now) || e.retries == maxRetries {
			return
		}
	}
	for i := range a.Numbered {
		e := c.queue.at(i)
		c.retire(e)
		e.request, e.outcome, e.retries = request{}, Outcome{}, e.retries+1
	}
}

// DueIn returns the Due of a write that has so much time left. It allows for a host's clock that runs slow.
func DueIn(now, left time.Duration) time.Duration { return now + left - max(left, 0)/driftShare }

// origins returns the cluster's times since 1970 at the host's time 0, or a little less. One that is not known is 0.
func (c *Core) origins(now time.Duration) (origins bothClocks) {
	if k := &c.clock; k.origin != 0 {
		origins[forDeadlines] = k.originAt(now)
	}
	if k := &c.clock; k.knowsExpiries {
		origins[forExpiries] = k.originAt(now) - k.skipped
	}
	return origins
}

func (w *Write) timed() bool { return w.Due != 0 || w.Deadline != 0 }

// stamp puts a write's times on the cluster's clocks, and reports whether it could.
func (c *Core) stamp(now time.Duration, w *Write) bool {
	deadline, extras := c.stampDeadline(now, w), c.stampExtras(now, w)
	return deadline && extras
}

// stampDeadline sets a write's Deadline from its Due, and reports whether it could. Each copy is stamped
// anew, so that one which is sent after its time is refused whatever the cluster's clock says.
func (c *Core) stampDeadline(now time.Duration, w *Write) bool {
	switch {
	case w.Due == 0:
		return w.Deadline == 0 || c.clock.fresh(now)
	case now >= w.Due:
		w.Deadline = Expired
	case c.clock.serves(now, w.Due):
		due := min(w.Due, now+wire.MaxDeadline) // an outbox of version 0.4.0 may hold a later one
		w.Deadline = uint64(max(unstamped, (c.clock.originAt(now) + due).Milliseconds()))
		w.earlyMillis = max(w.earlyMillis, uint16(c.clock.earlyBy(due).Milliseconds()))
		c.clock.used = true
	default:
		return false
	}
	return true
}

// needsReading reports whether a write's times, or the reason for its refusal, depend on a reading of the cluster's clock.
func (w *Write) needsReading() bool {
	return w.Due != 0 || w.ExpiresAt != 0 || w.Deadline > wire.Overdue
}

// stampRecovered stamps the writes that were in flight at a restart. They are not repeated until it has.
func (c *Core) stampRecovered(now time.Duration) {
	if !c.visit.unstamped {
		return
	}
	c.visit.unstamped = false
	for i := range c.state.Numbered {
		if w := &c.queue.at(i).Write; w.needsReading() && !c.stamp(now, w) {
			c.visit.unstamped = true
		}
	}
}

// expireAt returns when the oldest write is refused without being sent.
func (c *Core) expireAt() time.Duration {
	if c.state.Numbered > 0 || c.queue.len() == 0 {
		return Never
	}
	switch w := c.queue.at(0); {
	case w.Deadline == Expired, c.oldestIsUnsupported():
		return 0
	case w.Due != 0:
		return w.Due
	}
	return Never
}

// expire refuses the oldest writes while they cannot have run and never may.
func (c *Core) expire(now time.Duration) {
	for now >= c.expireAt() {
		outcome := Outcome{Status: Refused, Reason: c.trueReason(now, &c.queue.at(0).Write, wire.RefusedLate)}
		if c.oldestIsUnsupported() {
			outcome.Reason = RefusedOldFormat
		}
		c.finished, c.dirty = append(c.finished, Finished{Write: c.queue.at(0).Write, Outcome: outcome}), true
		c.queue.pop()
	}
	if c.extras == unsupported && c.state.Numbered == 0 {
		c.extras = supportUnknown // the cluster may have been upgraded before the next such write
	}
}

func (c *Core) wantsClock(now time.Duration) bool {
	next := c.state.Numbered
	return c.visit.unstamped || c.extras != unsupported && c.nextAwaitsExtras(now) ||
		next < c.queue.len() && c.queue.at(next).timed() && !c.clock.serves(now, c.queue.at(next).Due)
}

// askAgainAt returns when the ping for a reading is overdue.
func (c *Core) askAgainAt() time.Duration {
	if c.clock.ping.sends == 0 {
		return Never
	}
	return c.route.RepeatAt(c.clock.ping.sentAt)
}

// askClock pings for a reading that a write awaits. It also renews one that is in use, in good
// time. That ping is not repeated, since its loss costs only a round trip.
func (c *Core) askClock(now time.Duration, buf []byte) []byte {
	k, ping := &c.clock, wire.Ping{Token: uint64(now)}
	if c.wantsClock(now) {
		if k.ping.sends > 0 {
			return buf
		}
		k.ping.sent(now)
		return c.sent(now, buf, ping.Append(buf), 0)
	}
	used := k.used
	k.ping, k.used = request{}, false
	if !used || k.renewing || now-k.readAt < readingLife/2 {
		return buf
	}
	k.renewing = true
	c.stats.FramesSent++
	return ping.Append(buf)
}

func (c *Core) readClock(now time.Duration, p *wire.Pong) {
	c.dirty = c.dirty || c.clock.ping.sends > 0 // a host saves its Timetable for the writes that wait for it
	c.clock.read(time.Duration(p.Token), now, p)
}
