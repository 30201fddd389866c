package wire

import (
	"slices"
	"sort"
)

// A Skip is a run of commit numbers that a log has passed over: those above From and
// below To, which itself serves only as a position. A cold start and a salvage each make one,
// since the disks that they begin from may be old copies, whose next numbers have been used.
//
// So a commit number names its history. One that lies in a Skip was not given out by
// this log, which has nothing after From in common with the log that did give it out.
type Skip struct {
	From, To Commit
	// Unsure is how many of the last numbers through From the disks did not know to be committed.
	// This log has kept their entries, which the other may have replaced.
	Unsure Commit
	// Branch, unless 0, is the first of these numbers that may be of an earlier salvage's or
	// restore's history. That was made from an older disk, and has nothing after Root in common with this log.
	Branch, Root Commit
}

// Sure returns the last number that the disks knew to be committed.
func (s Skip) Sure() Commit { return s.From - s.Unsure }

// Shared returns the last number that this log is sure to have in common with the one that gave out a skipped number.
func (s Skip) Shared(number Commit) Commit {
	if s.Branch != 0 && number >= s.Branch {
		return min(s.Root, s.Sure())
	}
	return s.Sure()
}

// Skips lists a log's skips in order. Its elements never change, so goroutines may share it.
type Skips []Skip

// lookBack is how many of a skip's last numbers serve as positions all the same, up to half of it.
// A reader may work out "a little before the newest record", and a lost history never gets that far.
// As many at the start of a new cluster's first skip serve too, as positions before every record.
const lookBack = 1 << 16

// Find returns the skip that holds a number, if the number is of another history.
func (s Skips) Find(number Commit) (Skip, bool) {
	if len(s) == 0 || number >= s[len(s)-1].To {
		return Skip{}, false
	}
	skip := s[sort.Search(len(s), func(i int) bool { return s[i].To > number })]
	if skip.From == 0 && number < lookBack {
		return skip, false
	}
	return skip, number > skip.From && number < skip.To-min(lookBack, (skip.To-skip.From)/2)
}

// Shared returns the last number that this log has in common with the one that gave out a number.
func (s Skips) Shared(number Commit) Commit {
	for skip, foreign := s.Find(number); foreign; skip, foreign = s.Find(number) {
		number = skip.Shared(number)
	}
	return number
}

// Branched returns the skips with a branch, and the index of the one that has it, or -1 if none can.
// Several branches in one skip count as one, with the lowest root.
func (s Skips) Branched(first, root Commit) (Skips, int) {
	at := slices.IndexFunc(s, func(skip Skip) bool { return skip.From < first && first < skip.To && root < skip.From })
	if at < 0 {
		return s, at
	}
	if s[at].Branch != 0 {
		first, root = min(first, s[at].Branch), min(root, s[at].Root)
	}
	s = slices.Clone(s)
	s[at].Branch, s[at].Root = first, root
	return s, at
}

// Holds reports whether a number is of another history.
func (s Skips) Holds(number Commit) bool {
	_, found := s.Find(number)
	return found
}

// Next returns the first number above this one that an operation can have.
func (s Skips) Next(number Commit) Commit {
	first := sort.Search(len(s), func(i int) bool { return s[i].To > number })
	for _, skip := range s[first:] {
		if number < skip.From {
			break
		}
		number = skip.To
	}
	return number + 1
}

// Between returns how many numbers above from and through to were not skipped.
func (s Skips) Between(from, to Commit) uint64 {
	count := to - min(from, to)
	for i := len(s) - 1; i >= 0 && s[i].To > from; i-- {
		low, high := max(s[i].From, from), min(s[i].To, to)
		count -= high - min(low, high)
	}
	return uint64(count)
}
