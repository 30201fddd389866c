package broker

import (
	"iter"
	"math/bits"
)

// prefixLengths counts some prefixes by their length, so that a topic is compared only with lengths that occur.
type prefixLengths struct {
	counts [256]int32
	occur  [256 / 64]uint64 // a bit for each count above 0
}

func (p *prefixLengths) add(length, change int) {
	p.counts[length] += int32(change)
	if p.occur[length/64] &^= 1 << (length % 64); p.counts[length] > 0 {
		p.occur[length/64] |= 1 << (length % 64)
	}
}

// prefixes yields a topic's prefixes of those lengths, shortest first. They share its memory.
func (p *prefixLengths) prefixes(topic []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i, word := range p.occur[:min(len(p.occur), len(topic)/64+1)] {
			for ; word != 0; word &= word - 1 {
				if length := i*64 + bits.TrailingZeros64(word); length > len(topic) || !yield(asString(topic[:length])) {
					return
				}
			}
		}
	}
}
