package replica

import "testing"

// The edge whose gateway closes the only session is told so with the answer, and the other at the next announcement.
func TestTheEdgeThatFreesTheOnlySlotDoesNotKeepIt(t *testing.T) {
	edges := []*Edge{{place: 0}, {place: 1}}
	for held := 1; held <= 3; held++ {
		var r rota
		var turns [2]int
		holder := 0
		for range 100 {
			for range held {
				r.advance()
			}
			if r.share(edges[holder], 2, 1) == 0 {
				r.advance()
				holder = int(r.share(edges[1], 2, 1))
				r.share(edges[0], 2, 1)
			}
			turns[holder]++
		}
		expect(t, "each edge's turns", turns, [2]int{50, 50})
	}
}
