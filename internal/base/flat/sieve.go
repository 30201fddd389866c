package flat

// A Sieve goes once through an LRU, a few elements at a time, to remove some that are no longer used. It goes by keys and their
// order, so it does the same in a copy of the LRU that was loaded from a snapshot. The zero Sieve has yet to begin.
type Sieve struct {
	next  Key
	begun bool // in the list that it is going through
	aside bool // that is the list of elements set aside
	left  int  // of the elements that the LRU had then
}

// Sift looks at about so many elements, and calls remove, which must remove it, for each that is unwanted. It reports whether
// it has come to the end. It pauses at an unwanted element if there is one near, since any other may be used, and so change its place.
func Sift[T any](s *Sieve, l *LRU[T], steps int, unwanted func(Ref) bool, remove func(Ref)) (done bool) {
	r := l.Oldest()
	if s.aside {
		r = l.OldestAside()
	}
	if !s.begun {
		s.begun, s.left = true, l.Len()
	} else if paused := l.Find(&s.next); paused != 0 {
		r = paused
	}
	for seen := 0; r != 0 && s.left > 0; seen, s.left = seen+1, s.left-1 {
		goes, newer := unwanted(r), l.Newer(r)
		if seen >= steps && goes || seen >= 2*steps {
			s.next = l.Key(r)
			return false
		}
		if goes {
			remove(r)
		}
		r = newer
	}
	done, *s = s.aside, Sieve{aside: !s.aside}
	return done
}

// Encode writes the sieve's place.
func (s Sieve) Encode(e *Encoder) {
	e.Raw(s.next[:])
	e.Bool(s.begun)
	e.Bool(s.aside)
	e.Uint(uint64(s.left))
}

// DecodeSieve reads what Encode wrote.
func DecodeSieve(d *Decoder) Sieve {
	return Sieve{d.Key(), d.Bool(), d.Bool(), int(d.AtMost("the elements left to sift", 1<<31))}
}
