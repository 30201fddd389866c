package flat

import (
	"slices"
	"sync/atomic"
	"unsafe"
)

// Ref names an element of a container. The zero Ref names none.
type Ref uint32

// pageLen is the number of elements copied by the first write to a page that a
// view shares. Small pages keep that write short.
const pageLen = 32

// Pool is a growable set of T in copy-on-write pages. The zero Pool is empty.
type Pool[T any] struct {
	pages  []*[pageLen]T
	shared []bool // by page: a view may be reading it
	used   Ref    // the highest Ref ever handed out
	free   []Ref

	readers *atomic.Int32 // views not yet released
	retired []*[pageLen]T // replaced by copies; views may still read them
	spare   []*[pageLen]T // retired pages that no view can reach
}

// nth returns element i of the array that begins at first. Indexing the array
// would check it for nil by loading its first byte, which is another cache miss.
func nth[T any](first *T, i Ref) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(first), uintptr(i)*unsafe.Sizeof(*first)))
}

func inPage[T any](pages []*[pageLen]T, r Ref) *T {
	return nth((*T)(unsafe.Pointer(pages[r/pageLen])), r%pageLen)
}

// Alloc returns an unused element, whose contents are arbitrary.
func (p *Pool[T]) Alloc() Ref {
	if n := len(p.free); n > 0 {
		r := p.free[n-1]
		p.free = p.free[:n-1]
		return r
	}
	p.used++
	if int(p.used/pageLen) == len(p.pages) {
		p.pages, p.shared = append(p.pages, new([pageLen]T)), append(p.shared, false)
	}
	return p.used
}

// Free returns r to the pool.
func (p *Pool[T]) Free(r Ref) { p.free = append(p.free, r) }

// At returns r for reading. The pointer is valid until the next Edit.
func (p *Pool[T]) At(r Ref) *T { return inPage(p.pages, r) }

// Edit returns r for writing. The pointer is valid until the next Freeze.
func (p *Pool[T]) Edit(r Ref) *T {
	if p.shared[r/pageLen] {
		p.unshare(r / pageLen)
	}
	return inPage(p.pages, r)
}

func (p *Pool[T]) unshare(page Ref) {
	p.shared[page] = false
	if p.readers.Load() == 0 {
		return
	}
	old, own := p.pages[page], p.newPage()
	*own = *old
	p.pages[page] = own
	p.retired = append(p.retired, old)
}

func (p *Pool[T]) newPage() *[pageLen]T {
	n := len(p.spare)
	if n == 0 {
		return new([pageLen]T)
	}
	page := p.spare[n-1]
	p.spare = p.spare[:n-1]
	return page
}

// Bytes returns the memory held, including pages kept for copying on write.
func (p *Pool[T]) Bytes() int64 {
	pages := len(p.pages) + len(p.retired) + len(p.spare)
	return int64(pages)*int64(unsafe.Sizeof(*p.pages[0])+8) + int64(cap(p.free))*4
}

// Freeze returns a view of the present contents. It copies one pointer a page.
func (p *Pool[T]) Freeze() View[T] {
	if p.readers == nil {
		p.readers = new(atomic.Int32)
	}
	if p.readers.Add(1) == 1 {
		p.spare = append(p.spare, p.retired...)
	}
	clear(p.retired)
	p.retired = p.retired[:0]
	for i := range p.shared {
		p.shared[i] = true
	}
	return View[T]{pages: slices.Clone(p.pages), readers: p.readers}
}

// View is an unchanging image of a Pool. Any one goroutine may use it.
type View[T any] struct {
	pages   []*[pageLen]T
	readers *atomic.Int32
}

// At returns r for reading.
func (v *View[T]) At(r Ref) *T { return inPage(v.pages, r) }

// Release ends the view, so that the pool stops copying pages for it and can
// reuse the ones it did copy. Repeats do nothing.
func (v *View[T]) Release() {
	if v.readers != nil {
		v.readers.Add(-1)
	}
	*v = View[T]{}
}
