package seal

const (
	// Window is how far a request's time may be behind the edge's, in seconds. A
	// sender's estimate is a round trip old by the time that it arrives.
	Window = 30
	// maxAhead is how far it may be ahead, which allows for edges that differ.
	maxAhead = 10
	// MostOvertaken is how much later a request's time can be than that of one which was sent after it, if a Guard
	// takes both. The sender's estimate may have been put right between them.
	MostOvertaken = Window + maxAhead
	// maxRemembered bounds the ids of the past that a Guard keeps, at about 15 bytes
	// each. Beyond it the oldest second is forgotten, and its requests count as stale.
	maxRemembered = 4 << 20
	// The ids of the last maxTurnedAway to twice as many requests that were not taken are kept too.
	maxTurnedAway = 1 << 17
)

// Freshness is what a Guard makes of a request.
type Freshness uint8

// The degrees of freshness.
const (
	_         Freshness = iota
	Fresh               // to be served
	Duplicate           // to be dropped
	Stale               // too old, too new or meant for another edge: it gets only the time and the mark back
)

// A Guard lets one edge take a request at most once, and only soon after it was
// sent. It is not safe for concurrent use.
type Guard struct {
	random Random
	// mark tells this run of this edge from others, which would take a copy of a
	// request for new.
	mark    uint16
	latest  uint32            // the highest time that it has been given
	floor   uint32            // earlier requests are stale
	seconds map[uint32]*idSet // the ids taken, by their requests' time
	count   int
	// turnedAway has the newer and the older ids of requests that were answered without being taken.
	turnedAway [2]*idSet
}

// NewGuard returns a guard with a new mark.
func NewGuard(random Random) *Guard {
	g := &Guard{random: random}
	g.restart()
	return g
}

func (g *Guard) restart() {
	*g = Guard{random: g.random, mark: g.mark, seconds: make(map[uint32]*idSet)}
	for old := g.mark; g.mark == 0 || g.mark == old; {
		var b [2]byte
		g.random(b[:])
		g.mark = le.Uint16(b[:])
	}
}

// Mark returns the edge's mark.
func (g *Guard) Mark() uint16 { return g.mark }

// Len returns how many ids are remembered.
func (g *Guard) Len() int { return g.count }

// Tick forgets the ids that are too old to be taken again.
func (g *Guard) Tick(now uint32) {
	if now+maxAhead/2 < g.latest {
		g.restart() // the clock was set back, to a time whose ids are forgotten
	}
	if now > g.latest {
		g.latest = now
		g.forget(max(now, Window) - Window)
	}
}

func (g *Guard) forget(floor uint32) {
	if floor <= g.floor {
		return
	}
	g.floor = floor
	for second, ids := range g.seconds {
		if second < g.floor {
			g.count -= ids.count
			delete(g.seconds, second)
		}
	}
}

// Prefetch makes the Check of a request quicker.
func (g *Guard) Prefetch(r *Request) { g.seconds[r.Time].prefetch(idOf(r)) }

// Check judges a request, and changes nothing but by the passing of time.
func (g *Guard) Check(now uint32, r *Request) Freshness {
	g.Tick(now)
	x := idOf(r)
	if g.turnedAway[0].has(x) || g.turnedAway[1].has(x) {
		return Duplicate
	}
	if r.Time < g.floor || r.Time > now+maxAhead || r.Edge != 0 && r.Edge != g.mark {
		return Stale
	}
	if g.seconds[r.Time].has(x) {
		return Duplicate
	}
	return Fresh
}

// Remember makes a Fresh request a Duplicate.
func (g *Guard) Remember(r *Request) {
	ids := g.seconds[r.Time]
	if ids == nil {
		ids = new(idSet)
		g.seconds[r.Time] = ids
	}
	ids.add(idOf(r))
	g.count++
	if g.count > maxRemembered {
		g.forget(min(g.floor+1, g.latest-maxAhead/2))
	}
}

// TurnAway makes a request that was not taken a Duplicate, until many others have been turned
// away. So whoever has recorded it cannot have the edge seal reply after reply under one key.
func (g *Guard) TurnAway(r *Request) {
	if g.turnedAway[0] == nil || g.turnedAway[0].count == maxTurnedAway {
		g.turnedAway = [2]*idSet{{}, g.turnedAway[0]}
	}
	g.turnedAway[0].add(idOf(r))
}
