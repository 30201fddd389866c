package record

import "time"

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

// LongestGap finds the longest stretch without an instant that begins in [from, to).
// One that no instant ends runs until end.
func (s Instants) LongestGap(from, to, end time.Duration) (at, length time.Duration) {
	last := from
	reach := func(t time.Duration) {
		if last < to && t-last > length {
			at, length = last, t-last
		}
		last = t
	}
	for ms := int(from.Milliseconds()); ms < len(s)*8; ms++ {
		if s[ms/8]>>(ms%8)&1 != 0 {
			reach(time.Duration(ms) * time.Millisecond)
		}
	}
	reach(end)
	return at, length
}
