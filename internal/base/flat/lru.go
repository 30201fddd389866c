package flat

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// Key identifies an element of an LRU.
type Key = [16]byte

// Mix combines two words into a well-spread third. It is not cryptographic.
func Mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a^0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9)
	hi, lo = bits.Mul64(hi^lo^b, 0x94d049bb133111eb)
	return hi ^ lo
}

// Hash returns a well-spread word for k.
func Hash(k *Key) uint64 {
	return Mix(binary.LittleEndian.Uint64(k[:8]), binary.LittleEndian.Uint64(k[8:]))
}

// LRU maps keys to T and keeps them in order of last use. Elements that have
// been set aside are found like the others, but have an order of their own.
// Every operation takes constant time. The zero LRU is empty.
type LRU[T any] struct {
	nodes       Pool[node[T]]
	index       Index
	main, aside order
	count       int
}

type order struct{ oldest, newest Ref }

// The key and the links lie at a node's two ends, so that loading both loads all
// of a node of two cache lines.
type node[T any] struct {
	key          Key
	value        T
	older, newer Ref
}

// Len returns the number of elements.
func (l *LRU[T]) Len() int { return l.count }

// Find returns the element with key k, or 0.
func (l *LRU[T]) Find(k *Key) Ref {
	return l.index.Find(Hash(k), func(r Ref) bool { return l.nodes.At(r).key == *k })
}

// Oldest returns the least recently used element that is not set aside, or 0.
func (l *LRU[T]) Oldest() Ref { return l.main.oldest }

// OldestAside returns the element that was set aside longest ago, or 0.
func (l *LRU[T]) OldestAside() Ref { return l.aside.oldest }

// Newer returns the element used next after r, or 0.
func (l *LRU[T]) Newer(r Ref) Ref { return l.nodes.At(r).newer }

// Key returns r's key.
func (l *LRU[T]) Key(r Ref) Key { return l.nodes.At(r).key }

// At returns r for reading. The pointer is valid until the next change.
func (l *LRU[T]) At(r Ref) *T { return &l.nodes.At(r).value }

// Edit returns r for writing, and leaves it in its place.
func (l *LRU[T]) Edit(r Ref) *T { return &l.nodes.Edit(r).value }

// Add inserts k, which must be absent, as the newest element, with a zero value.
func (l *LRU[T]) Add(k *Key) (Ref, *T) { return l.add(&l.main, k) }

// AddAside is Add and then SetAside.
func (l *LRU[T]) AddAside(k *Key) (Ref, *T) { return l.add(&l.aside, k) }

func (l *LRU[T]) add(to *order, k *Key) (Ref, *T) {
	r := l.nodes.Alloc()
	n := l.nodes.Edit(r)
	*n = node[T]{key: *k}
	l.link(to, r, n)
	l.index.Add(Hash(k), r)
	l.count++
	return r, &n.value
}

// Use makes r the newest element that is not set aside, and returns it for writing.
func (l *LRU[T]) Use(r Ref) *T { return l.move(&l.main, r) }

// SetAside makes r the newest of the elements set aside, and returns it for writing.
func (l *LRU[T]) SetAside(r Ref) *T { return l.move(&l.aside, r) }

func (l *LRU[T]) move(to *order, r Ref) *T {
	n := l.nodes.Edit(r)
	if r != to.newest {
		l.unlink(r, n.older, n.newer)
		l.link(to, r, n)
	}
	return &n.value
}

// Remove deletes r.
func (l *LRU[T]) Remove(r Ref) {
	n := l.nodes.At(r)
	l.index.Remove(Hash(&n.key), r)
	l.unlink(r, n.older, n.newer)
	l.nodes.Free(r)
	l.count--
}

func (l *LRU[T]) link(to *order, r Ref, n *node[T]) {
	n.older, n.newer = to.newest, 0
	if to.newest == 0 {
		to.oldest = r
	} else {
		l.nodes.Edit(to.newest).newer = r
	}
	to.newest = r
}

func (l *LRU[T]) unlink(r, older, newer Ref) {
	switch {
	case older != 0:
		l.nodes.Edit(older).newer = newer
	case r == l.main.oldest:
		l.main.oldest = newer
	default:
		l.aside.oldest = newer
	}
	switch {
	case newer != 0:
		l.nodes.Edit(newer).older = older
	case r == l.main.newest:
		l.main.newest = older
	default:
		l.aside.newest = older
	}
}

// Bytes returns the memory held.
func (l *LRU[T]) Bytes() int64 { return l.nodes.Bytes() + l.index.Bytes() }

// Freeze returns a view of the present contents.
func (l *LRU[T]) Freeze() LRUView[T] {
	return LRUView[T]{nodes: l.nodes.Freeze(), oldest: [2]Ref{l.main.oldest, l.aside.oldest}, count: l.count}
}

// LRUView is an unchanging image of an LRU. Any one goroutine may use it.
type LRUView[T any] struct {
	nodes  View[node[T]]
	oldest [2]Ref
	count  int
}

// Len returns the number of elements.
func (v *LRUView[T]) Len() int { return v.count }

// All yields the elements, least recently used first, and those set aside last.
func (v *LRUView[T]) All() iter.Seq2[*Key, *T] {
	return func(yield func(*Key, *T) bool) {
		for _, r := range v.oldest {
			for r != 0 {
				n := v.nodes.At(r)
				if !yield(&n.key, &n.value) {
					return
				}
				r = n.newer
			}
		}
	}
}

// Release ends the view.
func (v *LRUView[T]) Release() { v.nodes.Release() }
