package store

import (
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// markStride is the least distance between marks in a full-sized segment.
	markStride = 64 << 10
	// markBudget is how many marks a log may have before they are spread out.
	markBudget = 1 << 20
)

// stride returns the distance between marks for a log of the given size.
func (s *Store) stride(logBytes int64) int64 {
	return max(min(markStride, s.opts.SegmentSize/4), logBytes/markBudget)
}

// A mark locates one entry. The bytes from a mark to the next are a span.
type mark struct {
	op     vsr.Op
	number wire.Commit // the entry's First
	off    int64
}

// A run is a hash chain of entries that lie end to end in one segment.
type run struct {
	seg   *segment
	marks []mark // the first is the run's first entry
	last  vsr.Op
	// The first entry's Parent and the last one's Sum, unless the run is what damage left of another.
	parent, lastSum uint64
	end             int64
	closed          bool // it will not grow
	unchecked       bool // it is taken from the summary, and has fewer marks: see unchecked.go
	vouched         bool // it is unchecked, but its last entry has been read and has lastSum
}

func (r *run) first() vsr.Op { return r.marks[0].op }

// span returns the number of the span that holds op.
func (r *run) span(op vsr.Op) int {
	return sort.Search(len(r.marks), func(i int) bool { return r.marks[i].op > op }) - 1
}

// offset returns where span i starts, or the run's end after the last span.
func (r *run) offset(i int) int64 {
	if i == len(r.marks) {
		return r.end
	}
	return r.marks[i].off
}

// without returns what is left of r before and after span i.
func (r *run) without(i int) (before, after index) {
	if i > 0 {
		before = index{{seg: r.seg, marks: r.marks[:i], parent: r.parent, last: r.marks[i].op - 1, end: r.marks[i].off, closed: true}}
	}
	if i+1 < len(r.marks) {
		after = index{{seg: r.seg, marks: r.marks[i+1:], last: r.last, lastSum: r.lastSum, end: r.end, closed: true}}
	}
	return before, after
}

// An index is the entries that the disk holds: runs in order of op, none
// overlapping. What lies between them is a hole.
type index []*run

// search returns the place of the first run that ends at or after op.
func (x index) search(op vsr.Op) int {
	return sort.Search(len(x), func(i int) bool { return x[i].last >= op })
}

// find returns the run that holds op, or nil.
func (x index) find(op vsr.Op) *run {
	if i := x.search(op); i < len(x) && x[i].first() <= op {
		return x[i]
	}
	return nil
}

// add records an entry that x does not hold, and where its frame begins and ends.
func (x *index) add(seg *segment, h *vsr.Header, off, end int64) {
	i, m := x.search(h.Op), mark{h.Op, h.First(), off}
	var r *run
	if i > 0 {
		r = (*x)[i-1]
	}
	switch {
	case r == nil || r.closed || r.seg != seg || r.end != off || r.last+1 != h.Op || r.lastSum != h.Parent:
		r = &run{seg: seg, marks: []mark{m}, parent: h.Parent}
		*x = slices.Insert(*x, i, r)
	case off-r.marks[len(r.marks)-1].off >= seg.stride:
		r.marks = append(r.marks, m)
	}
	r.last, r.lastSum, r.end = h.Op, h.Sum, end
}

// Hole implements vsr.Disk.
func (s *Store) Hole(from, through vsr.Op) (first, last vsr.Op, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.index.hole(from, through)
}

func (x index) hole(from, through vsr.Op) (first, last vsr.Op, found bool) {
	first, last = max(from, 1), through
	for _, r := range x[x.search(first):] {
		if r.first() > first || first > through {
			last = min(through, r.first()-1)
			break
		}
		first = r.last + 1
	}
	if first > through {
		return 0, 0, false
	}
	return first, last, true
}

// Locate implements vsr.Disk. It is exact for entries in the cache.
func (s *Store) Locate(number wire.Commit) vsr.Op {
	s.mu.Lock()
	defer s.mu.Unlock()
	if op := s.cache.locate(number); s.index.find(op) != nil {
		return op
	}
	i := sort.Search(len(s.index), func(i int) bool { return s.index[i].marks[0].number > number })
	if i == 0 {
		return 0
	}
	marks := s.index[i-1].marks
	return marks[sort.Search(len(marks), func(i int) bool { return marks[i].number > number })-1].op
}
