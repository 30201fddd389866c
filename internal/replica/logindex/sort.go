package logindex

import (
	"encoding/binary"
	"math/bits"
)

const (
	// keyBytes of a topic go into a sort key.
	keyBytes = 7
	// fewWrites are sorted faster by comparing their keys.
	fewWrites = 32
)

// sortKey orders the rests of topics, but for those that are longer than keyBytes
// and begin alike. Its last byte is the length, or one more than keyBytes.
func sortKey(rest []byte) uint64 {
	if len(rest) > keyBytes {
		return binary.BigEndian.Uint64(rest)&^0xff | (keyBytes + 1)
	}
	key := uint64(len(rest))
	for i, c := range rest {
		key |= uint64(c) << (56 - 8*i)
	}
	return key
}

// sort orders writes whose topics share their first depth bytes, and keeps the order within each topic.
// It is a radix sort from the first byte that differs, so it looks at no more of a topic than tells it from the others.
func (b *Builder) sort(writes []write, depth int) {
	for i := range writes {
		w := &writes[i]
		w.key = sortKey(b.text[int(w.start)+depth : w.end])
	}
	b.sortByKeys(writes, depth)
}

func (b *Builder) sortByKeys(writes []write, depth int) {
	if len(writes) <= fewWrites {
		insertionSort(writes)
		b.sortTies(writes, depth)
		return
	}
	var varying uint64
	for i := range writes {
		varying |= writes[i].key ^ writes[0].key
	}
	if varying == 0 {
		b.sortTies(writes, depth)
		return
	}
	var start uint32
	for _, end := range distribute(writes, b.spare[:len(writes)], max(0, bits.Len64(varying)-8)) {
		if end-start > 1 {
			b.sortByKeys(writes[start:end], depth)
		}
		start = end
	}
}

// sortTies takes writes in the order of their keys, and sorts those with equal keys by the bytes that follow.
func (b *Builder) sortTies(writes []write, depth int) {
	for len(writes) > 1 {
		key, same := writes[0].key, 1
		for same < len(writes) && writes[same].key == key {
			same++
		}
		if same > 1 && byte(key) > keyBytes {
			b.sort(writes[:same], depth+keyBytes)
		}
		writes = writes[same:]
	}
}

func insertionSort(writes []write) {
	for i := 1; i < len(writes); i++ {
		w, j := writes[i], i
		for ; j > 0 && writes[j-1].key > w.key; j-- {
			writes[j] = writes[j-1]
		}
		writes[j] = w
	}
}

// distribute orders writes by eight bits of their keys, and returns where the writes with each value of those end.
func distribute(writes, spare []write, shift int) (next [256]uint32) {
	shift &= 63 // which spares each shift a check
	for i := range writes {
		next[byte(writes[i].key>>shift)]++
	}
	var start uint32
	for digit, count := range &next {
		next[digit], start = start, start+count
	}
	copy(spare, writes)
	for i := range spare {
		digit := byte(spare[i].key >> shift)
		writes[next[digit]] = spare[i]
		next[digit]++
	}
	return next
}
