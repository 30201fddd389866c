package topiclog

import (
	"maps"
	"math/bits"
	"slices"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// recordGaps remembers the longest stretches between two retained records of one
// topic. When a topic is released up to a point within one, the sweep knows just
// which record went last and which is next. Elsewhere it must assume that there
// are records on both sides of that point, right beside it.
type recordGaps struct {
	byTopic map[flat.Ref][]recordGap // oldest first; elements never change
	count   int
	shift   uint // those shorter than 2<<shift commit numbers are not recorded
	eased   time.Duration
}

// A recordGap lies between the records with these commit numbers.
type recordGap struct{ from, to wire.Commit }

const (
	// With maxRecordGaps, the least length doubles until a quarter of them have gone.
	maxRecordGaps = 1 << 14
	// It halves every easeEvery.
	easeEvery = 10 * time.Second
	maxShift  = 60
)

func (s *recordGaps) long(v recordGap) bool { return v.to-v.from >= 2<<s.shift }

// add records a gap. Those between kept or archived records, which end at or before kept,
// are the first to go: nobody is searching the disk for those records.
func (s *recordGaps) add(ref flat.Ref, v recordGap, kept wire.Commit) {
	if s.byTopic == nil {
		s.byTopic = map[flat.Ref][]recordGap{}
	}
	s.byTopic[ref] = append(s.byTopic[ref], v)
	s.count++
	if s.count >= maxRecordGaps && s.shift < maxShift {
		s.thin(kept)
	}
}

// thin first counts, since the least length may have to double twenty times, and each look at the gaps holds up writes for a millisecond.
func (s *recordGaps) thin(kept wire.Commit) {
	var atLeast [66]int // by the bits in a gap's length
	for _, list := range s.byTopic {
		for _, v := range after(list, kept) {
			atLeast[bits.Len64(uint64(v.to-v.from))]++
		}
	}
	for n := len(atLeast) - 2; n >= 0; n-- {
		atLeast[n] += atLeast[n+1]
	}
	for s.shift++; atLeast[s.shift+2] > maxRecordGaps*3/4 && s.shift < maxShift; {
		s.shift++
	}
	short := func(v recordGap) bool { return !s.long(v) }
	for ref, list := range s.byTopic {
		switch long := after(list, kept); {
		case slices.ContainsFunc(long, short):
			s.replace(ref, list, slices.DeleteFunc(slices.Clone(long), short))
		case len(long) < len(list):
			s.replace(ref, list, long)
		}
	}
}

func (s *recordGaps) replace(ref flat.Ref, old, list []recordGap) {
	s.count += len(list) - len(old)
	if len(list) == 0 {
		delete(s.byTopic, ref)
	} else {
		s.byTopic[ref] = list
	}
}

func (s *recordGaps) ease(now time.Duration) {
	if now-s.eased >= easeEvery && s.shift > 0 {
		s.shift, s.eased = s.shift-1, now
	}
}

// around returns bounds on a topic's records on either side of a commit number:
// none lies above from and below to.
func (s *recordGaps) around(ref flat.Ref, commit wire.Commit) recordGap {
	if list := after(s.byTopic[ref], commit); len(list) > 0 && list[0].from <= commit {
		return list[0]
	}
	return recordGap{commit, commit + 1}
}

// forget drops the gaps that end at or before a commit number.
func (s *recordGaps) forget(ref flat.Ref, commit wire.Commit) {
	if old := s.byTopic[ref]; len(old) > 0 && old[0].to <= commit {
		s.replace(ref, old, after(old, commit))
	}
}

func after(list []recordGap, commit wire.Commit) []recordGap {
	return list[sort.Search(len(list), func(i int) bool { return list[i].to > commit }):]
}

func (s *recordGaps) clone() recordGaps {
	c := *s
	c.byTopic = maps.Clone(s.byTopic)
	return c
}

func (s *recordGaps) encode(e *flat.Encoder) {
	e.Uints(uint64(s.shift), uint64(s.eased), uint64(s.count))
	for _, ref := range slices.Sorted(maps.Keys(s.byTopic)) {
		for _, v := range s.byTopic[ref] {
			e.Uints(uint64(ref), uint64(v.from), uint64(v.to-v.from))
		}
	}
}

func (s *recordGaps) decode(d *flat.Decoder, topics uint64) {
	s.shift, s.eased = uint(d.AtMost("a shift", maxShift)), time.Duration(checkpoint.Bounded(d))
	for range d.List("gaps between records", maxRecordGaps-1) {
		ref, from := flat.Ref(d.AtMost("a topic number", topics)), checkpoint.Bounded(d)
		s.add(ref, recordGap{wire.Commit(from), wire.Commit(from + checkpoint.Bounded(d))}, 0)
	}
}
