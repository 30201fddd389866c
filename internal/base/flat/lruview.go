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

// All yields the elements, least recently used first, and those set aside last. Each is a copy, and valid until the next.
func (v *LRUView[T]) All() iter.Seq2[*Key, *T] { return v.walk(false) }

// Drain is All for a view that is read only once. The LRU then keeps no copies of the elements that it has passed, as far as
// it passes them in the order of memory.
func (v *LRUView[T]) Drain() iter.Seq2[*Key, *T] { return v.walk(true) }

// wasRead marks an element in LRUView.newer that is unused, or that Drain has read.
const wasRead = ^Ref(0)

func (v *LRUView[T]) walk(once bool) iter.Seq2[*Key, *T] {
	return func(yield func(*Key, *T) bool) {
		v.copyOrder()
		var refs [runLen]Ref
		buffer, unread := make([]element[T], min(runLen, v.count)), Ref(1)
		for _, r := range v.oldest {
			for r != 0 {
				var next []Ref
				next, r = v.read(r, refs[:0], buffer)
				if once {
					for _, r := range next {
						v.newer[r] = wasRead
					}
					for int(unread) < len(v.newer) && v.newer[unread] == wasRead {
						unread++
					}
					v.elements.frozen.passed.Store(uint32(unread))
				}
				for i := range next {
					if !yield(&buffer[i].key, &buffer[i].value) {
						return
					}
				}
			}
		}
	}
}

// read copies some elements in their order, from r on. It appends their Refs to refs, and returns the one after them.
func (v *LRUView[T]) read(r Ref, refs []Ref, into []element[T]) (_ []Ref, next Ref) {
	f, last := v.elements.frozen, r
	for v.newer[last] == last+1 && (last+1)%runLen != 0 {
		last++
	}
	if last-r >= groupLen { // they are neighbours in memory
		f.readRun(r, into[:last-r+1])
		for ; r <= last; r++ {
			refs = append(refs, r)
		}
		return refs, v.newer[last]
	}
	// Each step waits for the last, and meanwhile its element is loaded.
	for ; r != 0 && len(refs) < runLen/2; r = v.newer[r] {
		Fetch(f.pages.at(r))
		refs = append(refs, r)
	}
	for i, r := range refs {
		v.elements.Read(r, &into[i])
	}
	return refs, r
}

// copyOrder frees the LRU from saving links, of which each use of an element changes four.
func (v *LRUView[T]) copyOrder() {
	if v.newer == nil {
		v.newer = make([]Ref, v.links.Last()+1)
		for r, n := range v.links.Drain() {
			if v.newer[r] = n.newer; n.older == r {
				v.newer[r] = wasRead
			}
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
