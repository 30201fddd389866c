package gateway

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// minPause and maxPause bound the wait after retry-later. Between them it is
	// the cluster's hint, or a doubling wait if that is longer.
	minPause    = 10 * time.Millisecond
	maxPause    = 30 * time.Second
	maxOwnPause = time.Second
)

// Receive takes one frame from an edge's connection. After an error the host
// must hang that up and call Disconnected. An edge's refusal is a *wire.Error.
func (c *Core) Receive(now time.Duration, edge int, frame []byte) error {
	return c.receive(now, route.Path{Edge: edge}, 0, frame)
}

// ReceiveDatagram takes the frame of a genuine reply to the datagram that was
// sent to an edge at sentAt.
func (c *Core) ReceiveDatagram(now time.Duration, edge int, sentAt time.Duration, frame []byte) error {
	return c.receive(now, route.Path{Edge: edge, Datagram: true}, sentAt, frame)
}

func (c *Core) receive(now time.Duration, from route.Path, sentAt time.Duration, frame []byte) error {
	f, rest, err := wire.Split(frame, wire.MaxFrame)
	if err != nil {
		return err
	}
	if f == nil || len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes are not one whole frame", wire.ErrMalformed, len(frame))
	}
	c.stats.FramesReceived++
	c.stats.BytesReceived += uint64(len(f))
	// Otherwise it is not known that the state's cluster is speaking.
	trusted := c.route.Uses(from)

	switch f.Type() {
	case wire.TypeAnswer:
		a := wire.Answer{Replies: c.replies}
		if err = a.Decode(f.Body()); err == nil && trusted {
			c.route.Heard(now, from, route.Answer, sentAt)
			c.answered(now, &a)
		}
		c.replies = a.Replies
	case wire.TypeGreeting:
		var g wire.Greeting
		if err = g.Decode(f.Body()); err == nil && !from.Datagram {
			c.greeted(now, from.Edge, &g)
		}
	case wire.TypeWait:
		if !from.Datagram {
			c.route.Waiting(now, from.Edge)
		}
	case wire.TypePong:
		var p wire.Pong
		if err = p.Decode(f.Body()); err == nil && trusted {
			c.route.Heard(now, from, route.Pong, time.Duration(p.Token))
			c.sawCommit(p.Commit)
			c.readClock(now, &p)
			c.noteSupport(now, from, &p)
		}
	case wire.TypeHeld:
		if trusted {
			c.route.Heard(now, from, route.Held, sentAt)
		}
	case wire.TypeDropped:
		var m wire.Dropped
		if err = m.Decode(f.Body()); err == nil {
			c.dropped(&m)
		}
	case wire.TypeCutOff:
		c.route.CutOff()
	case wire.TypeTicket: // the host's to read
	case wire.TypeError:
		refusal := new(wire.Error)
		if err = refusal.Decode(f.Body()); err == nil {
			err = refusal
		}
	default:
		err = fmt.Errorf("%w: an edge sent a frame of type %d", wire.ErrMalformed, f.Type())
	}
	return err
}

func (c *Core) answered(now time.Duration, m *wire.Answer) {
	c.sawCommit(m.Commit)
	if m.Result == wire.Closed && m.Session == c.open {
		c.open = 0
	}
	a := &c.state.Attempt
	byNonce := m.Nonce != wire.Nonce{}
	if !a.active() || byNonce && m.Nonce != a.Nonce || !byNonce && (m.Session == 0 || m.Session != a.Session) {
		return
	}
	c.takeTag(m)
	c.voucher.hear(c.visit.alibi.began, m)
	if (m.Result == wire.OK || m.Result == wire.Registered) && m.Session != 0 {
		c.live(now, m)
		if m.Ended {
			c.ended(now, m)
		}
		return
	}
	if byNonce && a.Session != 0 && !m.Known {
		return // a late copy of the registration; asking by number proves more
	}
	switch m.Result {
	case wire.Stale, wire.SessionEnded, wire.Closed:
		c.ended(now, m)
	case wire.Gap:
		c.fillGap(now)
	case wire.Invalid:
		// The log has never reached the since, which is therefore of a history that was lost.
		c.loseHistory(c.visit.alibi.clearsAtRefusal(now, wire.Milliseconds(uint64(m.RefusedFor))))
		c.state.Commit = m.Commit
	default:
		c.pause(now, m)
	}
}

// live takes an answer from a session that took the writes.
func (c *Core) live(now time.Duration, m *wire.Answer) {
	v, a := &c.visit, &c.state.Attempt
	if a.Session == 0 {
		a.Session, a.Yielded, c.open = m.Session, m.Yielded || m.Ended, 0
		if !a.Yielded {
			c.granted, c.owesGrant = m.Session, false
		}
		c.state.Commit = max(c.state.Commit, wire.Commit(m.Session))
		c.stats.Registrations++
		if v.bare.sends == 1 && len(m.Replies) == 0 {
			c.route.Sample(now - v.bare.sentAt)
		}
		// An edge that had no room for the writes has submitted none of them.
		if v.paused || v.bare.sends == 0 && len(m.Replies) == 0 {
			v.retry(now)
		}
	}
	if v.confirming && c.lostRequests(m) {
		c.giveUp()
		return
	}
	c.forecast.hear(m)
	c.standing, v.confirming = standingFrom(m), false
	v.activeAt, v.trustUntil = now, now+c.lease
	if m.Pressure && !v.pressure {
		v.turnStart, v.turnLast = now, a.Done+turnWrites
	}
	v.pressure = m.Pressure
	c.takeReplies(now, m)
}

