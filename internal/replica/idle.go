package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
	"corvale.example/harrowgate/session"
)

// Log time, the sweep that releases records, and deletions of topics move only with entries. So
// a primary that has no commands proposes empty ones for as long as any of them has work to do.
const (
	// idleEvery is the usual distance between them.
	idleEvery = 250 * time.Millisecond
	// linger is how long after a command the sweep may not yet take it into account. It
	// is also the least distance between entries that only move log time on a full disk.
	linger = time.Second
	// sparingEvery is the distance between the entries of a sweep that has no reason to hurry, once priority writes are refused.
	sparingEvery = 5 * time.Second
	// sweepPasses after any moment, one whole pass has begun and ended since.
	sweepPasses = 2
	// A reader's progress is a reason to hurry once it is worth the log of hurryPrice passes.
	// That is over twice as many as one reason brings about.
	hurryPrice = 16
)

// sweeping is how far a primary means to drive the sweep, in passes as machine counts them.
type sweeping struct {
	log *applied
	now func() time.Duration

	until   uint64
	hurry   uint64        // through this pass, entries follow each other without a pause
	hurried time.Duration // when there was last a reason to
	passed  int64         // the log that readers have let go since then
}

// hurryIf has the sweep finish at once, if there is a reason to: each entry takes
// it only a few thousand topics further.
func (s *sweeping) hurryIf(reason bool) {
	if reason {
		s.hurried = s.now()
	}
}

// notePassed is told of each command that is logged for its use. It hurries the sweep at the latest when
// the readers that are freeing log are halfway to the point at which they would no longer count as holding it.
func (s *sweeping) notePassed(a *broker.Appraisal, reach int64, refusing bool) {
	s.passed += a.Passes
	if a.Passes > 0 && s.passed >= min(hurryPrice*s.log.passBytes, reach/2) {
		s.passed = 0
		s.hurryIf(refusing)
	}
}

// watch decides how far the sweep is to go.
func (s *sweeping) watch(now, commanded time.Duration, refusing bool) {
	a := s.log
	s.hurryIf(refusing && a.expired)
	if now-commanded < linger {
		s.until = a.passes + sweepPasses
	}
	if now-s.hurried < linger {
		s.hurry = a.passes + sweepPasses
	}
}

// timeStandsStill reports whether entries must leave log time as it is, because sessions and receipts
// would run out while nobody can renew them. On a full disk leases are frozen, but MQTT sessions still expire.
func (n *Node) timeStandsStill() bool {
	return n.lacksGateways() || n.shutsOutConsumer() && (!n.applied.due.Ages || !n.term.ageing.Due(n.applied.due.AgesIn))
}

func (n *Node) lacksGateways() bool {
	a := &n.applied
	return (!a.Full && a.Sessions+a.Protected > 0 || a.expiring) && !n.hearsGateways()
}

// shutsOutConsumer reports whether a full disk would refuse the consumer of an MQTT session that is expiring.
func (n *Node) shutsOutConsumer() bool {
	if len(n.applied.due.Absent) == 0 {
		return false
	}
	s := n.standing(0)
	return slices.ContainsFunc(n.applied.due.Absent, func(c broker.AbsentConsumer) bool { return !n.term.ration.WouldAdmit(&s, c) })
}

// countTime counts the time on a full disk, for an entry to carry later.
func (n *Node) countTime(now time.Duration) {
	t, shutOut := n.term, n.shutsOutConsumer()
	counts := n.applied.due.Pending && !n.lacksGateways() && (!shutOut || n.applied.due.Ages)
	t.ageing.Tick(now, counts)
	t.shutOut = t.shutOut || counts && shutOut
}

// moveTime decides what a proposal does to log time.
func (n *Node) moveTime(p *proposal) {
	t, still := n.term, n.timeStandsStill()
	n.vsr.HoldTime(still)
	if still {
		return
	}
	// Only with no entry under way is it certain that the leases are frozen when this one is applied.
	if owed := t.ageing.Take(); t.full && n.applied.Full && t.unapplied == nil {
		n.vsr.LeapTime(owed)
	}
	if t.shutOut || n.shutsOutConsumer() {
		t.shutOut, p.buf, p.numbers = false, broker.AppendShutOut(p.buf), p.numbers+1
	}
}

// wantsIdleEntry reports whether an empty entry is due. If so, the caller must propose one.
func (n *Node) wantsIdleEntry(now time.Duration) bool {
	t, a := n.term, &n.applied
	s, waited := &t.sweep, now-t.proposed
	takesPriority := func() bool { return n.standing(0).Overdraft < budget.PriorityShare }
	switch {
	case t.keeper.busy && t.clearer.size > 0:
		return false // clearing frees log sooner, and would wait behind the sweep
	case a.passes < s.hurry && a.sweeping || a.deleting:
		return t.unapplied == nil
	case a.passes < s.hurry:
		return waited >= idleEvery
	case waited < idleEvery || n.timeStandsStill():
		return false
	case a.passes < s.until && (waited >= sparingEvery || takesPriority()):
		return true
	case !a.Full:
		return a.Sessions > 0 || a.Protected > 0 || a.expiring || (a.Limits.MaxAge > 0 || t.refusing && a.shared.MinAge() > 0) && a.floor < a.commit
	case waited < linger:
		return false
	case a.due.Pending && t.ageing.Due(a.due.In):
		n.term.sweep.hurryIf(len(a.due.Absent) > 0 && t.ageing.Reaches(a.due.In)) // for what the session releases
		return true
	}
	// A priority credential replaces its own idle session by log time.
	return a.Sessions+a.Protected > 0 && now-t.commanded < session.TakeoverIdle+2*linger && takesPriority()
}
