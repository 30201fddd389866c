package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// demandFor is how long a demand holds unless its edge repeats it, so that a frozen edge does not keep a slot idle.
const demandFor = time.Second

// A demand is an edge's word on the first registration that waits there for a slot.
type demand struct {
	since, until time.Duration
	priority     bool
}

func newDemand(now time.Duration, m *wire.Demand) demand {
	if m.Waited == 0 {
		return demand{}
	}
	return demand{since: now - time.Duration(m.Waited)*time.Millisecond, until: now + demandFor, priority: m.Priority}
}

func (c *demand) standing(now time.Duration) int {
	switch {
	case now >= c.until:
		return 0
	case c.priority:
		return 2
	}
	return 1
}

// A rota divides free slots among the edges as credits. If there are too few for every edge, they go
// to the oldest demands: passed round by turns, each would be won by the edge that answers soonest.
// What no edge has asked for does go round.
type rota struct {
	turn    int
	offered bool // some edge has been given a credit at this turn
}

// share returns one edge's credits. Those of all edges add up to slots.
func (r *rota) share(now time.Duration, e *Edge, edges []*Edge, slots int) uint32 {
	if slots <= 0 {
		return 0
	}
	count := len(edges)
	behind := r.position(e, count)
	if slots < count {
		behind = 0
		for _, other := range edges {
			if r.precedes(now, e, other, count) {
				behind++
			}
		}
	}
	credits := (slots + behind) / count
	r.offered = r.offered || credits > 0
	return uint32(credits)
}

// position returns how many edges are behind e at this turn, demands aside.
func (r *rota) position(e *Edge, edges int) int { return (e.place + r.turn) % edges }

func (r *rota) precedes(now time.Duration, a, b *Edge, edges int) bool {
	first, second := a.demand.standing(now), b.demand.standing(now)
	switch {
	case first != second:
		return first > second
	case first > 0 && a.demand.since != b.demand.since:
		return a.demand.since < b.demand.since
	}
	return r.position(a, edges) > r.position(b, edges)
}

// advance ends a turn that has been worth a credit. If turns passed while no slot was free,
// the edge whose gateway frees the only one would always be the first to be offered it.
func (r *rota) advance() {
	if r.offered {
		r.turn, r.offered = r.turn+1, false
	}
}
