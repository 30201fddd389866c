package replica

import "time"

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
)

// sweeping is how far a primary means to drive the sweep, in passes as machine counts them.
type sweeping struct {
	until   uint64
	hurry   uint64        // through this pass, entries follow each other without a pause
	hurried time.Duration // when there was last a reason to
}

// hurrySweep has the sweep finish at once, if there is a reason to: each entry takes
// it only a few thousand topics further.
func (n *Node) hurrySweep(reason bool) {
	if reason {
		n.term.sweep.hurried = n.host.Now()
	}
}

// wantsIdleEntry reports whether an empty entry is due.
func (n *Node) wantsIdleEntry(now time.Duration) bool {
	t, a := n.term, &n.applied
	s, waited := &t.sweep, now-t.proposed
	n.hurrySweep(t.refusing && a.expired)
	if now-t.commanded < linger {
		s.until = a.passes + sweepPasses
	}
	if now-s.hurried < linger {
		s.hurry = a.passes + sweepPasses
	}
	ageing := a.Limits.MaxAge > 0 && a.floor < a.commit
	switch {
	case a.passes < s.hurry && a.sweeping || a.deleting:
		return t.unapplied == nil
	case a.passes < max(s.until, s.hurry):
		return waited >= idleEvery
	case a.Full:
		return ageing && waited >= linger
	}
	return (a.Sessions > 0 || a.Protected > 0 || ageing) && waited >= idleEvery
}
