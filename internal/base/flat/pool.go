package flat

import "unsafe"

// Ref names an element of a container. The zero Ref names none.
type Ref uint32

// pageLen keeps the list of pages for ten million elements within a core's own cache.
const pageLen = 1024

// pages hold elements that never move. Each pointer is to the first of pageLen.
type pages[T any] []*T

// at adds the offset itself. Indexing an array would check its pointer for nil
// by loading its first byte, which is another cache miss.
func (p pages[T]) at(r Ref) *T {
	first := p[r/pageLen]
	return (*T)(unsafe.Add(unsafe.Pointer(first), uintptr(r%pageLen)*unsafe.Sizeof(*first)))
}

func newPage[T any]() *T { return &Make[T](pageLen)[0] }

// Pool is a growable set of T. The zero Pool is empty.
type Pool[T any] struct {
	pages pages[T]
	used  Ref // the highest Ref ever handed out
	free  []Ref
	views []*frozen[T] // any may have been released
}

// Alloc returns an unused element. It is zero if it has never been used, and then has the next Ref.
func (p *Pool[T]) Alloc() Ref {
	if n := len(p.free); n > 0 {
		r := p.free[n-1]
		p.free = p.free[:n-1]
		return r
	}
	p.used++
	if int(p.used/pageLen) == len(p.pages) {
		p.pages = append(p.pages, newPage[T]())
	}
	return p.used
}

// Extend gives out every Ref up to last that the pool has yet to use.
func (p *Pool[T]) Extend(last Ref) {
	for p.used = max(p.used, last); p.used > 0 && len(p.pages) <= int(p.used/pageLen); {
		p.pages = append(p.pages, newPage[T]())
	}
}

// Free returns r to the pool.
func (p *Pool[T]) Free(r Ref) { p.free = append(p.free, r) }

// Last returns the highest Ref that the pool has given out.
func (p *Pool[T]) Last() Ref { return p.used }

// At returns r for reading.
func (p *Pool[T]) At(r Ref) *T { return p.pages.at(r) }

// Edit returns r for writing. The pointer is valid until the next Freeze.
func (p *Pool[T]) Edit(r Ref) *T {
	if len(p.views) > 0 {
		p.save(r)
	}
	return p.pages.at(r)
}

// Bytes returns the memory held, including what open views keep of changed elements.
func (p *Pool[T]) Bytes() int64 {
	elements := int64(len(p.pages)) * pageLen
	for _, f := range p.views {
		elements += int64(f.copied)
	}
	return elements*int64(unsafe.Sizeof(*p.pages[0])) + int64(cap(p.free))*4
}
