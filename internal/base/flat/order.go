package flat

// An order is an LRU's two doubly linked lists.
type order struct {
	links       Pool[link]
	main, aside ends
	unused      Ref // a list, through newer; each is its own older
	count       int
}

type ends struct{ oldest, newest Ref }

type link struct{ older, newer Ref }

// Len returns the number of elements.
func (o *order) Len() int { return o.count }

// Oldest returns the least recently used element that is not set aside, or 0.
func (o *order) Oldest() Ref { return o.main.oldest }

// OldestAside returns the element that was set aside longest ago, or 0.
func (o *order) OldestAside() Ref { return o.aside.oldest }

// Newer returns the element used next after r, or 0.
func (o *order) Newer(r Ref) Ref { return o.links.At(r).newer }

func (o *order) insert(to *ends) Ref {
	r := o.unused
	if r != 0 {
		o.unused = o.links.At(r).newer
	} else {
		r = o.links.Alloc()
	}
	o.willChange(r, to)
	o.link(to, r)
	o.count++
	return r
}

func (o *order) remove(r Ref) {
	o.willChange(r, &o.main)
	o.unlink(r)
	*o.links.At(r), o.unused = link{older: r, newer: o.unused}, r
	o.count--
}

func (o *order) inUse(r Ref) bool { return o.links.At(r).older != r }

func (o *order) move(to *ends, r Ref) {
	if r != to.newest {
		o.willChange(r, to)
		o.unlink(r)
		o.link(to, r)
	}
}

// willChange does what Pool.Edit does, at once for every link that moving r to the end of a list can change.
func (o *order) willChange(r Ref, to *ends) {
	if len(o.links.views) > 0 {
		o.saveAround(r, to.newest)
	}
}

func (o *order) saveAround(r, newest Ref) {
	for _, changed := range [...]Ref{r, o.links.At(r).older, o.links.At(r).newer, newest} {
		if changed != 0 {
			o.links.save(changed)
		}
	}
}

func (o *order) link(to *ends, r Ref) {
	links := o.links.pages
	n := links.at(r)
	n.older, n.newer = to.newest, 0
	if to.newest == 0 {
		to.oldest = r
	} else {
		links.at(to.newest).newer = r
	}
	to.newest = r
}

func (o *order) unlink(r Ref) {
	links := o.links.pages
	n := links.at(r)
	older, newer := n.older, n.newer
	switch {
	case older != 0:
		links.at(older).newer = newer
	case r == o.main.oldest:
		o.main.oldest = newer
	default:
		o.aside.oldest = newer
	}
	switch {
	case newer != 0:
		links.at(newer).older = older
	case r == o.main.newest:
		o.main.newest = older
	default:
		o.aside.newest = older
	}
}
