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
	guards []guard         // by page
	copies pages[saved[T]] // has room for a copy of every element, from 1 on

	// Each side changes its own cache line, so that neither takes the fields above from the other.
	_         [64]byte
	copied    Ref
	newCopies supply[saved[T]]
	newGroups supply[[pageLen / groupLen]group]
	_         [64]byte

	passed   atomic.Uint32 // the view will read no element below this one
	released atomic.Bool
}

// A guard is held by the view while it reads elements of a page, and by the pool while it notes a copy of one.
// So the pool can wait only for the page that is being read.
type guard struct {
	sync.Mutex
	groups *[pageLen / groupLen]group // nil until an element of the page is copied
}

// A group finds the copies of groupLen neighbouring elements. It is small because the first changes
// after a Freeze each touch a new page, and so allocate all its groups.
type group struct {
	has  uint16 // bit i: element i has a copy
	last Ref    // in frozen.copies
}

const groupLen = 16

func groupBit(r Ref) uint16 { return 1 << (r % groupLen) }

// groupOf needs the guard, unless the caller is the pool.
func (g *guard) groupOf(r Ref) group {
	if g.groups == nil {
		return group{}
	}
	return g.groups[r%pageLen/groupLen]
}

// A saved is the copy of an element. It never changes.
type saved[T any] struct {
	of, previous Ref // previous is the copy before it in its group
	value        T
}

// A view of largePool elements or more may need megabytes for its copies.
const largePool = 1 << 18

// Freeze returns a view of the present contents. It allocates 24 bytes for each 1,024 elements.
func (p *Pool[T]) Freeze() View[T] {
	f := &frozen[T]{pages: p.pages, last: p.used, guards: make([]guard, len(p.pages)), copies: make(pages[saved[T]], len(p.pages))}
	f.newCopies.ahead, f.newGroups.ahead = p.used >= largePool, p.used >= largePool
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
	was, groups := g.groupOf(r), g.groups // only this goroutine changes them
	if was.has&groupBit(r) != 0 {
		return
	}
	if groups == nil {
		groups = f.newGroups.take(1)
	}
	f.copied++
	if page := &f.copies[f.copied/pageLen]; *page == nil {
		*page = f.newCopies.take(pageLen)
	}
	c := f.copies.at(f.copied)
	c.of, c.previous, c.value = r, was.last, *f.pages.at(r)
	g.Lock()
	g.groups, groups[r%pageLen/groupLen] = groups, group{was.has | groupBit(r), f.copied}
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
	near := g.groupOf(r)
	if near.has&groupBit(r) == 0 {
		*into = *f.pages.at(r)
		g.Unlock()
		return
	}
	g.Unlock()
	c := f.copies.at(near.last)
	for c.of != r {
		c = f.copies.at(c.previous)
	}
	*into = c.value
}

// Drain yields every element in order of Ref, free ones too. Each is valid until the next. The
// pool keeps no copies of those that it has passed, so they must not be read again.
func (v *View[T]) Drain() iter.Seq2[Ref, *T] {
	return func(yield func(Ref, *T) bool) {
		f := v.frozen
		buffer := make([]T, min(runLen, f.last))
		for first := Ref(1); first <= f.last; {
			batch := buffer[:min(runLen-first%runLen, f.last-first+1)]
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

// runLen is how many consecutive elements a view copies at a time.
const runLen = pageLen / 8

// readRun copies consecutive elements of one page.
func (f *frozen[T]) readRun(first Ref, into []T) {
	g := &f.guards[first/pageLen]
	g.Lock()
	live := unsafe.Slice(f.pages.at(first), len(into))
	if g.groups == nil {
		copy(into, live)
		g.Unlock()
		return
	}
	groups := *g.groups
	for i := range Ref(len(into)) {
		if r := first + i; groups[r%pageLen/groupLen].has&groupBit(r) == 0 {
			into[i] = live[i]
		}
	}
	g.Unlock()
	for _, near := range groups[first%pageLen/groupLen : (first%pageLen+Ref(len(into))+groupLen-1)/groupLen] {
		for at := near.last; at != 0; at = f.copies.at(at).previous {
			if c := f.copies.at(at); c.of-first < Ref(len(into)) {
				into[c.of-first] = c.value
			}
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
