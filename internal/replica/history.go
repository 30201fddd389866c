package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A cold start cannot tell current disks from old copies of them all. If they are copies,
// the log went on after their last entry, and clients hold commit numbers from that lost
// history. So every cold start skips as many numbers as the log could have used since its
// last entry. No number is then used twice, and each history lies above all earlier ones.
const (
	// numbersPerMilli is several times what one group can use. At this rate the numbers
	// stay exact in JSON for over a century.
	numbersPerMilli = 2048
	// longestSkipMillis, about a year, bounds what a clock that is far ahead can waste.
	longestSkipMillis = 1 << 35
	// A clock that is behind the log says nothing of how long ago that was written. Then the
	// skip is as after blindSkipMillis, about two days, and at random up to three times as much more.
	blindSkipMillis = 1 << 27
)

// foreignShown is how long a number from another history is reported to the operator.
const foreignShown = 24 * time.Hour

// coldSkip is vsr.Config.ColdSkip.
func (n *Node) coldSkip(head vsr.Header) (numbers wire.Commit, clock uint64) {
	if wire.Format(head.Format) < wire.Format3 {
		return 0, 0
	}
	clock = n.clockMillis()
	if clock <= head.Clock {
		return wire.Commit(blindSkipMillis+n.host.Random()%(3*blindSkipMillis)) * numbersPerMilli, clock
	}
	return wire.Commit(min(clock-head.Clock, longestSkipMillis)) * numbersPerMilli, clock
}

// coldView is vsr.Config.ColdView: the date in milliseconds, which rises faster than views change.
// A replica that was away during a restore would otherwise win the next cold start, if the
// history that was abandoned had seen more primaries.
func (n *Node) coldView() vsr.View { return vsr.View(max(0, n.Date().UnixMilli())) }

// A LostHistory is evidence that the cluster started from old copies of its disks.
type LostHistory struct {
	Shared wire.Commit // the last commit number that those copies had
	Seen   wire.Commit // a later one, which a client or an edge has seen
}

// history is what a node has heard of numbers that its log did not give out.
type history struct {
	lost    LostHistory
	lostAt  time.Duration
	ahead   wire.Commit // a number that an edge had seen, and this node has yet to reach
	foreign wire.Commit // the broker's, as last noted
}

// noteNumber looks at a commit number that an edge or a client has seen.
func (n *Node) noteNumber(number wire.Commit) {
	h := &n.history
	if skip, found := n.applied.skips.Find(number); found {
		h.lost, h.lostAt = LostHistory{Shared: skip.From, Seen: number}, n.host.Now()
	} else if number > n.applied.commit && h.ahead == 0 {
		h.ahead = number
	}
}

// watchHistory follows each job of the apply lane.
func (n *Node) watchHistory() {
	h := &n.history
	if ahead := h.ahead; ahead != 0 && ahead <= n.applied.commit {
		h.ahead = 0
		n.noteNumber(ahead)
	}
	if n.applied.foreign != h.foreign {
		h.foreign = n.applied.foreign
		n.noteNumber(h.foreign)
	}
}

// LostHistory returns the latest evidence, which is zero if there has been none for a day.
func (n *Node) LostHistory() LostHistory {
	if n.host.Now()-n.history.lostAt > foreignShown {
		return LostHistory{}
	}
	return n.history.lost
}