func (c *Core) takeReplies(now time.Duration, m *wire.Answer) {
	v, a := &c.visit, &c.state.Attempt
	var gap, busy bool
	var timed *entry
	for i, r := range m.Replies {
		index := m.First + wire.RequestNum(i) - a.Done - 1 // wraps for a finished request
		if uint64(index) >= uint64(a.Numbered) || c.queue.at(int(index)).outcome.Status != 0 {
			continue
		}
		e := c.queue.at(int(index))
		if e.sends == 1 {
			timed = e
		}
		switch r.Result {
		case wire.Applied, wire.Replayed, wire.AlreadyApplied, wire.Refused:
			e.outcome = outcomeOf(r)
			e.outcome.Reason = c.trueReason(now, &e.Write, e.outcome.Reason)
			if e.refusedEarly(now) {
				c.DoubtClock()
			}
		case wire.Conflict, wire.Stale:
			// Only a copy of this client's outbox can have used the number, and
			// it may have run this very write under another.
			e.outcome.Status, v.spoiled = Unknown, true
		case wire.Gap:
			gap = true
		default:
			busy = true
		}
	}
	if timed != nil {
		c.route.Sample(now - timed.sentAt)
	}
	if c.finishOrRetry(now) {
		v.refusals = 0
	}
	switch {
	case busy:
		c.pause(now, m)
	case gap && c.lostRequests(m):
		c.giveUp()
	case gap:
		c.fillGap(now)
	}
}

// lostRequests reports that the newest word is that the session awaits a request which has been
// answered. So the cluster has started from old copies of its disks, and no repeat will fill the gap.
func (c *Core) lostRequests(m *wire.Answer) bool {
	return m.Next <= c.state.Done && m.Commit >= c.state.Commit
}

// outcomeOf returns the outcome that a final reply gives.
func outcomeOf(r wire.Reply) Outcome {
	if r.Result == wire.Refused {
		return Outcome{Status: Refused, Reason: r.Offset}
	}
	return Outcome{Status: Acknowledged, Commit: r.Commit, Offset: r.Offset}
}

// fillGap repeats from the oldest write. The gap may answer a copy older than
// the last repeat, so it allows that repeat one round trip.
func (c *Core) fillGap(now time.Duration) {
	if v := &c.visit; !v.retrying {
		v.retry(max(now, v.repeatedAt+max(c.route.Trip(), minPause)))
	}
}

// finishAnswered finishes the oldest writes, as far as they have outcomes.
func (c *Core) finishAnswered() {
	for c.state.Numbered > 0 && c.queue.at(0).outcome.Status != 0 {
		c.finishOldest()
	}
}

// finishOrRetry is finishAnswered for a session that is live. It reports whether any number was retired.
func (c *Core) finishOrRetry(now time.Duration) (progress bool) {
	before := c.state.Done
	for c.retryRefused(now); c.state.Numbered > 0 && c.queue.at(0).outcome.Status != 0; c.retryRefused(now) {
		c.finishOldest()
	}
	return c.state.Done != before
}

func (c *Core) finishOldest() {
	e := c.queue.at(0)
	c.retire(e)
	e.outcome.Session, e.outcome.Request = c.state.Session, c.state.Done
	c.finished = append(c.finished, Finished{Write: e.Write, Outcome: e.outcome})
	c.queue.pop()
}

// retire ends the oldest request number, which is e's.
func (c *Core) retire(e *entry) {
	a := &c.state.Attempt
	a.Done, a.Numbered, a.Digest = a.Done+1, a.Numbered-1, extendDigest(a.Digest, e.Checksum)
	c.visit.bytes -= e.Size()
	c.dirty = true
}

// pause stops all sending until the time that the cluster named, plus up to
// half as much again so that a herd spreads out.
func (c *Core) pause(now time.Duration, m *wire.Answer) {
	v := &c.visit
	c.stats.Refusals++
	if v.paused {
		return
	}
	own := min(minPause<<min(v.refusals, 10), maxOwnPause)
	awaitsSlot := c.state.Session == 0 && (m.Taken || m.Pressure || c.visit.tenure == wire.Lease)
	if !awaitsSlot {
		own = max(own, c.route.Refused(now))
	}
	wait := min(max(time.Duration(m.RetryAfter)*time.Millisecond, own), maxPause)
	spread := wait / 2
	if awaitsSlot {
		spread = min(spread, maxOwnPause/2) // the edge has spread its longer hints already
	}
	v.retry(now + wait + c.jitter(spread))
	v.paused = true
	v.refusals++
}
