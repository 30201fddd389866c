package flat

// An order is an LRU's two doubly linked lists.
type order struct {
	links       []link // by Ref; the first is unused
	main, aside ends
	unused      Ref // a list, through newer; each is its own older
	count       int
}

type ends struct{ oldest, newest Ref }

type link struct {
	older, newer Ref
	cell         Ref
	epoch        uint32 // in which it got that cell
}

// Len returns the number of elements.
func (o *order) Len() int { return o.count }

// Oldest returns the least recently used element that is not set aside, or 0.
func (o *order) Oldest() Ref { return o.main.oldest }

// OldestAside returns the element that was set aside longest ago, or 0.
func (o *order) OldestAside() Ref { return o.aside.oldest }

// Newer returns the element used next after r, or 0.
func (o *order) Newer(r Ref) Ref { return o.links[r].newer }

func (o *order) insert(to *ends, n link) Ref {
	r := o.unused
	if r != 0 {
		o.unused, o.links[r] = o.links[r].newer, n
	} else {
		if o.links == nil {
			o.links = make([]link, 1)
		}
		r, o.links = Ref(len(o.links)), append(o.links, n)
	}
	o.link(to, r)
	o.count++
	return r
}

func (o *order) remove(r Ref) {
	o.unlink(r)
	o.links[r].older, o.links[r].newer, o.unused = r, o.unused, r
	o.count--
}

func (o *order) inUse(r Ref) bool { return o.links[r].older != r }

func (o *order) move(to *ends, r Ref) {
	if r != to.newest {
		o.unlink(r)
		o.link(to, r)
	}
}

func (o *order) link(to *ends, r Ref) {
	n := &o.links[r]
	n.older, n.newer = to.newest, 0
	if to.newest == 0 {
		to.oldest = r
	} else {
		o.links[to.newest].newer = r
	}
	to.newest = r
}

func (o *order) unlink(r Ref) {
	older, newer := o.links[r].older, o.links[r].newer
	switch {
	case older != 0:
		o.links[older].newer = newer
	case r == o.main.oldest:
		o.main.oldest = newer
	default:
		o.aside.oldest = newer
	}
	switch {
	case newer != 0:
		o.links[newer].older = older
	case r == o.main.newest:
		o.main.newest = older
	default:
		o.aside.newest = older
	}
}

func (o *order) bytes() int64 { return int64(cap(o.links)) * 16 }
