package flat

import "unsafe"

// A lookup in a large container is a chain of cache misses, and the processor
// waits for each in turn. The functions here ask for memory before it is needed,
// one link of the chain at a time, with other work in between. They change nothing.

// Lead is how many operations ahead a Pipeline needs to hear of one.
const Lead = 3

// Fetch asks for a value of up to three cache lines.
func Fetch[T any](v *T) { fetchSpan(unsafe.Pointer(v), unsafe.Sizeof(*v)) }

// FetchBytes asks for the first 128 bytes of b.
func FetchBytes(b []byte) {
	if len(b) > 0 {
		fetchSpan(unsafe.Pointer(&b[0]), uintptr(min(len(b), 128)))
	}
}

func fetchSpan(p unsafe.Pointer, size uintptr) {
	fetch(p, unsafe.Add(p, size/2), unsafe.Add(p, size-1))
}

// Fetch asks for the buckets that a lookup of hash will nearly always stay within.
func (x *Index) Fetch(hash uint64) {
	if s := x.shard(hash); len(s.buckets) > 0 {
		home := unsafe.Pointer(s.bucket(uint32(hash), 0))
		fetch(home, home, unsafe.Pointer(s.bucket(uint32(hash), 1)))
	}
}

// Guess returns the Ref that finding hash will probably give, or 0.
func (x *Index) Guess(hash uint64) Ref { return x.Find(hash, func(Ref) bool { return true }) }

// A Pipeline holds the lookups in one LRU that are on their way. The zero value is ready.
type Pipeline struct {
	hash uint64 // its bucket has been asked for
	ref  Ref    // its link has
}

// Prefetch takes each lookup in p a step further, and adds the key with this Hash,
// unless that is 0. Call it once for each operation, Lead operations ahead.
func (l *LRU[T]) Prefetch(p *Pipeline, hash uint64) {
	if p.ref != 0 && int(p.ref) < len(l.links) {
		n := &l.links[p.ref]
		Fetch(l.cells.at(n.cell))
		older := unsafe.Pointer(&l.links[n.older])
		fetch(older, older, unsafe.Pointer(&l.links[n.newer]))
		if free := l.cells.free; len(l.views.open) > 0 && len(free) > Lead {
			Fetch(l.cells.at(free[len(free)-Lead])) // about where it will move to
		}
	}
	if p.ref = 0; p.hash != 0 {
		if p.ref = l.index.Guess(p.hash); p.ref != 0 {
			Fetch(&l.links[p.ref])
		}
	}
	if p.hash = hash; hash != 0 {
		l.index.Fetch(hash)
	}
}

// PrefetchRemovals is for elements that are removed in their order, from next on.
// Call it once for each. It returns the Hash of the one that is Lead places later, or 0.
func (l *LRU[T]) PrefetchRemovals(next Ref) uint64 {
	if next == 0 {
		return 0
	}
	for range Lead {
		next = l.links[next].newer // 0 leads to 0
	}
	if next == 0 {
		return 0
	}
	hash, later := Hash(&l.cells.at(l.links[next].cell).key), &l.links[l.links[next].newer]
	l.index.Fetch(hash)
	Fetch(l.cells.at(later.cell))
	Fetch(&l.links[later.newer])
	return hash
}

// A Prefetcher is for loops that load many values just so that the misses overlap.
type Prefetcher struct{ sum uint64 }

// Keep takes a value that was loaded, so that the compiler keeps the load.
func (p *Prefetcher) Keep(v uint64) { p.sum += v }

// Bytes loads every cache line of b.
func (p *Prefetcher) Bytes(b []byte) {
	var sum byte
	for i := 0; i < len(b); i += 64 {
		sum += b[i]
	}
	p.Keep(uint64(sum))
}
