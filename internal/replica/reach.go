package replica

import (
	"slices"
	"time"
)

// A path that loses large packets passes handshakes and pings. Only an edge whose batch
// is stuck can tell, so the word of an idle edge does not outweigh its complaint.

const (
	// Complaints that are less than complaintGap apart are one. A blocked link is made anew every 2 s.
	complaintGap = 5 * time.Second
	// proofTime lets an edge that complains send its gateways away, and their writes come through another.
	proofTime = 8 * time.Second
	// A batch of over largeBatch bytes needs a packet of the full size.
	largeBatch = 1500
	// A link on which a batch or an answer is stuck ends within blockedLife.
	blockedLife = 3 * time.Second
	// An edge calls a path unfit within verdictTime of the start of a term, if it is going to.
	verdictTime = 6 * time.Second
)

// A fitness is what is known of whether batches get through a link.
type fitness struct {
	fit    bool // by the edge's word, as of its last ping
	denied bool // for its next ping

	firstBatch, lastBatch, lastLarge time.Duration // when they came, or 0
}

// A complaint is a time in which some edge kept calling its path to this replica unfit.
type complaint struct{ first, last time.Duration }

// Unfit takes a wire.TypeUnfit frame, which qualifies the next ping.
func (e *Edge) Unfit() { e.fitness.fit, e.fitness.denied = false, true }

// notePing takes the edge's word on its path.
func (n *Node) notePing(e *Edge) {
	f, c, now := &e.fitness, &n.edges.complaint, n.host.Now()
	if f.denied {
		if c.last == 0 || now-c.last > complaintGap {
			c.first = now
		}
		c.last = now
	}
	f.fit, f.denied = !f.denied, false
}

func (n *Node) noteBatch(e *Edge, bytes int) {
	f, now := &e.fitness, n.host.Now()
	if f.firstBatch == 0 {
		f.firstBatch = now
	}
	if bytes > largeBatch {
		f.lastLarge = now
	}
	f.lastBatch, n.term.reached = now, true
}

// linked reports whether an edge reaches this replica. A handshake alone shows nothing.
func (n *Node) linked() bool {
	return slices.ContainsFunc(n.edges.list, func(e *Edge) bool { return e.fitness.fit })
}

// doubted reports whether an edge has long complained, and no other has shown since that large batches arrive.
func (n *Node) doubted() bool {
	c := n.edges.complaint
	return c.last-c.first >= proofTime && n.host.Now()-c.last <= complaintGap &&
		!slices.ContainsFunc(n.edges.list, func(e *Edge) bool { return e.fitness.fit && e.fitness.lastLarge >= c.first })
}

// hearsGateways reports whether what gateways send can get to this primary. Where the edges
// have failed to reach another replica, their word on a new primary waits for a test.
func (n *Node) hearsGateways() bool {
	if t := n.term; !t.reached && n.host.Now()-t.began < verdictTime && n.health.AnyUnreached() {
		return false
	}
	// An edge goes on calling a path unfit for a while after it has healed.
	return n.linked() || slices.ContainsFunc(n.edges.list, func(e *Edge) bool { return e.fitness.lastBatch-e.fitness.firstBatch > blockedLife })
}
