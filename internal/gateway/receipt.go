package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// ended settles every numbered write of a session that is over, or of a
// registration that can no longer be granted. A write goes back in the queue,
// to be numbered in the next session, only on proof that it did not run.
func (c *Core) ended(now time.Duration, m *wire.Answer) {
	a := &c.state.Attempt
	yielded := a.Yielded || a.Session == 0 && c.visit.tenure != wire.Lease
	if !yielded && (a.Session != 0 || m.Known && m.Receipt.Through > 0) {
		c.stats.SessionsLost++
	}
	if m.RefusedFor != 0 {
		c.loseHistory(c.visit.alibi.clearsAtRefusal(now, wire.Milliseconds(uint64(m.RefusedFor))))
		return
	}
	if !m.Known && a.Session == 0 && a.Numbered > 0 {
		c.emptyDue = emptyRegistrations
	}
	if !m.Known || !c.agrees(&m.Receipt) {
		c.giveUp()
		return
	}
	r := &m.Receipt
	ran := int(r.Through - a.Done)
	for i := range a.Numbered {
		e := c.queue.at(i)
		kept := a.Done + 1 + wire.RequestNum(i) - m.First // wraps for a request before First
		switch {
		case i >= ran:
			e.request = request{}
		case e.outcome.Status != 0:
		case !m.Ended && kept < wire.RequestNum(len(m.Replies)):
			e.outcome = outcomeOf(m.Replies[kept])
			e.outcome.Reason = c.trueReason(now, &e.Write, e.outcome.Reason)
		case r.Refused>>(ran-1-i)&1 != 0:
			e.outcome.Status = Refused
		default:
			e.outcome.Status = ReplyLost
		}
	}
	if a.Session == 0 {
		a.Session = r.Session
	}
	if yielded && r.Through > 0 {
		c.open, c.goodbye = a.Session, request{}
	}
	// Where writes wait longer than a lease, each session that is opened without any would end like this one.
	unused := a.Session != 0 && r.Through == 0 && a.Numbered > 0 && c.visit.bare.sends > 0
	switch {
	case unused:
		c.standing = standing{commit: wire.Commit(a.Session), life: unusedStandingLife}
	case a.Session == 0:
		c.standing = standing{} // the registration was outdated, perhaps by another program's
	case c.standing.commit >= wire.Commit(a.Session):
	case yielded && r.Through > 0 && c.visit.alibi.isYoungerThan(now, standingLife):
		// This answer has overtaken the session's own, and proves as much: its receipt has held other programs off since it ran.
		c.standing = standing{commit: wire.Commit(a.Session), until: c.visit.alibi.began + standingLife}
	default:
		c.standing = standing{} // it is from before this session, and perhaps before more than the receipts remember
	}
	c.finishAnswered()
	c.endAttempt()
	c.lapsed = c.lapsed || unused
}

// agrees reports whether a receipt describes exactly what this client sent,
// and contradicts no reply that it has had.
func (c *Core) agrees(r *wire.Receipt) bool {
	a := &c.state.Attempt
	if r.Through < a.Done || uint64(r.Through-a.Done) > uint64(a.Numbered) {
		return false
	}
	digest, ran := a.Digest, int(r.Through-a.Done)
	for i := range a.Numbered {
		if e := c.queue.at(i); i < ran {
			digest = extendDigest(digest, e.Checksum)
		} else if e.outcome.Status != 0 {
			return false
		}
	}
	return r.Through == 0 || digest == r.Digest && (a.Session == 0 || a.Session == r.Session)
}

// giveUp ends the attempt. Its unanswered writes are unknown.
func (c *Core) giveUp() {
	for i := range c.state.Numbered {
		if e := c.queue.at(i); e.outcome.Status == 0 {
			e.outcome.Status = Unknown
		}
	}
	c.finishAnswered()
	c.endAttempt()
	c.standing, c.voucher = standing{}, voucher{}
	c.DoubtClock()
}

// changeCluster forgets everything that another cluster said. A cluster that
// was restored or salvaged has a new id, and may or may not hold the writes
// that were in flight.
func (c *Core) changeCluster(now time.Duration, g *wire.Greeting) {
	if c.state.active() {
		c.loseHistory(c.visit.alibi.clearsAtGreeting(now, wire.Milliseconds(g.Uptime)))
	}
	c.state, c.open, c.voucher = State{Cluster: g.Cluster}, 0, voucher{}
	c.forecast, c.lapsed = forecast{stay: Never}, false
}

func extendDigest(digest, checksum uint64) uint64 {
	return uint64(session.Digest(digest).Add(session.Checksum(checksum)))
}
