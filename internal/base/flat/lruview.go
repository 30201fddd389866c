package flat

import (
	"iter"
	"slices"
	"sync/atomic"
)

// views knows which of an LRU's cells another goroutine may be reading. Each
// Freeze begins an epoch, and a view has only cells of earlier ones.
type views struct {
	epoch uint32
	open  []*frozen // oldest first; any may have been released
	spare *frozen   // for its buffers
}

// frozen is what an LRU shares with one view.
type frozen struct {
	steps    []step // by Ref
	released atomic.Bool
	// retired are the cells given up while this view was the newest. Only it and
	// older ones can read them. The list belongs to the LRU.
	retired []Ref
}

type step struct{ newer, cell Ref }

// reading reports whether any view is open. It adds to free the cells that none can reach.
func (v *views) reading(free *[]Ref) bool {
	for len(v.open) > 0 && v.open[0].released.Load() {
		v.spare, v.open = v.open[0], v.open[1:]
		*free = append(*free, v.spare.retired...)
	}
	return len(v.open) > 0
}

func (v *views) retire(cell Ref) {
	newest := v.open[len(v.open)-1]
	newest.retired = append(newest.retired, cell)
}

func (v *views) bytes() (n int64) {
	for _, f := range append(slices.Clone(v.open), v.spare) {
		if f != nil {
			n += int64(cap(f.steps))*8 + int64(cap(f.retired))*4
		}
	}
	return n
}

// Freeze returns a view of the present contents. It copies eight bytes an
// element. Until the view is released, no cell that the LRU gives up is used again.
func (l *LRU[T]) Freeze() LRUView[T] {
	v, f := &l.views, new(frozen)
	v.reading(&l.cells.free)
	if v.spare != nil {
		f.steps, f.retired, v.spare = v.spare.steps[:0], v.spare.retired[:0], nil
	}
	steps := slices.Grow(f.steps, cap(l.links))[:len(l.links)]
	for i, n := range l.links {
		steps[i] = step{n.newer, n.cell}
	}
	f.steps, v.open, v.epoch = steps, append(v.open, f), v.epoch+1
	return LRUView[T]{frozen: f, cells: cells[T]{pages: l.cells.pages}, oldest: [2]Ref{l.main.oldest, l.aside.oldest}, count: l.count}
}

// LRUView is an unchanging image of an LRU. Any one goroutine may use it.
type LRUView[T any] struct {
	frozen *frozen
	cells  cells[T]
	oldest [2]Ref
	count  int
}

// Len returns the number of elements.
func (v *LRUView[T]) Len() int { return v.count }

// All yields the elements, least recently used first, and those set aside last.
func (v *LRUView[T]) All() iter.Seq2[*Key, *T] {
	return func(yield func(*Key, *T) bool) {
		var buffer [64]*element[T]
		for _, r := range v.oldest {
			for r != 0 {
				// Each step waits for the last, and meanwhile its cell is loaded.
				next := buffer[:0]
				for ; r != 0 && len(next) < len(buffer); r = v.frozen.steps[r].newer {
					c := v.cells.at(v.frozen.steps[r].cell)
					Fetch(c)
					next = append(next, c)
				}
				for _, c := range next {
					if !yield(&c.key, &c.value) {
						return
					}
				}
			}
		}
	}
}

// Release ends the view. Repeats do nothing.
func (v *LRUView[T]) Release() {
	if v.frozen != nil {
		v.frozen.released.Store(true)
	}
	*v = LRUView[T]{}
}
