package flat

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// frozen is what a Pool shares with one view. The view reads the pool's own pages. Before the
// pool first changes an element, it gives the view a copy of that element alone.
type frozen[T any] struct {
	pages  pages[T]
	last   Ref
	guards []guard  // by page
	copies pages[T] // has room for a copy of every element, from 1 on
	copied Ref

	passed   atomic.Uint32 // the view will read no element below this one
	released atomic.Bool
}

// A guard is held by the view while it reads elements of a page, and by the pool while it notes a copy of one.
// So the pool can wait only for the page that is being read.
type guard struct {
	sync.Mutex
	copyOf *[pageLen]Ref // in frozen.copies, or 0
}

// Freeze returns a view of the present contents. It allocates 24 bytes for each 1,024 elements.
func (p *Pool[T]) Freeze() View[T] {
	f := &frozen[T]{pages: p.pages, last: p.used, guards: make([]guard, len(p.pages)), copies: make(pages[T], len(p.pages))}
	p.dropReleased()
	p.views = append(p.views, f)
	return View[T]{f}
}

func (p *Pool[T]) dropReleased() {
	p.views = slices.DeleteFunc(p.views, func(f *frozen[T]) bool { return f.released.Load() })
}

// save gives a copy of r to each view that may yet read it, and has none.
func (p *Pool[T]) save(r Ref) {
	anyReleased := false
	for _, f := range p.views {
		if f.released.Load() {
			anyReleased = true
		} else if r <= f.last && r >= Ref(f.passed.Load()) {
			f.save(r)
		}
	}
	if anyReleased {
		p.dropReleased()
	}
}

func (f *frozen[T]) save(r Ref) {
	g := &f.guards[r/pageLen]
	copyOf := g.copyOf // only this goroutine changes it
	if copyOf == nil {
		copyOf = new([pageLen]Ref)
	} else if copyOf[r%pageLen] != 0 {
		return
	}
	f.copied++
	if page := &f.copies[f.copied/pageLen]; *page == nil {
		*page = newPage[T]()
	}
	*f.copies.at(f.copied) = *f.pages.at(r)
	g.Lock()
	g.copyOf, copyOf[r%pageLen] = copyOf, f.copied
	g.Unlock()
}

// View is an unchanging image of a Pool. Any one goroutine may use it.
type View[T any] struct{ frozen *frozen[T] }

// Last returns the highest Ref that the pool had given out.
func (v *View[T]) Last() Ref { return v.frozen.last }

// At returns a copy of r.
func (v *View[T]) At(r Ref) *T {
	element := new(T)
	v.Read(r, element)
	return element
}

// Read copies r.
func (v *View[T]) Read(r Ref, into *T) {
	f := v.frozen
	g := &f.guards[r/pageLen]
	g.Lock()
	if g.copyOf != nil && g.copyOf[r%pageLen] != 0 {
		*into = *f.copies.at(g.copyOf[r%pageLen])
	} else {
		*into = *f.pages.at(r)
	}
	g.Unlock()
}

// Drain yields every element in order of Ref, free ones too. Each is valid until the next. The
// pool keeps no copies of those that it has passed, so they must not be read again.
func (v *View[T]) Drain() iter.Seq2[Ref, *T] {
	return func(yield func(Ref, *T) bool) {
		const together = pageLen / 8
		f := v.frozen
		buffer := make([]T, min(together, f.last))
		for first := Ref(1); first <= f.last; {
			batch := buffer[:min(together-first%together, f.last-first+1)]
			f.readRun(first, batch)
			f.passed.Store(uint32(first) + uint32(len(batch)))
			for i := range batch {
				if !yield(first, &batch[i]) {
					return
				}
				first++
			}
		}
	}
}

// readRun copies consecutive elements of one page.
func (f *frozen[T]) readRun(first Ref, into []T) {
	g := &f.guards[first/pageLen]
	g.Lock()
	defer g.Unlock()
	live := unsafe.Slice(f.pages.at(first), len(into))
	if g.copyOf == nil {
		copy(into, live)
		return
	}
	for i, saved := range g.copyOf[first%pageLen:][:len(into)] {
		if saved != 0 {
			into[i] = *f.copies.at(saved)
		} else {
			into[i] = live[i]
		}
	}
}

// Release ends the view, so that the pool stops making copies for it. Repeats do nothing.
func (v *View[T]) Release() {
	if v.frozen != nil {
		v.frozen.released.Store(true)
	}
	v.frozen = nil
}
