package flat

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

// Prefetch loads the cells for hashes, and returns the Refs that finding them
// will probably give. The result is valid until p is next used.
func (x *Index) Prefetch(p *Prefetcher, hashes []uint64) []Ref {
	var sum Ref
	for _, hash := range hashes {
		if cells := x.shard(hash).cells; len(cells) > 0 {
			// A probe often runs on into the next cache line.
			i, mask := uint32(hash), uint32(len(cells)-1)
			sum += cells[i&mask].ref + cells[(i+7)&mask].ref
		}
	}
	p.Keep(uint64(sum))
	p.refs = p.refs[:0]
	for _, hash := range hashes {
		if r := x.Find(hash, func(Ref) bool { return true }); r != 0 {
			p.refs = append(p.refs, r)
		}
	}
	return p.refs
}

// Prefetch loads the elements whose keys have these Hashes. If they are going
// to be used or removed, it loads their neighbours too.
func (l *LRU[T]) Prefetch(p *Prefetcher, hashes []uint64, moving bool) {
	refs := l.index.Prefetch(p, hashes)
	var sum Ref
	for _, r := range refs {
		n := l.nodes.At(r)
		sum += Ref(n.key[0]) + n.newer
	}
	if moving {
		for _, r := range refs {
			n := l.nodes.At(r)
			sum += l.nodes.At(n.older).newer + l.nodes.At(n.newer).older
		}
	}
	p.Keep(uint64(sum))
}

// AppendFrom appends the Hashes of the keys of up to n elements: r, and those used after it.
func (l *LRU[T]) AppendFrom(hashes []uint64, r Ref, n int) []uint64 {
	for ; r != 0 && n > 0; n-- {
		node := l.nodes.At(r)
		hashes, r = append(hashes, Hash(&node.key)), node.newer
	}
	return hashes
}
