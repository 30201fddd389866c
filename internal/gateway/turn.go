package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// Under pressure a session takes no new writes after turnWrites more of
	// them or after turnTime, whichever comes first.
	turnWrites = 64
	turnTime   = 250 * time.Millisecond
	// emptyRegistrations are made without writes once the cluster has forgotten as far back
	// as a since on which writes rode.
	emptyRegistrations = 64
	// idleShare divides the lease into the idle time after which a session is
	// closed, or kept alive if it is being held.
	idleShare = 3
)

// A visit is what the client knows of the current attempt but need not save.
type visit struct {
	// New writes are numbered only before trustUntil. Later the session may
	// have ended and its receipt been dropped, and a write sent to it would be
	// unknown for no good reason.
	trustUntil time.Duration
	spoiled    bool          // someone else may have used this session's numbers, or closed it
	activeAt   time.Duration // the last answer or keep-alive
	bare       request       // the registration without writes, or the keep-alive of confirming
	confirming bool          // see confirmSession
	unstamped  bool          // see stampRecovered
	bytes      int           // of the numbered writes

	alibi alibi

	asksTag bool // it began after the latest AskTag, so its answer is recent enough for that

	tenure wire.Tenure   // as asked
	used   bool          // a submit has been sent
	usedAt time.Duration // the last time

	pressure  bool
	turnStart time.Duration
	turnLast  wire.RequestNum // the last request number of the turn

	repeatedAt time.Duration
	retrying   bool // repeat at retryAt instead of at the timeout
	retryAt    time.Duration
	paused     bool // told to retry later: send nothing until retryAt
	refusals   int  // retry-later answers in a row
}

func (v *visit) retry(at time.Duration) { v.retrying, v.retryAt, v.paused = true, at, false }

// beginTurn draws a nonce if there is work and no session.
func (c *Core) beginTurn(now time.Duration) {
	if c.state.active() || c.queue.len() == 0 && !c.hold && !c.askingTag {
		return
	}
	a := Attempt{Nonce: c.drawNonce(), Since: c.state.Commit, Window: uint8(c.cfg.Window)}
	c.state.Attempt, c.visit, c.dirty = a, visit{tenure: c.chooseTenure(), asksTag: c.askingTag}, true
	if c.emptyDue > 0 && !c.lapsed {
		c.emptyDue--
	} else if c.standing.holds(now) {
		c.state.Since, c.visit.trustUntil = c.standing.commit, c.standing.until
	}
	if c.reliesOnVoucher(now) {
		// Later writes follow only while the answer is not yet due, so that an outage leaves them unsent.
		c.state.Since, c.visit.trustUntil = c.voucher.since, max(c.visit.trustUntil, now+max(c.route.Trip(), minPause))
	}
	c.lapsed, c.visit.alibi = false, alibi{began: now, fresh: true}
}

// turnOver reports that the session must take no more writes.
func (c *Core) turnOver(now time.Duration) bool {
	v, a := &c.visit, &c.state.Attempt
	return v.spoiled || c.askingTag || now >= v.trustUntil || c.mayHaveYielded(now) ||
		v.pressure && (a.Done+wire.RequestNum(a.Numbered) >= v.turnLast || now >= v.turnStart+turnTime)
}

// endTurn gives up a session that has nothing in flight and no reason to stay.
// One that has yielded needs no close: the next registration names it as finished.
func (c *Core) endTurn(now time.Duration, buf []byte) []byte {
	a := &c.state.Attempt
	if a.Session == 0 || a.Numbered > 0 || c.visit.confirming && c.queue.len() > 0 {
		return buf
	}
	stay := !c.turnOver(now)
	switch {
	case a.Yielded:
		stay = !c.hold && (c.queue.len() > 0 && stay || c.queue.len() == 0 && !c.leaving)
	case c.queue.len() == 0:
		stay = stay && !c.visit.pressure && !c.leaving && (c.hold || now < c.idleAt())
	}
	replaced := stay && c.outlivedStanding(now) // the next registration takes over its slot
	if stay && !replaced && !c.askingTag {
		return buf
	}
	c.open, c.goodbye = a.Session, request{}
	if c.visit.pressure && !c.owesGrant {
		c.hold = false
	}
	yielded := a.Yielded
	c.endAttempt()
	if yielded || replaced || c.leaving && c.queue.len() == 0 {
		return buf // sayGoodbye sends any close that is needed
	}
	c.stats.FramesSent++
	return (&wire.Close{Session: c.open, Quiet: true}).Append(buf)
}

// endAttempt forgets the registration. Only one that is known to have opened a
// session becomes Finished: until then the cluster may be waiting to hear that
// of the one before.
func (c *Core) endAttempt() {
	if a := &c.state.Attempt; a.Session != 0 {
		c.state.Finished, c.lapsed = a.Nonce, a.Yielded && a.Done == 0
	}
	c.state.Attempt, c.visit, c.dirty = Attempt{}, visit{}, true
}

func (c *Core) idleAt() time.Duration {
	if c.state.Session == 0 || c.awaiting() || c.state.Yielded {
		return Never
	}
	return c.visit.activeAt + c.lease/idleShare
}

// keepAlive renews a held session. Any other is closed instead, which costs
// one message and not two in every third of a lease.
func (c *Core) keepAlive(now time.Duration, buf []byte) []byte {
	if now < c.idleAt() {
		return buf
	}
	c.visit.activeAt = now
	c.stats.KeepAlives++
	return c.submit(now, buf, 0, 0)
}

func (c *Core) goodbyeAt() time.Duration {
	switch {
	case !c.leaving || c.open == 0 || c.state.active():
		return Never
	case c.goodbye.sends == 0:
		return 0
	}
	return c.route.RepeatAt(c.goodbye.sentAt)
}

// sayGoodbye has the last close confirmed: the next client with this
// credential may not know the nonce, and would have to wait for the slot.
func (c *Core) sayGoodbye(now time.Duration, buf []byte) []byte {
	if now < c.goodbyeAt() {
		return buf
	}
	c.goodbye.sent(now)
	return c.sent(now, buf, (&wire.Close{Session: c.open, Last: c.returnVoucher()}).Append(buf), 0)
}
