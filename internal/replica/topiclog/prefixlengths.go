package topiclog

import (
	"iter"
	"math/bits"
)

// prefixLengths counts some prefixes by their length, so that a topic is compared only with lengths that occur.
type prefixLengths struct {
	counts [256]int32
	occur  [256 / 64]uint64 // a bit for each count above 0
	// Bit n of letters[i][c%64] is set once a prefix of length n has had byte c in place i. A million listeners have prefixes
	// of a few lengths, and this shows without a cache miss that a meter's readings lie under none of them.
	letters *[siftedBytes][64]uint64
}

// The first siftedBytes of a topic are compared with prefixLengths.letters.
const siftedBytes = 16

func (p *prefixLengths) add(prefix string, change int) {
	length := len(prefix)
	if p.letters == nil {
		p.letters = new([siftedBytes][64]uint64)
	}
	for i := range min(length, siftedBytes) {
		p.letters[i][prefix[i]%64] |= 1 << length
	}
	p.counts[length] += int32(change)
	if p.occur[length/64] &^= 1 << (length % 64); p.counts[length] > 0 {
		p.occur[length/64] |= 1 << (length % 64)
	}
}

// ruledOut returns some lengths below 64 at which a topic has none of the prefixes, as a bit for each.
func (p *prefixLengths) ruledOut(topic []byte) (lengths uint64) {
	for i, c := range topic[:min(len(topic), siftedBytes)] {
		lengths |= ^p.letters[i][c%64] &^ (2<<i - 1)
	}
	return lengths
}

// prefixes yields a topic's prefixes that may be among those counted, shortest first. They share its memory.
func (p *prefixLengths) prefixes(topic []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i, word := range p.occur[:min(len(p.occur), len(topic)/64+1)] {
			if i == 0 && word != 0 {
				word &^= p.ruledOut(topic)
			}
			for ; word != 0; word &= word - 1 {
				if length := i*64 + bits.TrailingZeros64(word); length > len(topic) || !yield(asString(topic[:length])) {
					return
				}
			}
		}
	}
}
