package flat

import "iter"

// Freeze returns a view of the present contents. Like Pool.Freeze, it copies no element.
func (l *LRU[T]) Freeze() LRUView[T] {
	return LRUView[T]{links: l.links.Freeze(), elements: l.elements.Freeze(), oldest: [2]Ref{l.main.oldest, l.aside.oldest}, count: l.count}
}

// LRUView is an unchanging image of an LRU. Any one goroutine may use it.
type LRUView[T any] struct {
	links    View[link]
	newer    []Ref // by Ref; it takes the place of links when the view is first read
	elements View[element[T]]
	oldest   [2]Ref
	count    int
}

// Len returns the number of elements.
func (v *LRUView[T]) Len() int { return v.count }

// All yields the elements, least recently used first, and those set aside last. Each is valid until the next.
func (v *LRUView[T]) All() iter.Seq2[*Key, *T] {
	return func(yield func(*Key, *T) bool) {
		v.copyOrder()
		var buffer [64]Ref
		var e element[T]
		for _, r := range v.oldest {
			for r != 0 {
				// Each step waits for the last, and meanwhile its element is loaded.
				next := buffer[:0]
				for ; r != 0 && len(next) < len(buffer); r = v.newer[r] {
					Fetch(v.elements.frozen.pages.at(r))
					next = append(next, r)
				}
				for _, r := range next {
					if v.elements.Read(r, &e); !yield(&e.key, &e.value) {
						return
					}
				}
			}
		}
	}
}

// copyOrder frees the LRU from saving links, of which each use of an element changes four.
func (v *LRUView[T]) copyOrder() {
	if v.newer == nil {
		v.newer = make([]Ref, v.links.Last()+1)
		for r, n := range v.links.Drain() {
			v.newer[r] = n.newer
		}
		v.links.Release()
	}
}

// Release ends the view. Repeats do nothing.
func (v *LRUView[T]) Release() {
	v.links.Release()
	v.elements.Release()
	*v = LRUView[T]{}
}
