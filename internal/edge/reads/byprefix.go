package reads

import (
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
)

// A prefixHasher has a seed, so that nobody can choose prefixes that crowd one part of a table.
type prefixHasher uint64

func (h prefixHasher) of(prefix []byte) uint64     { return xxh3.HashSeed(prefix, uint64(h)) }
func (h prefixHasher) ofText(prefix string) uint64 { return xxh3.HashStringSeed(prefix, uint64(h)) }

// byPrefix has the first listener of each prefix. Most recipients of a broadcast
// listen elsewhere, and unlike a map it lets the cache misses of their lookups overlap.
type byPrefix struct {
	hasher prefixHasher
	index  flat.Index
	firsts []*registered // by flat.Ref, less 1
	free   []flat.Ref
}

func (t *byPrefix) find(hash uint64, prefix []byte) *registered {
	if ref := t.index.Find(hash, func(ref flat.Ref) bool { return t.firsts[ref-1].prefix == string(prefix) }); ref != 0 {
		return t.firsts[ref-1]
	}
	return nil
}

func (t *byPrefix) get(prefix []byte) *registered { return t.find(t.hasher.of(prefix), prefix) }

// swap sets a prefix's first listener, which may be nil, and returns the one that was.
func (t *byPrefix) swap(prefix string, first *registered) (was *registered) {
	hash := t.hasher.ofText(prefix)
	ref := t.index.Find(hash, func(ref flat.Ref) bool { return t.firsts[ref-1].prefix == prefix })
	if ref == 0 {
		if len(t.free) == 0 {
			t.firsts = append(t.firsts, nil)
			t.free = append(t.free, flat.Ref(len(t.firsts)))
		}
		ref, t.free = t.free[len(t.free)-1], t.free[:len(t.free)-1]
		t.index.Add(hash, ref)
	}
	if was, t.firsts[ref-1] = t.firsts[ref-1], first; first == nil {
		t.index.Remove(hash, ref)
		t.free = append(t.free, ref)
	}
	return was
}
