package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// An edge's turn is awaited for turnPatience after its last.
	turnPatience = wire.MaxPatience + wire.MaxPatience/8
	// An edge need not hear that it was earlier by less than leastEarly.
	leastEarly = 100 * time.Microsecond
)

// A gathering has one entry take a turn from each edge that sends in turns: see wire.Turn. A round ends when none is awaited.
type gathering struct {
	rounds  uint64  // that have ended
	came    []*Edge // in this round
	awaited []*Edge // they came in the last, and not yet in this
}

// A turn is the latest of one edge.
type turn struct {
	at    time.Duration
	round uint64        // of the gathering, which counts from 1
	early time.Duration // for the edge to be told
}

func (g *gathering) take(now time.Duration, e *Edge) {
	if e.turn.at = now; e.turn.round <= g.rounds {
		e.turn.round, g.came = g.rounds+1, append(g.came, e)
	}
}

// awaits reports whether some edge's turn is still to come.
func (g *gathering) awaits(now time.Duration) bool {
	for len(g.awaited) > 0 {
		last := len(g.awaited) - 1
		if t := &g.awaited[last].turn; t.round == g.rounds && now < t.at+turnPatience {
			return true
		}
		g.awaited[last], g.awaited = nil, g.awaited[:last]
	}
	return false
}

// endRound does so if it is time, and reports that.
func (g *gathering) endRound(now time.Duration) bool {
	if len(g.came) == 0 || g.awaits(now) {
		return false
	}
	for _, e := range g.came {
		e.turn.early = now - e.turn.at
	}
	g.came, g.awaited, g.rounds = g.awaited, g.came, g.rounds+1
	return true
}

// tellEarly goes with an answer, and so costs no packet.
func (e *Edge) tellEarly() {
	if e.turn.early >= leastEarly {
		e.send((&wire.Turn{Early: e.turn.early}).Append(nil))
	}
	e.turn.early = 0
}
