package vsr

import (
	"slices"
	"sort"
	"time"
)

// A span is the ops, or the bytes of a file, from one up to but not including another.
type span struct{ from, end uint64 }

func opSpan(from, through Op) span { return span{uint64(from), uint64(through) + 1} }

// A stash holds what has arrived before its turn, in order.
type stash[T any] struct {
	runs  []run[T] // with a gap between any two
	bytes int64
	// overflowed says that an item was dropped for want of room, and none has been made since.
	overflowed bool
}

// A run is consecutive items.
type run[T any] struct {
	items []item[T]
	since time.Duration // when something after the gap before it first arrived
}

type item[T any] struct {
	span
	size  int
	value T
}

func (r *run[T]) span() span { return span{r.items[0].from, r.items[len(r.items)-1].end} }

// add keeps an item, unless it overlaps one that is held.
func (s *stash[T]) add(it item[T], now time.Duration) {
	at := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].span().end > it.from })
	if at < len(s.runs) {
		if s.runs[at].span().from < it.end {
			return
		}
		now = s.runs[at].since
	}
	s.bytes += int64(it.size)
	s.runs = slices.Insert(s.runs, at, run[T]{[]item[T]{it}, now})
	for _, i := range [...]int{at, at - 1} {
		if i >= 0 && i+1 < len(s.runs) && s.runs[i].span().end == s.runs[i+1].span().from {
			s.runs[i].items = append(s.runs[i].items, s.runs[i+1].items...)
			s.runs = slices.Delete(s.runs, i+1, i+2)
		}
	}
}

// first returns the earliest item, or nil.
func (s *stash[T]) first() *item[T] {
	if len(s.runs) == 0 {
		return nil
	}
	return &s.runs[0].items[0]
}

func (s *stash[T]) dropFirst() {
	r := &s.runs[0]
	s.bytes, s.overflowed = s.bytes-int64(r.items[0].size), false
	r.items[0] = item[T]{}
	r.items = r.items[1:]
	if len(r.items) == 0 {
		s.runs = slices.Delete(s.runs, 0, 1)
	}
}

// take removes whatever begins before from, and then removes and returns the items
// that continue from there, until they pass maxBytes. It also returns where they end.
func (s *stash[T]) take(from uint64, maxBytes int) (values []T, end uint64) {
	for it := s.first(); it != nil && it.from <= from && maxBytes > 0; it = s.first() {
		if it.from == from {
			values, from, maxBytes = append(values, it.value), it.end, maxBytes-it.size
		}
		s.dropFirst()
	}
	return values, from
}

// shrink drops the latest items until the rest fit in limit, but never the first.
func (s *stash[T]) shrink(limit int64) {
	for s.bytes > limit && s.bytes > int64(s.first().size) {
		r := &s.runs[len(s.runs)-1]
		last := len(r.items) - 1
		s.bytes, s.overflowed = s.bytes-int64(r.items[last].size), true
		r.items = slices.Delete(r.items, last, last+1)
		if last == 0 {
			s.runs = s.runs[:len(s.runs)-1]
		}
	}
}

// gap returns the first part of a span that is not held, which is empty if there is
// none, and for how long something after it has been held.
func (s *stash[T]) gap(within span, now time.Duration) (gap span, waited time.Duration) {
	at := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].span().end > within.from })
	if at < len(s.runs) && s.runs[at].span().from <= within.from {
		within.from = s.runs[at].span().end
		at++
	}
	if at < len(s.runs) {
		within.end, waited = min(within.end, s.runs[at].span().from), now-s.runs[at].since
	}
	return within, waited
}
