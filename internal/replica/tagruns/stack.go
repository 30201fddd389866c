package tagruns

import "math/bits"

// A stack holds numbers above 0 in one word, with its top in the low bits. A set bit marks
// its bottom, unless the word is 0. From its lowest bit, a number is:
//
//	1:       | 0 |
//	another: | 1 | how many bits follow, in 6 | the number without its highest bit |
type stack uint64

const (
	stackBits  = 63
	headerBits = 7
	// largest is the highest number that fits.
	largest = 1<<(stackBits-headerBits+1) - 1
)

func (k stack) size() int { return max(0, bits.Len64(uint64(k))-1) }

// push drops bits from the bottom to make room, and reports whether all numbers are still whole.
func (k stack) push(n uint64) (_ stack, whole bool) {
	code, size := stack(0), 1
	if n > largest {
		return 0, false
	} else if n > 1 {
		follow := bits.Len64(n) - 1
		code, size = stack(n^1<<follow)<<headerBits|stack(follow)<<1|1, headerBits+follow
	}
	if k.size()+size > stackBits {
		return k<<size | code | 1<<stackBits, false
	}
	return max(k, 1)<<size | code, true
}

// pop returns 0 once no whole number is left.
func (k *stack) pop() uint64 {
	n, size := uint64(1), 1
	if *k&1 == 1 {
		follow := int(*k >> 1 & 63)
		n, size = 1<<follow|uint64(*k>>headerBits)&(1<<follow-1), headerBits+follow
	}
	if size > k.size() {
		*k = 0
		return 0
	}
	*k >>= size
	return n
}
