package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/budget"
)

// A size limit spares the records that gateways have yet to read, and the keeper copies them out of its way.

const (
	// Spared records may take the limit over sparedShare, if there is that much room for kept ones.
	sparedShare = 4
	// sparingPatience is how long spared records may hold a log that is over its limit while the keeper gains nothing.
	sparingPatience = 5 * keepPause
	// One command gives up at most interestsPerCommand, and one round at most interestsPerRound.
	interestsPerCommand, interestsPerRound = 1 << 15, 1 << 18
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

	census *census              // of the round that is under way
	rest   []broker.InterestKey // that it has yet to log
	// unsure says that the last round may not have given up enough, so that the next need not wait.
	unsure bool
	// futile counts the rounds that found records which should have fitted, since the keeper last got past a round's stretch.
	futile  int
	stretch wire.Commit // the end of the records that held the log in the last round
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
		s.watching, s.unsure = false, false
	case !s.watching || k.NeededFrom() > s.neededFrom && kept <= limit/sparedShare || kept < s.leastKept:
		s.watching, s.neededFrom, s.leastKept, s.waited = true, k.NeededFrom(), kept, 0
	case s.waited >= sparingPatience || s.unsure:
		s.watching = false
		return true
	}
	return false
}

// watchSpared runs on the primary.
func (n *Node) watchSpared(now time.Duration) {
	t, k := n.term, &n.applied.keeping
	if k.NeededFrom() >= t.sparer.stretch {
		t.sparer.futile = 0
	}
	if c := t.sparer.census; c != nil {
		switch {
		case len(t.sparer.rest) > 0:
			n.stopSparing(t.sparer.rest)
		case c.busy || now < c.resume:
		case c.done():
			n.giveUpLargest(c)
		default:
			n.count(c)
		}
		return
	}
	if k.GivingUp { // until then there is no telling whether it was enough
		t.sparer.watching = false
		t.sweep.hurryIf(true)
		return
	}
	// It harms nobody that the archive's store is slow to give those records, unless writes wait for the space that the limit would free.
	if local := n.applied.archive.Local(); k.Through < local && !t.keeper.blocked && (!t.refusing || k.Spared <= local) {
		t.sparer.watching = false
	} else if !t.keeper.busy && t.sparer.givesUp(now, k, k.Bytes-t.keeper.slack.total, n.applied.keeping.Limit) {
		if n.Format().Has(rule.LargestInterestsGoFirst) {
			t.sparer.census = newCensus(k, n.host.Random())
		} else {
			n.stopSparing(nil)
		}
	}
}

// giveUpLargest ends a round. It gives up the interests that hold the most, until the other records fit with a quarter of the room to spare.
// If they fit already, something else keeps them from being copied, and each such round leaves far fewer. If it finds none, it gives up all.
func (n *Node) giveUpLargest(c *census) {
	t, k, limit := n.term, &n.applied.keeping, n.applied.keeping.Limit
	s, held := &t.sparer, c.holdings.Bytes()
	room, hurried := min(limit/sparedShare, KeptLimit(n.keepingBudget()))/4*3, s.unsure
	s.unsure, s.stretch = false, c.Spared
	if overdue(k, limit) == 0 || held <= room && (hurried || k.NeededFrom() > c.NeededFrom()) {
		s.census = nil
		return
	}
	if held <= room {
		room, s.futile = held>>(1<<s.futile), min(s.futile+1, 6)
	}
	most := int(min(interestsPerRound, 1+budget.Reserve(n.keepingBudget())/256)) // the list may have to fit in the reserve
	var largest []broker.InterestKey
	var enough bool
	c.busy = true
	n.host.Spawn(func() { largest, enough = c.holdings.Largest(room, most) }, func() {
		if s.unsure = len(largest) > 0 && (c.sampled || !enough); n.term == t {
			n.stopSparing(largest)
		}
	})
}

// stopSparing gives up some interests, or all if none is given. The round ends once that is applied.
func (n *Node) stopSparing(interests []broker.InterestKey) {
	t, some := n.term, interests[:min(len(interests), interestsPerCommand)]
	t.sparer.rest = nil
	t.sweep.hurryIf(true)
	n.commit(sender{numbers: 1}, broker.AppendStopSparing(nil, some...), func(_ wire.Commit, err error) {
		if t.sparer.rest = interests[len(some):]; err != nil || len(t.sparer.rest) == 0 {
			t.sparer.census, t.sparer.rest = nil, nil
		}
	})
}
