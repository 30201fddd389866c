package logindex

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	// keyBytes of a topic go into a sort key.
	keyBytes = 7
	// fewWrites are sorted faster by comparing them.
	fewWrites = 24
)

// sortKey orders the rests of topics, but for those that are longer than keyBytes
// and begin alike. Its last byte is the length, or one more than keyBytes.
func sortKey(rest []byte) uint64 {
	var key [8]byte
	copy(key[:keyBytes], rest)
	key[keyBytes] = byte(min(len(rest), keyBytes+1))
	return binary.BigEndian.Uint64(key[:])
}

// sort orders writes whose topics share their first depth bytes, and keeps the
// order within each topic. It is a radix sort: comparing took a fifteenth of a
// busy replica's time.
func (b *Builder) sort(writes []write, depth int) {
	if len(writes) <= fewWrites {
		slices.SortStableFunc(writes, func(v, w write) int { return bytes.Compare(b.topic(v)[depth:], b.topic(w)[depth:]) })
		return
	}
	var varying uint64
	for i := range writes {
		writes[i].key = sortKey(b.topic(writes[i])[depth:])
		varying |= writes[i].key ^ writes[0].key
	}
	from, to := writes, b.spare[:len(writes)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(varying>>shift) != 0 {
			distribute(to, from, shift)
			from, to = to, from
		}
	}
	copy(writes, from)
	for len(writes) > 0 {
		key, same := writes[0].key, 1
		for same < len(writes) && writes[same].key == key {
			same++
		}
		if byte(key) > keyBytes {
			b.sort(writes[:same], depth+keyBytes)
		}
		writes = writes[same:]
	}
}

// distribute copies writes in the order of one byte of their keys.
func distribute(to, from []write, shift int) {
	var next [256]int
	for i := range from {
		next[byte(from[i].key>>shift)]++
	}
	start := 0
	for digit, count := range next {
		next[digit], start = start, start+count
	}
	for i := range from {
		digit := byte(from[i].key >> shift)
		to[next[digit]] = from[i]
		next[digit]++
	}
}
