package flat

// LRU maps keys to T and keeps them in order of last use. Elements that have
// been set aside are found like the others, but have an order of their own.
// Only growth, now and then, takes more than constant time. The zero LRU is empty.
type LRU[T any] struct {
	order
	elements Pool[element[T]] // each has the Ref of its link
	index    Index

	// Latch, if it is set, is closed before any element is added or removed.
	Latch *Latch
}

type element[T any] struct {
	key   Key
	value T
}

// Find returns the element with key k, or 0.
func (l *LRU[T]) Find(k *Key) Ref {
	hash := Hash(k)
	if r := l.index.Guess(hash); r == 0 || *l.KeyAt(r) == *k {
		return r
	}
	return l.index.Find(hash, func(r Ref) bool { return *l.KeyAt(r) == *k })
}

// FindLikely is Find, but quicker if the element is likely. That may be any Ref.
func (l *LRU[T]) FindLikely(k *Key, likely Ref) Ref {
	if likely-1 < l.elements.used && (l.unused == 0 || l.inUse(likely)) && *l.KeyAt(likely) == *k {
		return likely
	}
	return l.Find(k)
}

// Key returns r's key.
func (l *LRU[T]) Key(r Ref) Key { return *l.KeyAt(r) }

// KeyAt returns r's key for reading.
func (l *LRU[T]) KeyAt(r Ref) *Key { return &l.elements.pages.at(r).key }

// At returns r for reading.
func (l *LRU[T]) At(r Ref) *T { return &l.elements.pages.at(r).value }

// Edit returns r for writing, and leaves it in its place. The pointer is valid until the next Freeze.
func (l *LRU[T]) Edit(r Ref) *T {
	if len(l.elements.views) > 0 {
		l.elements.save(r)
	}
	return l.At(r)
}

// Add inserts k, which must be absent, as the newest element, with a zero value.
func (l *LRU[T]) Add(k *Key) (Ref, *T) { return l.add(&l.main, k) }

// AddAside is Add and then SetAside.
func (l *LRU[T]) AddAside(k *Key) (Ref, *T) { return l.add(&l.aside, k) }

func (l *LRU[T]) add(to *ends, k *Key) (Ref, *T) {
	r, value := l.place(to, k)
	l.index.Add(Hash(k), r)
	return r, value
}

func (l *LRU[T]) place(to *ends, k *Key) (Ref, *T) {
	l.Latch.Close()
	r := l.insert(to)
	if r > l.elements.used {
		l.elements.Alloc()
	}
	e := l.elements.Edit(r)
	*e = element[T]{}
	e.key = *k
	return r, &e.value
}

// Load is a quicker Add, for filling a new LRU. Until Loaded has been called, no element can be found or removed.
func (l *LRU[T]) Load(k *Key) (Ref, *T) { return l.place(&l.main, k) }

// Loaded follows the last Load. It returns an element whose key was loaded twice, or 0.
func (l *LRU[T]) Loaded() (repeated Ref) {
	l.index.Build(l.count, l.elements.used,
		func(r Ref) (uint64, bool) { return Hash(l.KeyAt(r)), true },
		func(earlier, r Ref) bool {
			if *l.KeyAt(earlier) == *l.KeyAt(r) {
				repeated = r
			}
			return repeated == r
		})
	return repeated
}

// Use makes r the newest element that is not set aside, and returns it for writing.
func (l *LRU[T]) Use(r Ref) *T {
	l.move(&l.main, r)
	return l.Edit(r)
}

// SetAside makes r the newest of the elements set aside, and returns it for writing.
func (l *LRU[T]) SetAside(r Ref) *T {
	l.move(&l.aside, r)
	return l.Edit(r)
}

// Remove deletes r.
func (l *LRU[T]) Remove(r Ref) {
	l.Latch.Close()
	l.index.Remove(Hash(l.KeyAt(r)), r)
	l.remove(r)
}

// Bytes returns the memory held.
func (l *LRU[T]) Bytes() int64 { return l.elements.Bytes() + l.links.Bytes() + l.index.Bytes() }
