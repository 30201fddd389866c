// Package offsets is the replicated state behind Kafka consumer groups' offsets.
//
// A group's offsets are the shares of a named position. This package holds what Kafka needs beside
// that: the number that the client last committed, which may be lower than the position, and the
// stretches of log that have been fetched. A Kafka client that has lost its place jumps to the end
// and commits there. The position does not follow, since it passes only what has been fetched.
//
// A fetch names no group, so it counts for all the groups of its credential. The package does no I/O.
package offsets

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// MaxSpans bounds the separate stretches that a share remembers.
const MaxSpans = 8

// A Span is the commit numbers above After and through Through.
type Span struct{ After, Through wire.Commit }

// A Share is one consumer group's standing in one partition. Its methods return changed copies.
type Share struct {
	// Position is that of the named position. In a split's child that may wait behind it, for the group's reading of the parent.
	Position wire.Commit
	// Committed is the number through which the group last said that it has read. It is at most Position.
	Committed wire.Commit
	// Quiet says that the share has no record above this number and through Position.
	Quiet  wire.Commit
	Newest wire.Commit // the highest record that has been fetched
	Serial uint64      // of the last commit
	// Fetched lies above Position, in order. Its elements never change.
	Fetched []Span
	Loss    Loss
}

// A Loss is the last time that a fetch passed over records which were gone before a share's group had them. It is zero before format 6.
type Loss struct {
	Through wire.Commit   // none of those records is above this number
	At      time.Duration // in log time
}

// At returns the share after its named position was found at a number. Another kind of reader may have advanced it.
func (s Share) At(position wire.Commit) Share {
	if position > s.Position {
		s = s.raise(position)
		s.Committed, s.Quiet = position, position
	}
	return s
}

func (s Share) raise(position wire.Commit) Share {
	for len(s.Fetched) > 0 && s.Fetched[0].Through <= position {
		s.Fetched = s.Fetched[1:]
	}
	s.Position = position
	return s
}

// Reach returns the highest number that may be committed.
func (s Share) Reach() wire.Commit {
	if len(s.Fetched) > 0 && s.Fetched[0].After <= s.Position {
		return s.Fetched[0].Through
	}
	return s.Position
}

// Covers reports whether fetching a span would tell the share nothing new.
func (s Share) Covers(span Span) bool {
	return span.Through <= max(span.After, s.Reach()) ||
		slices.ContainsFunc(s.Fetched, func(had Span) bool { return had.After <= span.After && span.Through <= had.Through })
}

// Fetch returns the share after a client was given a span, whose last record is given, or 0 if it has none.
func (s Share) Fetch(span Span, last wire.Commit) Share {
	if s.Covers(span) {
		return s
	}
	spans := make([]Span, 0, len(s.Fetched)+1)
	for _, had := range s.Fetched {
		if had.After <= span.Through && span.After <= had.Through || max(had.After, span.After) <= s.Position {
			span = Span{min(had.After, span.After), max(had.Through, span.Through)}
		} else {
			spans = append(spans, had)
		}
	}
	if len(spans) == MaxSpans { // the first is kept, since the next commit needs it
		shortest := slices.MinFunc(spans[1:], func(a, b Span) int { return cmp.Compare(a.Through-a.After, b.Through-b.After) })
		spans = slices.DeleteFunc(spans, func(had Span) bool { return had == shortest })
	}
	at, _ := slices.BinarySearchFunc(spans, span, func(a, b Span) int { return cmp.Compare(a.After, b.After) })
	s.Fetched, s.Newest = slices.Insert(spans, at, span), max(s.Newest, last)
	return s
}

// Gap returns the first stretch that a commit would pass and that nobody has fetched. It reports false if there is none.
func (s Share) Gap(through wire.Commit) (gap Span, _ bool) {
	gap = Span{s.Reach(), through}
	for _, had := range s.Fetched {
		if had.After > gap.After {
			gap.Through = min(gap.Through, had.After)
		}
	}
	return gap, gap.After < gap.Through
}

// Commit returns the share after a commit that has no Gap. Only Rewind lowers the position.
// lost says that records above the position may be gone, which nobody can have fetched.
func (s Share) Commit(through wire.Commit, serial uint64, lost bool) Share {
	if serial <= s.Serial {
		return s
	}
	if through > s.Position {
		if s.Quiet = max(s.Quiet, min(s.Newest, through)); lost || s.Loss.Through > s.Position {
			s.Quiet = through
		}
		s = s.raise(through)
	}
	s.Committed, s.Serial = through, serial
	return s
}

// Rewinds reports whether a commit goes back to records that the position has passed.
func (s Share) Rewinds(through wire.Commit, serial uint64) bool {
	return serial > s.Serial && through < min(s.Committed, s.Quiet)
}

// Rewind returns the share with its position lowered for such a commit. What had been fetched may be committed again.
func (s Share) Rewind(through wire.Commit) Share {
	fetched, quiet := Span{through, min(s.Newest, s.Position)}, Span{s.Quiet, s.Position}
	s.Position, s.Quiet = through, through
	return s.Fetch(fetched, 0).Fetch(quiet, 0)
}

// Idle reports whether the position can be raised to Reach without passing a record of the share, which has none through origin.
func (s Share) Idle(origin wire.Commit) bool {
	return s.Newest <= max(s.Position, origin) && s.Reach() > s.Position
}

// Drift returns an Idle share with its position raised. Most clients commit only after a record,
// so a partition that gets none would otherwise hold the other partitions' records for good.
func (s Share) Drift() Share {
	if s.Loss.Through > s.Position {
		s.Quiet = min(s.Loss.Through, s.Reach())
	}
	return s.raise(s.Reach())
}

// Spans reports whether a client that follows the group's offsets can stand after a number.
func (s Share) Spans(after wire.Commit) bool {
	return min(s.Committed, s.Quiet) <= after && after <= s.Reach()
}

// Resume returns the number after which to read for a client that asks for the records above another.
// The share has no record between the two. It reports false unless this group can be the one that asks.
func (s Share) Resume(after wire.Commit) (wire.Commit, bool) {
	if s.Quiet <= after && after <= s.Reach() {
		return max(after, s.Position), true
	}
	return after, after == s.Committed
}
