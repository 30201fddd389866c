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

// LRU maps keys to T and keeps them in order of last use. Every operation
// takes constant time. The zero LRU is empty.
type LRU[T any] struct {
	nodes          Pool[node[T]]
	index          Index
	oldest, newest Ref
	count          int
}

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

// Oldest returns the least recently used element, or 0.
func (l *LRU[T]) Oldest() Ref { return l.oldest }

// Newer returns the element used next after r, or 0.
func (l *LRU[T]) Newer(r Ref) Ref { return l.nodes.At(r).newer }

// Key returns r's key.
func (l *LRU[T]) Key(r Ref) Key { return l.nodes.At(r).key }

// At returns r for reading. The pointer is valid until the next change.
func (l *LRU[T]) At(r Ref) *T { return &l.nodes.At(r).value }

// Add inserts k, which must be absent, as the newest element, with a zero value.
func (l *LRU[T]) Add(k *Key) (Ref, *T) {
	r := l.nodes.Alloc()
	n := l.nodes.Edit(r)
	*n = node[T]{key: *k}
	l.link(r, n)
	l.index.Add(Hash(k), r)
	l.count++
	return r, &n.value
}

// Use makes r the newest element and returns it for writing.
func (l *LRU[T]) Use(r Ref) *T {
	n := l.nodes.Edit(r)
	if r != l.newest {
		l.unlink(n.older, n.newer)
		l.link(r, n)
	}
	return &n.value
}

// Remove deletes r.
func (l *LRU[T]) Remove(r Ref) {
	n := l.nodes.At(r)
	l.index.Remove(Hash(&n.key), r)
	l.unlink(n.older, n.newer)
	l.nodes.Free(r)
	l.count--
}

func (l *LRU[T]) link(r Ref, n *node[T]) {
	n.older, n.newer = l.newest, 0
	if l.newest == 0 {
		l.oldest = r
	} else {
		l.nodes.Edit(l.newest).newer = r
	}
	l.newest = r
}

func (l *LRU[T]) unlink(older, newer Ref) {
	if older == 0 {
		l.oldest = newer
	} else {
		l.nodes.Edit(older).newer = newer
	}
	if newer == 0 {
		l.newest = older
	} else {
		l.nodes.Edit(newer).older = older
	}
}

// Bytes returns the memory held.
func (l *LRU[T]) Bytes() int64 { return l.nodes.Bytes() + l.index.Bytes() }

// Freeze returns a view of the present contents.
func (l *LRU[T]) Freeze() LRUView[T] {
	return LRUView[T]{nodes: l.nodes.Freeze(), oldest: l.oldest, count: l.count}
}

// LRUView is an unchanging image of an LRU. Any one goroutine may use it.
type LRUView[T any] struct {
	nodes  View[node[T]]
	oldest Ref
	count  int
}

// Len returns the number of elements.
func (v *LRUView[T]) Len() int { return v.count }

// All yields the elements, least recently used first.
func (v *LRUView[T]) All() iter.Seq2[*Key, *T] {
	return func(yield func(*Key, *T) bool) {
		for r := v.oldest; r != 0; {
			n := v.nodes.At(r)
			if !yield(&n.key, &n.value) {
				return
			}
			r = n.newer
		}
	}
}

// Release ends the view.
func (v *LRUView[T]) Release() { v.nodes.Release() }
