package flat

import "unsafe"

// A lookup in a large container is a chain of cache misses, and the processor
// waits for each in turn. The functions here ask for the memory of many lookups
// before it is needed, one link of their chains at a time. They change nothing.
//
// Call them in short loops. A prefetch does not wait for its memory, but it does
// wait for its address to be translated, and only neighbours overlap in that.

// Fetch asks for a value of up to 192 bytes, which may lie in four cache lines.
func Fetch[T any](v *T) {
	p, size := unsafe.Pointer(v), unsafe.Sizeof(*v)
	switch {
	case size <= 64 && size&(size-1) == 0: // in an array, such a value lies in one line
		fetchLine(p)
	case size <= 128:
		fetchSpan(p, size)
	default:
		fetchLine(p)
		fetchSpan(unsafe.Add(p, 64), size-64)
	}
}

// FetchToEdit is Fetch for a value that will be changed.
func FetchToEdit[T any](v *T) {
	p, size := unsafe.Pointer(v), unsafe.Sizeof(*v)
	if size > 128 {
		claim(p, p, p)
		p, size = unsafe.Add(p, 64), size-64
	}
	claim(p, unsafe.Add(p, size/2), unsafe.Add(p, size-1))
}

// FetchSaved asks for what changing these elements will read while a view is open. It ignores a Ref of 0.
func (p *Pool[T]) FetchSaved(refs []Ref) {
	for _, f := range p.views {
		// Taking a guard waits for every earlier store. So each line that a copy changes is asked for, its own too.
		first, next := max(1, Ref(f.passed.Load())), f.copied+1
		for _, r := range refs {
			if r < first || r > f.last {
				continue
			}
			FetchToEdit(&f.guards[r/pageLen])
			if page := int(next / pageLen); page < len(f.copies) && f.copies[page] != nil {
				FetchToEdit(f.copies.at(next))
			}
			next++
		}
		for _, r := range refs {
			if r >= first && r <= f.last && f.guards[r/pageLen].groups != nil {
				FetchToEdit((*group)(unsafe.Add(unsafe.Pointer(f.guards[r/pageLen].groups), uintptr(r%pageLen/groupLen)*unsafe.Sizeof(group{}))))
			}
		}
	}
}

// FetchBytes asks for the first 128 bytes of b.
func FetchBytes(b []byte) {
	if len(b) > 0 {
		fetchSpan(unsafe.Pointer(&b[0]), uintptr(min(len(b), 128)))
	}
}

func fetchSpan(p unsafe.Pointer, size uintptr) {
	fetch(p, unsafe.Add(p, size/2), unsafe.Add(p, size-1))
}

// Fetch asks for the buckets in which lookups of these hashes begin.
func (x *Index) Fetch(hashes []uint64) {
	for _, hash := range hashes {
		x.fetch(hash)
	}
}

func (x *Index) fetch(hash uint64) {
	if s := x.shard(hash); len(s.buckets) > 0 {
		fetchLine(unsafe.Pointer(s.bucket(uint32(hash), 0)))
	}
}

// Guess returns the Ref that finding hash will probably give, or 0.
func (x *Index) Guess(hash uint64) Ref { return x.Find(hash, nil) }

// Lookups are some keys that will be looked for in one LRU.
type Lookups struct {
	hashes []uint64
	refs   []Ref
}

// Add adds a key.
func (of *Lookups) Add(k *Key) { of.hashes = append(of.hashes, Hash(k)) }

// Len returns how many keys it has.
func (of *Lookups) Len() int { return len(of.hashes) + len(of.refs) }

// AddLikely adds a key that will be looked for with FindLikely.
func (of *Lookups) AddLikely(k *Key, likely Ref) {
	if likely == 0 {
		of.Add(k)
	} else {
		of.refs = append(of.refs, likely)
	}
}

// Prefetch asks for what finding, changing and moving these keys will touch, and forgets them.
// It returns the elements that they probably are, in a list that is valid until of is next used.
func (l *LRU[T]) Prefetch(of *Lookups) []Ref { return l.prefetch(of, true) }

// PrefetchInPlace is Prefetch for keys whose elements will seldom move.
func (l *LRU[T]) PrefetchInPlace(of *Lookups) []Ref { return l.prefetch(of, false) }

func (l *LRU[T]) prefetch(of *Lookups, willMove bool) []Ref {
	l.index.Fetch(of.hashes)
	refs, links := l.existing(of.refs), l.links.pages
	for _, hash := range of.hashes {
		if r := l.index.Guess(hash); r != 0 {
			refs = append(refs, r)
		}
	}
	moving := refs[:0]
	if willMove {
		moving = refs
	}
	for _, r := range moving {
		fetchLine(unsafe.Pointer(links.at(r)))
	}
	for _, r := range refs {
		FetchToEdit(l.elements.At(r))
	}
	l.elements.FetchSaved(refs)
	for _, r := range moving {
		n := links.at(r)
		fetchLine(unsafe.Pointer(links.at(n.older)))
		fetchLine(unsafe.Pointer(links.at(n.newer)))
	}
	of.hashes, of.refs = of.hashes[:0], refs[:0]
	return refs
}

// existing drops the Refs that l has never given out.
func (l *LRU[T]) existing(refs []Ref) []Ref {
	kept := refs[:0]
	for _, r := range refs {
		if r <= l.elements.used {
			kept = append(kept, r)
		}
	}
	return kept
}

// PrefetchRemovals asks for what removing n elements in their order will touch,
// from next on. It appends them to removed, which must be empty.
func (l *LRU[T]) PrefetchRemovals(removed []Ref, next Ref, n int) []Ref {
	for ; next != 0 && len(removed) < n; next = l.Newer(next) {
		Fetch(l.elements.At(next))
		removed = append(removed, next)
	}
	for _, r := range removed {
		l.index.fetch(Hash(l.KeyAt(r)))
	}
	return removed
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

// FetchAll asks for every cache line of b, and does not wait for them.
func FetchAll(b []byte) {
	const line = 64
	for ; len(b) > 2*line; b = b[min(3*line, len(b)):] {
		fetch(unsafe.Pointer(&b[0]), unsafe.Pointer(&b[line]), unsafe.Pointer(&b[2*line]))
	}
	FetchBytes(b)
}

// FetchSlice is FetchAll for any values.
func FetchSlice[T any](s []T) {
	if len(s) > 0 {
		FetchAll(unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(s[0])))
	}
}
