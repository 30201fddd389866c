package flat

import "unsafe"

// LRU maps keys to T and keeps them in order of last use. Elements that have
// been set aside are found like the others, but have an order of their own.
// Only Freeze, and now and then growth, take more than constant time. The zero LRU is empty.
//
// An element is a link, which has its place in the order, and a cell, which has
// its key and value. A view copies the links, and shares the cells: the first
// change to an element after that moves it to another cell.
type LRU[T any] struct {
	order
	cells cells[T]
	index Index
	views views
}

// Find returns the element with key k, or 0.
func (l *LRU[T]) Find(k *Key) Ref {
	hash := Hash(k)
	if r := l.index.Guess(hash); r == 0 || *l.KeyAt(r) == *k {
		return r
	}
	return l.index.Find(hash, func(r Ref) bool { return *l.KeyAt(r) == *k })
}

// FindLikely is Find, but quicker if the element is likely. That is 0 or any Ref that l has given out.
func (l *LRU[T]) FindLikely(k *Key, likely Ref) Ref {
	if likely != 0 && l.inUse(likely) && *l.KeyAt(likely) == *k {
		return likely
	}
	return l.Find(k)
}

// Key returns r's key.
func (l *LRU[T]) Key(r Ref) Key { return *l.KeyAt(r) }

// KeyAt returns r's key for reading. The pointer is valid until r is next changed.
func (l *LRU[T]) KeyAt(r Ref) *Key { return &l.cells.at(l.links[r].cell).key }

// At returns r for reading. The pointer is valid until r is next changed.
func (l *LRU[T]) At(r Ref) *T { return &l.cells.at(l.links[r].cell).value }

// Edit returns r for writing, and leaves it in its place. The pointer is valid until the next Freeze.
func (l *LRU[T]) Edit(r Ref) *T {
	n := &l.links[r]
	if n.epoch != l.views.epoch && l.views.reading(&l.cells.free) {
		old := n.cell
		n.cell, n.epoch = l.cells.alloc(), l.views.epoch
		*l.cells.at(n.cell) = *l.cells.at(old)
		l.views.retire(old)
	}
	return &l.cells.at(n.cell).value
}

// Add inserts k, which must be absent, as the newest element, with a zero value.
func (l *LRU[T]) Add(k *Key) (Ref, *T) { return l.add(&l.main, k) }

// AddAside is Add and then SetAside.
func (l *LRU[T]) AddAside(k *Key) (Ref, *T) { return l.add(&l.aside, k) }

func (l *LRU[T]) add(to *ends, k *Key) (Ref, *T) {
	at := l.cells.alloc()
	c := l.cells.at(at)
	*c = element[T]{}
	c.key = *k
	r := l.insert(to, link{cell: at, epoch: l.views.epoch})
	l.index.Add(Hash(k), r)
	return r, &c.value
}

// Use makes r the newest element that is not set aside, and returns it for writing.
func (l *LRU[T]) Use(r Ref) *T {
	l.move(&l.main, r)
	return l.Edit(r)
}

// SetAside makes r the newest of the elements set aside, and returns it for writing.
func (l *LRU[T]) SetAside(r Ref) *T {
	l.move(&l.aside, r)
	return l.Edit(r)
}

// Remove deletes r.
func (l *LRU[T]) Remove(r Ref) {
	n := l.links[r]
	l.index.Remove(Hash(&l.cells.at(n.cell).key), r)
	l.remove(r)
	if n.epoch != l.views.epoch && l.views.reading(&l.cells.free) {
		l.views.retire(n.cell)
	} else {
		l.cells.free = append(l.cells.free, n.cell)
	}
}

// Bytes returns the memory held.
func (l *LRU[T]) Bytes() int64 {
	pages := int64(len(l.cells.pages)) * cellsPerPage * int64(unsafe.Sizeof(*l.cells.pages[0]))
	return pages + int64(cap(l.cells.free))*4 + l.bytes() + l.views.bytes() + l.index.Bytes()
}

type element[T any] struct {
	key   Key
	value T
}

// cellsPerPage keeps a million cells' list of pages within the nearest cache.
const cellsPerPage = 256

// cells never move, so a view can read some while others are added and changed.
type cells[T any] struct {
	pages []*element[T] // each the first of cellsPerPage
	used  Ref
	free  []Ref
}

func (c *cells[T]) at(i Ref) *element[T] { return nth(c.pages[i/cellsPerPage], i%cellsPerPage) }

func (c *cells[T]) alloc() Ref {
	if n := len(c.free); n > 0 {
		i := c.free[n-1]
		c.free = c.free[:n-1]
		return i
	}
	if c.used%cellsPerPage == 0 {
		c.pages = append(c.pages, &new([cellsPerPage]element[T])[0])
	}
	c.used++
	return c.used - 1
}
