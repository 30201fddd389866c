package flat

import "unsafe"

// supplyBytes is how much a supply has made at a time: one huge page.
const supplyBytes = 2 << 20

// A supply gives out new elements. The first touch of a huge page can take milliseconds,
// so it can have another goroutine make and touch them before they are needed.
type supply[E any] struct {
	ahead bool // whether that is worth it
	rest  []E
	next  chan []E // nil unless some are being made
}

// take returns the first of n consecutive elements; n must be the same each time. It never waits for the other goroutine.
func (s *supply[E]) take(n int) *E {
	if len(s.rest) < n {
		select {
		case s.rest = <-s.next:
			s.next = nil
		default:
			s.rest = Make[E](n)
		}
	}
	first := &s.rest[0]
	if s.rest = s.rest[n:]; s.ahead && s.next == nil {
		next, count := make(chan []E, 1), n*(1+supplyBytes/(n*int(unsafe.Sizeof(*first))))
		s.next = next
		go func() {
			made := Make[E](count)
			clear(made) // memory that is new to the process comes untouched
			next <- made
		}()
	}
	return first
}
