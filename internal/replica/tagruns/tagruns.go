// Package tagruns remembers, in 12 bytes, which tags one gateway has stored.
//
// Tags mostly rise by one, so a Set holds the lengths of the runs of stored tags and of the gaps between them, from
// the highest tag downwards. When it is full it forgets the lowest. It never claims more than it knows.
package tagruns

import (
	"math"
	"slices"
)

// A Set is the tags of one gateway's records. The zero Set is empty. Its caller keeps the
// latest tag, which is 0 at first, and passes it to each method.
type Set struct {
	head uint32 // the flags, and the length of the highest run
	// The halves of a stack, so that a Set needs no padding. From its top it has
	// the highest tag less the latest, if that is above 0, and then a gap, a run, a gap and so on.
	low, high uint32
}

const (
	behind    = 1 << (31 - iota) // the latest tag is not the highest
	partial                      // tags below the remembered ones may be stored
	blurred                      // any tag may be stored
	unordered                    // some tag was lower than the one before it

	longestRun = 1<<28 - 1
)

// An Answer says whether a tag is in a Set.
type Answer uint8

// The answers.
const (
	_ Answer = iota
	Stored
	Absent
	TooLow  // the set has forgotten tags so low
	Blurred // it was not added, but the set was not told of every tag
)

func (s *Set) stack() stack { return stack(s.high)<<32 | stack(s.low) }

func (s *Set) setStack(k stack) { s.low, s.high = uint32(k), uint32(k>>32) }

func (s *Set) push(n uint64) {
	k, whole := s.stack().push(n)
	if s.setStack(k); !whole {
		s.head |= partial
	}
}

// Blur says that tags may have been stored which the set has not been told of.
func (s *Set) Blur() { s.head |= blurred }

// Unordered reports whether some tag was lower than the one before it.
func (s *Set) Unordered() bool { return s.head&unordered != 0 }

// Add notes a tag, which is above 0.
func (s *Set) Add(latest, tag uint64) {
	switch run := s.head & longestRun; {
	case tag == latest:
	case latest == 0:
		s.head |= 1
	case tag < latest || s.head&behind != 0 || run == longestRun:
		s.insert(latest, tag)
	case tag == latest+1:
		s.head++
	default:
		s.push(uint64(run))
		s.push(tag - latest - 1)
		s.head = s.head&^longestRun | 1
	}
}

// A span is the tags from low through high.
type span struct{ low, high uint64 }

// mostSpans is more than a stack can describe, with the highest run and a new tag.
const mostSpans = 34

// spans appends the runs, highest first. The set knows nothing of the tags below known.
func (s *Set) spans(list []span, latest uint64) (_ []span, known uint64) {
	if latest == 0 {
		return list, 0
	}
	k, high := s.stack(), latest
	if s.head&behind != 0 {
		high += k.pop()
	}
	for run := uint64(s.head & longestRun); run != 0; run = k.pop() {
		list = append(list, span{high - run + 1, high})
		high -= run + k.pop()
	}
	if s.head&partial == 0 {
		return list, 0
	}
	return list, high + 1
}

// insert is Add for any tag.
func (s *Set) insert(latest, tag uint64) {
	if tag < latest {
		s.head |= unordered
	}
	var buffer [mostSpans]span
	list, known := s.spans(buffer[:0], latest)
	if len(list) == 0 || max(list[0].high, tag)-tag > largest { // tags that are hashes, for example
		*s = Set{head: blurred | unordered | 1}
		return
	}
	if tag >= known {
		list = withTag(list, tag)
	}
	if top := &list[0]; top.high-top.low >= longestRun {
		top.low = top.high - longestRun/2
		list, known, s.head = list[:1], top.low, s.head|partial
	}

	s.head = s.head&(partial|blurred|unordered) | uint32(list[0].high-list[0].low+1)
	s.setStack(0)
	if lowest := list[len(list)-1].low; s.head&partial != 0 && lowest > known {
		s.push(lowest - known)
	}
	for i := len(list) - 1; i > 0; i-- {
		s.push(list[i].high - list[i].low + 1)
		s.push(list[i-1].low - list[i].high - 1)
	}
	if tag < list[0].high {
		s.push(list[0].high - tag)
		s.head |= behind
	}
}

// withTag adds a tag to some runs, highest first.
func withTag(list []span, tag uint64) []span {
	i := 0
	for i < len(list) && list[i].low > tag {
		i++
	}
	switch {
	case i == len(list) || list[i].high < tag-1:
		list = slices.Insert(list, i, span{tag, tag})
	case list[i].high < tag:
		list[i].high = tag
	}
	if i > 0 && list[i-1].low-1 == list[i].high {
		list[i-1].low = list[i].low
		list = slices.Delete(list, i, i+1)
	}
	return list
}

// Has says whether a tag, which is above 0, has been stored.
func (s *Set) Has(latest, tag uint64) Answer {
	var buffer [mostSpans]span
	list, known := s.spans(buffer[:0], latest)
	switch {
	case tag == latest || slices.ContainsFunc(list, func(r span) bool { return r.low <= tag && tag <= r.high }):
		return Stored
	case tag < known:
		return TooLow
	case s.head&blurred != 0:
		return Blurred
	}
	return Absent
}

// Words returns the set as two numbers, which are small for tags that have risen by one.
func (s *Set) Words() (head, rest uint64) { return uint64(s.head), uint64(s.stack()) }

// MaxHead bounds the first of those.
const MaxHead = math.MaxUint32

// FromWords is the reverse of Words. No numbers can make a Set's methods panic.
func FromWords(head, rest uint64) Set {
	return Set{uint32(head), uint32(rest), uint32(rest >> 32)}
}
