package record

import (
	"iter"
	"time"
)

// Instants is a set of milliseconds, one bit each.
type Instants []byte

// Add puts t's millisecond in the set.
func (s *Instants) Add(t time.Duration) {
	ms := int(max(0, t.Milliseconds()))
	*Grow((*[]byte)(s), ms/8) |= 1 << (ms % 8)
}

// Merge adds all of o.
func (s *Instants) Merge(o Instants) {
	for i, b := range o {
		*Grow((*[]byte)(s), i) |= b
	}
}

// Gaps yields the start and length of each stretch without an instant that begins in
// [from, to). One that no instant ends runs until end.
func (s Instants) Gaps(from, to, end time.Duration) iter.Seq2[time.Duration, time.Duration] {
	return func(yield func(at, length time.Duration) bool) {
		last := from
		for ms := int(from.Milliseconds()); ms < len(s)*8 && last < to; ms++ {
			if t := time.Duration(ms) * time.Millisecond; s[ms/8]>>(ms%8)&1 != 0 {
				if !yield(last, t-last) {
					return
				}
				last = t
			}
		}
		if last < to {
			yield(last, end-last)
		}
	}
}

// LongestGap returns the longest of the Gaps.
func (s Instants) LongestGap(from, to, end time.Duration) (at, length time.Duration) {
	for start, gap := range s.Gaps(from, to, end) {
		if gap > length {
			at, length = start, gap
		}
	}
	return at, length
}
