package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/coldlog"
)

// A size limit spares the records that gateways have yet to read, and the keeper copies them out of its way.

const (
	// Spared records may take the limit over sparedShare, if there is that much room for kept ones.
	sparedShare = 4
	// sparingPatience is how long spared records may hold a log that is over its limit while the keeper gains nothing.
	sparingPatience = 5 * keepPause
	// The largest interests are given up selectiveRounds times, and at most interestsPerRound at a time. If the log is still held, all are.
	selectiveRounds, interestsPerRound = 3, 128
)

// A sparer decides when spared records are given up. They may not fit among the kept, or a file system may have no space for
// their copies, or they may be unreadable. It need not know which: the keeper then neither lets the floor rise nor shrinks what is kept.
type sparer struct {
	watching   bool
	neededFrom wire.Commit // the highest so far
	leastKept  int64       // since that was reached
	// waited is the time since the last gain. At most keepPause counts from one look to the next, and there is no look while the
	// keeper has a step under way. So a pause of the process, or a stall of commits, is not taken for records that do not fit.
	waited, looked time.Duration

	rounds   int         // since the keeper last got past a round's stretch
	stretch  wire.Commit // the end of the records that held the log in the last round
	choosing bool        // a round's sample is being taken
}

// overdue returns the commit number through which only spared records hold a log that is over its limit, or 0.
func overdue(k *broker.Keeping, limit int64) wire.Commit {
	if limit == 0 || k.Behind(0) <= limit || k.Spared <= max(k.Unspared, k.NeededFrom()) {
		return 0
	}
	return k.Spared
}

// givesUp is called at each tick at which the keeper has no step under way. kept is the bytes of kept records that are not known to be released.
func (s *sparer) givesUp(now time.Duration, k *broker.Keeping, kept, limit int64) bool {
	s.waited, s.looked = s.waited+min(now-s.looked, keepPause), now
	switch {
	case overdue(k, limit) == 0:
		s.watching = false
	case !s.watching || k.NeededFrom() > s.neededFrom && kept <= limit/sparedShare || kept < s.leastKept:
		s.watching, s.neededFrom, s.leastKept, s.waited = true, k.NeededFrom(), kept, 0
	case s.waited >= sparingPatience:
		s.watching = false
		return true
	}
	return false
}

// watchSpared runs on the primary.
func (n *Node) watchSpared(now time.Duration) {
	t, k := n.term, &n.applied.keeping
	if k.NeededFrom() >= t.sparer.stretch {
		t.sparer.rounds = 0
	}
	if k.GivingUp { // until then there is no telling whether it was enough
		t.sparer.watching = false
		t.sweep.hurryIf(true)
		return
	}
	// It harms nobody that the archive's store is slow to give those records, unless writes wait for the space that the limit would free.
	if local := n.applied.archive.Local(); k.Through < local && !t.keeper.blocked && (!t.refusing || k.Spared <= local) {
		t.sparer.watching = false
	} else if !t.keeper.busy && t.sparer.givesUp(now, k, k.Bytes-t.keeper.slack.total, n.applied.Limits.MaxBytes) {
		if t.sparer.rounds < selectiveRounds && !t.sparer.choosing && n.Format().Has(rule.LargestInterestsGoFirst) {
			n.giveUpLargest()
		} else {
			n.stopSparing(nil)
		}
	}
}

// giveUpLargest samples the spared records, and gives up the interests that hold the most. Each round leaves half as much
// room as the last. If it finds none, as when the records are unreadable, it gives up all.
func (n *Node) giveUpLargest() {
	t, k, first := n.term, n.applied.keeping, n.term.sparer.rounds == 0
	room := min(n.applied.Limits.MaxBytes/sparedShare, KeptLimit(n.keepingBudget())) >> t.sparer.rounds
	t.sparer.rounds, t.sparer.stretch, t.sparer.choosing = t.sparer.rounds+1, k.Spared, true
	log := coldlog.NewLog(n.archivist.cache, n.applied.archive.List, n.machine.broker.NewDecoder(), n.disk, nil)
	reader := n.machine.broker.NewReader(log)
	var samples []broker.SparedSample
	var largest []broker.Interest
	n.host.Spawn(func() { samples = sampleSpared(reader, &k) }, func() {
		n.archivist.cache.Supply(log, nil)
		n.Query(func(b *broker.Broker) { largest = b.LargestInterests(samples, room, interestsPerRound, first) }, func() {
			if t.sparer.choosing = false; n.term == t && (len(largest) > 0 || !log.Lacks()) { // the next round finds what the archive has supplied
				n.stopSparing(largest)
			}
		})
	})
}

func (n *Node) stopSparing(interests []broker.Interest) {
	n.term.sweep.hurryIf(true)
	n.enqueue(sender{numbers: 1}, broker.AppendStopSparing(nil, interests...))
}
