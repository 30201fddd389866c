package replica

import (
	"cmp"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A cold start cannot tell current disks from old copies of them all. If they are copies,
// the log went on after their last entry, and clients hold commit numbers from that lost
// history. A first start cannot tell that it is the first, either. So each millisecond has
// its own commit numbers, and every start skips to those of the present one. No number is then
// used twice, and each history lies above all earlier ones, whichever copies it began from.
const (
	// numbersPerMilli is several times what one group can use. At this rate the numbers
	// stay exact in JSON for over a century.
	numbersPerMilli = 2048
	// firstMillis, the start of 2020, has number 0. That puts the present above any gap that a salvage by 0.3.0 drew.
	firstMillis = 1_577_836_800_000
	// lastMillis, in 2089, is the last with numbers of its own, so that no wrong clock can use them all up.
	lastMillis = firstMillis + 1<<41
	// longestSkipMillis, about a year, bounds what a clock that is far ahead can waste.
	longestSkipMillis = 1 << 35
	// A clock that is behind the log says nothing of how long ago that was written. Then the
	// skip is as after blindSkipMillis, about two days, and at random up to three times as much more.
	blindSkipMillis = 1 << 27
)

// foreignShown is how long a number from another history is reported to the operator.
const foreignShown = 24 * time.Hour

// coldSkip is vsr.Config.ColdSkip. The numbers follow the clock without its jumps, which a restore can take back.
func (n *Node) coldSkip(head vsr.Header) (numbers wire.Commit, clock uint64) {
	if !wire.Format(head.Format).Has(rule.SkippedNumbers) {
		return 0, 0
	}
	n.history.backupDue = n.host.Now() + backupPatience
	timing := n.applied.timing
	clock = n.clock.Now().Millis()
	likely := cmp.Or(clock, uint64(max(0, n.Date().Add(timing.Lead-wire.BegunJump(timing.Skipped)).UnixMilli())))
	return SkipAfter(head, likely, timing.Skipped, n.host.Random), clock
}

// SkipAfter returns how many commit numbers to pass over after an entry, in a history that
// begins at a time of the cluster's clock. That is at least as many as could have been used since.
func SkipAfter(head vsr.Header, clock uint64, skipped time.Duration, random func() uint64) wire.Commit {
	jumps := uint64(skipped.Milliseconds())
	head.Clock, clock = head.Clock-min(head.Clock, jumps), clock-min(clock, jumps)
	dated := skipToDate(head, clock)
	if clock <= head.Clock {
		return dated + wire.Commit(blindSkipMillis+random()%(3*blindSkipMillis))*numbersPerMilli
	}
	return max(wire.Commit(min(clock-head.Clock, longestSkipMillis))*numbersPerMilli, dated)
}

// salvageLead is how far a salvage puts its commit numbers ahead of all that it knows of. The lost time may have gone further:
// by as much as a clock was wrong, by up to six days for each start with a clock that was behind the log, and in format 4
// by a wire.ClockJump for each outage of all nodes.
const salvageLead = 6 * wire.ClockJump

// SkipInSalvage is SkipAfter for a history that a salvage begins. seen is the highest number that any other history of
// the group is known to have reached. The lead comes on top of any that those had, or a second salvage would have none.
func SkipInSalvage(head vsr.Header, seen wire.Commit, clock uint64, skipped time.Duration, random func() uint64) wire.Commit {
	furthest := head
	furthest.Last = max(head.Last, min(seen, (lastMillis-firstMillis)*numbersPerMilli))
	return furthest.Last - head.Last + SkipAfter(furthest, clock, skipped, random) + wire.Commit(salvageLead.Milliseconds())*numbersPerMilli
}

// skipToDate returns how many commit numbers lie between an entry's and those of a time.
func skipToDate(head vsr.Header, clock uint64) wire.Commit {
	dated := wire.Commit(min(max(clock, firstMillis), lastMillis)-firstMillis) * numbersPerMilli
	return dated - min(dated, head.Last)
}

// beginNumbers has a new cluster's first command take a number of the present time. Its
// folders may have been installed before, and clients may hold numbers from that run.
func (n *Node) beginNumbers() {
	clock := n.clock.Now().Millis()
	n.vsr.Mark(uint8(n.term.format), clock)
	n.vsr.Skip(skipToDate(n.vsr.Head(), clock))
}

// coldView is vsr.Config.ColdView: the date in milliseconds, which rises faster than views change.
// A replica that was away during a restore would otherwise win the next cold start, if the
// history that was abandoned had seen more primaries.
func (n *Node) coldView() vsr.View { return vsr.View(max(0, n.Date().UnixMilli())) }

// A LostHistory is evidence that the cluster started from old copies of its disks.
type LostHistory struct {
	Shared wire.Commit // the last number that those copies knew to be committed
	Seen   wire.Commit // a later one, which a client or an edge has seen
}

// noteNumber looks at a commit number that an edge or a client has seen.
func (h *History) noteNumber(number wire.Commit) {
	if skip, found := h.log.skips.Find(number); found {
		h.lost, h.lostAt = LostHistory{Shared: skip.Sure(), Seen: number}, h.now()
	} else if number > h.log.commit && h.ahead == 0 {
		h.ahead = number
	}
}

// watch follows each job of the apply lane.
func (h *History) watch(links []*Edge) {
	if ahead := h.ahead; ahead != 0 && ahead <= h.log.commit {
		h.ahead = 0
		h.noteNumber(ahead)
	}
	if skips := h.log.skips; len(skips) > 0 && skips[len(skips)-1].To != h.skipped {
		h.skipped = skips[len(skips)-1].To
		if now := h.now(); h.skipped > h.found && h.backupDue < now { // another node led this cold start, and may fail
			h.backupDue = now + backupPatience
		}
		for _, e := range links {
			h.hear(e.firstHeard)
		}
	}
	if h.log.foreign != h.foreign {
		h.foreign = h.log.foreign
		h.noteNumber(h.foreign)
	}
}

// Lost returns the latest sign that a client has seen a history which this log
// lacks. It is zero if there has been none for a day, or an operator has dealt with it.
func (h *History) Lost() LostHistory {
	if h.now()-h.lostAt > foreignShown || h.lost.Seen < h.log.lineage.Confirmed {
		return LostHistory{}
	}
	return h.lost
}
