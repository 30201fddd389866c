package replica

import (
	"time"

	"corvale.example/harrowgate/internal/replica/health"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// Log time, the sweep that releases records, and deletions of topics move only with entries. So
// a primary that has no commands proposes empty ones for as long as any of them has work to do.
const (
	// idleEvery is the usual distance between them.
	idleEvery = 250 * time.Millisecond
	// linger is how long after a command the sweep may not yet take it into account. It
	// is also the distance between entries that only age the records on a full disk.
	linger = time.Second
	// sweepPasses after any moment, one whole pass has begun and ended since.
	sweepPasses = 2
	// A reader's progress is a reason to hurry once it is worth the log of hurryPrice passes.
	// That is over twice as many as one reason brings about.
	hurryPrice = 16
)

// sweeping is how far a primary means to drive the sweep, in passes as machine counts them.
type sweeping struct {
	until   uint64
	hurry   uint64        // through this pass, entries follow each other without a pause
	hurried time.Duration // when there was last a reason to
	passed  int64         // the log that readers have let go since then
	// allowance paces the sweep beyond priorityShare, where there is no such reason.
	allowance allowance
}

// hurrySweep has the sweep finish at once, if there is a reason to: each entry takes
// it only a few thousand topics further.
func (n *Node) hurrySweep(reason bool) {
	if reason {
		n.term.sweep.hurried = n.host.Now()
	}
}

// notePassed is told of log that the readers that hold it have let go. It hurries the sweep no
// later than halfway to where those readers would no longer count as holding the log.
func (n *Node) notePassed(bytes int64) {
	s := &n.term.sweep
	s.passed += bytes
	if s.passed >= min(hurryPrice*n.applied.passBytes, n.reach()/2) {
		s.passed = 0
		n.hurrySweep(n.term.refusing)
	}
}

// watchSweep decides how far the sweep is to go.
func (n *Node) watchSweep(now time.Duration) {
	t, a := n.term, &n.applied
	s := &t.sweep
	n.hurrySweep(t.refusing && a.expired)
	if now-t.commanded < linger {
		s.until = a.passes + sweepPasses
	}
	if now-s.hurried < linger {
		s.hurry = a.passes + sweepPasses
	}
}

// timeStandsStill reports whether entries must leave log time as it is, because sessions and receipts
// would run out while nobody can renew them. On a full disk leases are frozen, but MQTT sessions still expire.
func (n *Node) timeStandsStill() bool {
	a := &n.applied
	if a.expiryMayFree && (n.quorumLeeway() == health.Spent || n.space(0).overdraft >= readersShare) { // even consumers are kept out
		return true
	}
	return (!a.Full && a.Sessions+a.Protected > 0 || a.expiring) && !n.hearsGateways()
}

// wantsIdleEntry reports whether an empty entry is due. If so, the caller must propose one.
func (n *Node) wantsIdleEntry(now time.Duration) bool {
	t, a := n.term, &n.applied
	s, waited := &t.sweep, now-t.proposed
	ageing := a.Limits.MaxAge > 0 && a.floor < a.commit
	switch {
	case a.passes < s.hurry && a.sweeping || a.deleting:
		return t.unapplied == nil
	case a.passes < s.hurry:
		return waited >= idleEvery
	case n.timeStandsStill():
		return false
	case a.passes < s.until && waited >= idleEvery && n.maySweep(now):
		return true
	case a.Full:
		// A priority credential replaces its own idle session by log time.
		takeover := a.Sessions+a.Protected > 0 && now-t.commanded < session.TakeoverIdle+2*linger && n.space(0).overdraft < priorityShare
		// The wait for an MQTT session's end must leave room for priority writes.
		expiry := a.expiryMayFree && n.space(0).overdraft < positionsShare
		return (ageing || takeover || expiry) && waited >= linger
	}
	return (a.Sessions > 0 || a.Protected > 0 || ageing || a.expiring) && waited >= idleEvery
}

func (n *Node) maySweep(now time.Duration) bool {
	return n.space(0).overdraft < priorityShare || n.term.sweep.allowance.spend(now, vsr.HeaderSize, n.mostAtOnce(false))
}
