package mqttconn

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A retained message that is written as a subscription begins replaces the one that its client was owed, and lies ahead of it in the log.
// A subscription without a position holds no records, so that one may go before it is read. The subscription therefore keeps
// such a message as a stand-in, which takes its record's place among the others if a read passes without it.
//
// A subscription with a position holds its records, and only a limit can delete one. It keeps no stand-ins, and asks again after such a gap.

// maxStandInBytes bounds a subscription's stand-ins. If some did not fit, a gap among those has it ask for the retained messages again.
const maxStandInBytes = 256 << 10

// maxRecalled bounds standIns.recalled. After a gap, any further messages may come twice.
const maxRecalled = 4096

type standIns struct {
	recalled      []wire.Commit // retained messages that have been sent, though the reads had yet to pass their numbers
	ahead         []standIn     // in order
	aheadBytes    int
	unkeptThrough wire.Commit // any through this may have no stand-in
	// Reads have reported gaps in this stretch, and none of its records has been sent.
	lostAfter, lostThrough wire.Commit
}

type standIn struct {
	wire.Record
	endsAt time.Duration // if it has an expiry
}

// sentThrough returns how far the subscription has sent or passed the log's records.
func (s *subscription) sentThrough() wire.Commit { return max(s.from, s.taken) }

func (s *subscription) keepStandIn(r *wire.Record, endsAt time.Duration) {
	i, known := slices.BinarySearchFunc(s.ahead, r.Commit, func(m standIn, commit wire.Commit) int { return cmp.Compare(m.Commit, commit) })
	switch {
	case known:
	case s.aheadBytes+r.StampedSize() > maxStandInBytes:
		s.unkeptThrough = max(s.unkeptThrough, r.Commit)
	default:
		m := standIn{*r, endsAt}
		m.Topic, m.Headers, m.Payload = slices.Clone(r.Topic), slices.Clone(r.Headers), slices.Clone(r.Payload)
		s.ahead, s.aheadBytes = slices.Insert(s.ahead, i, m), s.aheadBytes+r.StampedSize()
	}
}

// lastStandIn returns its commit number, or 0.
func (s *subscription) lastStandIn() wire.Commit {
	if len(s.ahead) == 0 {
		return 0
	}
	return s.ahead[len(s.ahead)-1].Commit
}

// placeStandIns puts those that the reads have passed among the unsent records, unless those have them.
func (s *subscription) placeStandIns() {
	for len(s.ahead) > 0 && s.ahead[0].Commit <= s.sentThrough() {
		s.ahead, s.aheadBytes = s.ahead[1:], s.aheadBytes-s.ahead[0].StampedSize()
	}
	if len(s.ahead) == 0 {
		s.ahead = nil
		return
	}
	var merged []byte
	var r wire.Record
	for _, m := range s.ahead {
		if m.Commit > s.at.After {
			break
		}
		for rest, err := r.NextStamped(s.records); err == nil && r.Commit < m.Commit; rest, err = r.NextStamped(rest) {
			merged, s.records = append(merged, s.records[:len(s.records)-len(rest)]...), rest
		}
		if s.next() != m.Commit {
			m.Life = max(0, m.endsAt-s.askedAt)
			merged = m.AppendStamped(merged)
		}
	}
	s.records = append(merged, s.records...)
}

// noteLost follows an answer that reports a gap.
func (s *subscription) noteLost() {
	if s.lostThrough == 0 {
		s.lostAfter = s.sentThrough()
	}
	s.lostThrough = s.at.After
}

// makeUpForGaps follows a read or a recall.
func (sub *subscriber) makeUpForGaps(s *subscription) {
	s.placeStandIns()
	if s.recall == nil && s.lostThrough == 0 && s.sentThrough() >= s.unkeptThrough {
		s.recalled = nil
	}
	if s.recall != nil || s.lostThrough == 0 {
		return
	}
	if s.lostAfter < s.unkeptThrough {
		s.recall = &recall{usedAt: sub.now, lost: &lostStretch{after: s.lostAfter, through: s.lostThrough, except: slices.Clone(s.recalled)}}
		var r wire.Record
		for rest, err := r.NextStamped(s.records); err == nil; rest, err = r.NextStamped(rest) {
			s.recall.lost.except = append(s.recall.lost.except, r.Commit)
		}
		slices.Sort(s.recall.lost.except)
	}
	s.lostThrough = 0
}

// A lostStretch is commit numbers whose records a subscription has not read, and never will.
type lostStretch struct {
	after, through wire.Commit
	except         []wire.Commit // in order
}

func (l *lostStretch) has(commit wire.Commit) bool {
	_, read := slices.BinarySearch(l.except, commit)
	return l.after < commit && commit <= l.through && !read
}
