// Package prefixes finds, among many prefixes, those that a topic begins with.
package prefixes

import (
	"iter"
	"unsafe"

	"github.com/armon/go-radix"
)

// A Map holds a value for each of its prefixes. The zero Map is empty. Any
// number of goroutines may read one that none changes.
type Map[V any] struct{ tree *radix.Tree }

// A Set is a Map without values.
type Set = Map[struct{}]

// Len returns the number of prefixes.
func (m *Map[V]) Len() int {
	if m.tree == nil {
		return 0
	}
	return m.tree.Len()
}

// Put sets a prefix's value.
func (m *Map[V]) Put(prefix string, value V) {
	if m.tree == nil {
		m.tree = radix.New()
	}
	m.tree.Insert(prefix, value)
}

// Get returns the value of exactly this prefix, or the zero value.
func (m *Map[V]) Get(prefix []byte) (value V) {
	if m.tree != nil {
		found, _ := m.tree.Get(view(prefix))
		value, _ = found.(V)
	}
	return value
}

// Delete removes a prefix, if it is there.
func (m *Map[V]) Delete(prefix string) {
	if m.tree != nil {
		m.tree.Delete(prefix)
	}
}

// Matches reports whether topic begins with any of the prefixes.
func (m *Map[V]) Matches(topic []byte) (found bool) {
	if m.tree != nil {
		m.tree.WalkPath(view(topic), func(string, any) bool { found = true; return true })
	}
	return found
}

// HasLonger reports whether any of the prefixes begins with start, and goes on.
func (m *Map[V]) HasLonger(start []byte) (found bool) {
	if m.tree != nil {
		m.tree.WalkPrefix(view(start), func(prefix string, _ any) bool { found = len(prefix) > len(start); return found })
	}
	return found
}

// Each calls f with the value of every prefix that topic begins with, shortest first.
func (m *Map[V]) Each(topic []byte, f func(V)) {
	if m.tree != nil {
		m.tree.WalkPath(view(topic), func(_ string, value any) bool { f(value.(V)); return false })
	}
}

// All gives the prefixes in order. The map must not change meanwhile.
func (m *Map[V]) All() iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		if m.tree != nil {
			m.tree.Walk(func(prefix string, value any) bool { return !yield(prefix, value.(V)) })
		}
	}
}

// view spares a copy for a lookup, which keeps nothing.
func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
