package replica

import (
	"slices"
	"time"
)

// A path that loses packets passes handshakes and pings. Each edge tests its own, and says whether it is fit.

const (
	// A link on which a batch or an answer is stuck ends within blockedLife.
	blockedLife = 3 * time.Second
	// An edge calls a path unfit within verdictTime of the start of a term, if it is going to.
	verdictTime = 6 * time.Second
	// An edge that has work sends a batch at least in each recentBatch, even if its grant is small.
	recentBatch = 2 * time.Second
)

// A fitness is what is known of whether batches get through a link.
type fitness struct {
	fit    bool // by the edge's word, as of its last ping
	denied bool // for its next ping

	firstBatch, lastBatch time.Duration // when they came, or 0
}

// Unfit takes a wire.TypeUnfit frame, which qualifies the next ping.
func (e *Edge) Unfit() { e.fitness.fit, e.fitness.denied = false, true }

// notePing takes the edge's word on its path.
func (f *fitness) notePing() { f.fit, f.denied = !f.denied, false }

// carries reports whether batches have come for longer than a link on which they stick would last.
func (f *fitness) carries() bool { return f.lastBatch-f.firstBatch > blockedLife }

func (n *Node) noteBatch(e *Edge) {
	f, now := &e.fitness, n.host.Now()
	if f.firstBatch == 0 {
		f.firstBatch = now
	}
	f.lastBatch, n.term.reached = now, true
}

// linked reports whether an edge reaches this replica. A handshake alone shows nothing.
func (s *edges) linked() bool {
	return slices.ContainsFunc(s.list, func(e *Edge) bool { return e.fitness.fit })
}

// reaching counts the edges that reach this replica. A primary's full link can make an edge call its path unfit, so one also counts while its batches keep coming.
func (s *edges) reaching(now time.Duration) (count int) {
	for _, e := range s.list {
		if f := &e.fitness; f.fit || f.carries() && now-f.lastBatch < recentBatch {
			count++
		}
	}
	return count
}

// hearsGateways reports whether what gateways send can get to this primary. Where the edges
// have failed to reach another replica, their word on a new primary waits for a test.
func (n *Node) hearsGateways() bool {
	if t := n.term; !t.reached && n.host.Now()-t.began < verdictTime && n.health.AnyUnreached() {
		return false
	}
	// An edge goes on calling a path unfit for a while after it has healed.
	return n.edges.linked() || slices.ContainsFunc(n.edges.list, func(e *Edge) bool { return e.fitness.carries() })
}
