package flat

import "unsafe"

// A lookup in a large container is a chain of cache misses, and the processor
// waits for each in turn. The functions here make the same loads for many keys
// in loops without branches, one link of the chain at a time, so that the
// misses overlap. They change nothing.

// A Prefetcher holds the scratch space for that. The zero value is ready.
type Prefetcher struct {
	refs []Ref
	sum  uint64
}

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

// Prefetch loads the buckets for hashes, and returns the Refs that finding them
// will probably give. The result is valid until p is next used.
func (x *Index) Prefetch(p *Prefetcher, hashes []uint64) []Ref {
	x.load(p, hashes)
	refs := p.refs[:0]
	for _, hash := range hashes {
		if r := x.Find(hash, func(Ref) bool { return true }); r != 0 {
			refs = append(refs, r)
		}
	}
	p.refs = refs
	return refs
}

func (x *Index) load(p *Prefetcher, hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		if s := x.shard(hash); len(s.buckets) > 0 {
			sum += s.bucket(uint32(hash), 0).tags
		}
	}
	for _, hash := range hashes {
		if s := x.shard(hash); len(s.buckets) > 0 {
			past := (s.bucket(uint32(hash), 0).tags/onePast + 255) >> 8 // 1 if the search may go on
			sum += s.bucket(uint32(hash), int(past)).tags
		}
	}
	p.Keep(sum)
}

// Prefetch loads the elements whose keys have these Hashes. If they are going
// to be used or removed, it loads their neighbours' links too.
func (l *LRU[T]) Prefetch(p *Prefetcher, hashes []uint64, moving bool) {
	refs := l.index.Prefetch(p, hashes)
	var sum Ref
	for _, r := range refs {
		sum += l.links[r].cell
	}
	l.load(p, refs)
	if moving {
		for _, r := range refs {
			n := &l.links[r]
			sum += l.links[n.older].newer + l.links[n.newer].older
		}
		if free := l.cells.free; len(l.views.open) > 0 {
			for _, i := range free[max(0, len(free)-len(refs)):] { // where they will move to
				sum += Ref(touch(l.cells.at(i)))
			}
		}
	}
	p.Keep(uint64(sum))
}

func (l *LRU[T]) load(p *Prefetcher, refs []Ref) {
	var sum byte
	for _, r := range refs {
		sum += touch(l.cells.at(l.links[r].cell))
	}
	p.Keep(uint64(sum))
}

// touch loads every cache line of a value of up to three.
func touch[T any](v *T) byte {
	b := unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v))
	return b[0] + b[len(b)/2] + b[len(b)-1]
}

// PrefetchFrom loads up to n elements, r and those used after it, as for their
// removal. It appends the Hashes of their keys.
func (l *LRU[T]) PrefetchFrom(p *Prefetcher, hashes []uint64, r Ref, n int) []uint64 {
	for p.refs = p.refs[:0]; r != 0 && len(p.refs) < n; r = l.links[r].newer {
		p.refs = append(p.refs, r)
	}
	l.load(p, p.refs)
	start := len(hashes)
	for _, r := range p.refs {
		hashes = append(hashes, Hash(&l.cells.at(l.links[r].cell).key))
	}
	l.index.load(p, hashes[start:])
	return hashes
}
