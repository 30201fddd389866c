package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A size limit spares the records that gateways have yet to read, and the keeper copies them out of its way.

const (
	// Spared records may take the limit over sparedShare, if there is that much room for kept ones.
	sparedShare = 4
	// sparingPatience is how long spared records may hold a log that is over its limit while the keeper gains nothing.
	sparingPatience = 5 * keepPause
)

// A sparer decides when spared records are given up. They may not fit among the kept, or a file system may have no space for
// their copies, or they may be unreadable. It need not know which: the keeper then neither lets the floor rise nor shrinks what is kept.
type sparer struct {
	watching   bool
	neededFrom wire.Commit // the highest so far
	leastKept  int64       // since that was reached
	deadline   time.Duration
}

// overdue returns the commit number through which only spared records hold a log that is over its limit, or 0.
func overdue(k *broker.Keeping, limit int64) wire.Commit {
	if limit == 0 || k.Behind(0) <= limit || k.Spared <= max(k.Unspared, k.NeededFrom()) {
		return 0
	}
	return k.Spared
}

// givesUp is called at each tick. kept is the bytes of kept records that are not known to be released.
func (s *sparer) givesUp(now time.Duration, k *broker.Keeping, kept, limit int64) bool {
	switch {
	case overdue(k, limit) == 0:
		s.watching = false
	case !s.watching || k.NeededFrom() > s.neededFrom && kept <= limit/sparedShare || kept < s.leastKept:
		*s = sparer{true, k.NeededFrom(), kept, now + sparingPatience}
	case now >= s.deadline:
		s.watching = false
		return true
	}
	return false
}

// watchSpared runs on the primary.
func (n *Node) watchSpared(now time.Duration) {
	t, k := n.term, &n.applied.keeping
	// It harms nobody that the archive's store is slow to give those records, unless writes wait for the space that the limit would free.
	if local := n.applied.archive.Local(); k.Through < local && !t.keeper.blocked && (!t.refusing || k.Spared <= local) {
		t.sparer.watching = false
	} else if t.sparer.givesUp(now, k, k.Bytes-t.keeper.slack.total, n.applied.Limits.MaxBytes) {
		n.enqueue(sender{numbers: 1}, broker.AppendStopSparing(nil))
		n.term.sweep.hurryIf(true)
	}
}
