package replica

import (
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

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
			if r.share(0, edges[holder], edges, 1) == 0 {
				r.advance()
				holder = int(r.share(0, edges[1], edges, 1))
				r.share(0, edges[0], edges, 1)
			}
			turns[holder]++
		}
		expect(t, "each edge's turns", turns, [2]int{50, 50})
	}
}

func TestAScarceSlotGoesToTheLongestWait(t *testing.T) {
	c := newCluster(t, func(c *Config) { c.Limits.Sessions = 1 })
	links := []*link{c.connect(c.primary()), c.connect(c.primary()), c.connect(c.primary())}
	demand := func(edge int, m wire.Demand) {
		expect(t, "demand", links[edge].node.Frame(links[edge].edge, m.Append(nil)), nil)
	}
	offers := func() (got [3]uint32) {
		for range 6 {
			c.pass(TickInterval)
			for i, l := range links {
				got[i] += l.state.Credits
			}
		}
		return got
	}

	demand(0, wire.Demand{Waited: 100})
	demand(1, wire.Demand{Waited: 5000})
	expect(t, "offers while two wait", offers(), [3]uint32{0, 6, 0})
	demand(2, wire.Demand{Waited: 1, Priority: true})
	expect(t, "offers while a priority credential waits", offers(), [3]uint32{0, 0, 6})
	demand(2, wire.Demand{})
	demand(1, wire.Demand{})
	expect(t, "offers once those have gone", offers(), [3]uint32{6, 0, 0})
	c.pass(demandFor)
	expect(t, "offers once the last has fallen silent", offers(), [3]uint32{2, 2, 2})
}
