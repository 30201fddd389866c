package edge

import (
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	noReplica = -1
	// silentAfter is how long without a State makes a replica unfit for reads,
	// and the edge unready if it is the primary.
	silentAfter = 500 * time.Millisecond
	// strandedAfter is how long an edge goes without a primary before it stops
	// answering gateways' pings. It is far longer than a failover.
	strandedAfter = 5 * time.Second
	// maxReadLag is about how far behind a backup may be and still get reads.
	maxReadLag = 500 * time.Millisecond
)

// A replica is what the edge last heard on one link. It is zero while the link
// is down.
type replica struct {
	wire.State
	heard time.Duration
	up    bool
}

// cluster is the edge's picture of the replicas.
type cluster struct {
	replicas []replica
	primary  int    // where batches go, or noReplica
	view     uint64 // of that primary
	// primaryHeard is when any primary last sent its State.
	primaryHeard time.Duration

	commit uint64 // the highest heard of
	lease  uint32
	full   bool

	// commit as it was at the last two multiples of maxReadLag.
	olderCommit, recentCommit uint64
	nextMark                  time.Duration
}

func (cl *cluster) tick(now time.Duration) {
	if now >= cl.nextMark {
		cl.olderCommit, cl.recentCommit, cl.nextMark = cl.recentCommit, cl.commit, now+maxReadLag
	}
}

func (cl *cluster) stranded(now time.Duration) bool { return now-cl.primaryHeard > strandedAfter }

func (r *replica) serves(now time.Duration) bool { return r.Serving && now-r.heard < silentAfter }

// LinkFrame takes a frame from a replica's link. After an error the host closes
// the link and calls LinkDown.
func (c *Core) LinkFrame(now time.Duration, from int, frame wire.Frame) error {
	switch frame.Type() {
	case wire.TypeAnswers:
		var m wire.Answers
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		return c.answers(now, &m)
	case wire.TypeState:
		var m wire.State
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		c.state(now, from, &m)
	case wire.TypeRevoked:
		var m wire.Revoked
		if err := m.Decode(frame.Body()); err != nil {
			return err
		}
		for _, r := range m.List {
			c.revoke(now, r)
		}
	default:
		return fmt.Errorf("%w: a replica cannot send frame type %d on this link", wire.ErrMalformed, frame.Type())
	}
	return nil
}

// LinkDown reports that a replica's link has ended, so that what was sent on it
// may be lost. A new link needs no announcement: its first State is one.
func (c *Core) LinkDown(index int) {
	c.cluster.replicas[index] = replica{}
	c.followPrimary()
}

func (c *Core) state(now time.Duration, from int, m *wire.State) {
	cl := &c.cluster
	cl.replicas[from] = replica{State: *m, heard: now, up: true}
	if m.Serving && m.Commit >= cl.commit {
		cl.commit, cl.lease = m.Commit, m.Lease
	}
	c.followPrimary()
	if from == cl.primary {
		cl.primaryHeard, cl.full, cl.lease = now, m.Full, m.Lease
		c.admission.credits, c.admission.priorityCredits = int(m.Credits), int(m.PriorityCredits)
		c.grant(now)
	}
}

// followPrimary turns to the replica that claims the highest view. A deposed
// primary that has yet to find out is not followed again.
func (c *Core) followPrimary() {
	cl := &c.cluster
	primary, view := noReplica, cl.view
	for i := range cl.replicas {
		if r := &cl.replicas[i]; r.Primary && r.View >= view {
			primary, view = i, r.View
		}
	}
	if primary != cl.primary || view != cl.view {
		cl.primary, cl.view = primary, view
		c.rewind()
	}
}

// Ready returns an error unless the edge hears from a primary.
func (c *Core) Ready(now time.Duration) error {
	cl := &c.cluster
	if cl.primary != noReplica && now-cl.primaryHeard < silentAfter && cl.commit != 0 {
		return nil
	}
	heard := 0
	for i := range cl.replicas {
		if r := &cl.replicas[i]; r.up && now-r.heard < silentAfter {
			heard++
		}
	}
	return fmt.Errorf("no primary: this edge hears from %d of %d replicas", heard, len(cl.replicas))
}
