package replica

import (
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Only the primary can stop a group that runs on old disks, and the proof may lie with any replica. So a replica that has proof
// keeps telling all its peers, until the log has it. That is an edge's proof, or its own committed log.
// In the second case replication has stopped, and the node takes no other part. It reports that error only once it has been heeded.

const (
	// testifyEvery is the time between two repeats of a proof.
	testifyEvery = 50 * time.Millisecond
	// witnessPatience is for how long a stopped node hears its peers without being heeded before it starts again.
	// They may have been given other disks, or may need its vote. If they still lack its entry, it finds that out anew.
	witnessPatience = 5 * time.Second
)

// A witness is a node's part in passing on proof.
type witness struct {
	due    time.Duration // of the next repeat
	heeded bool
	// ignored is for how long the stopped node has heard its peers, of which one last spoke at heard.
	ignored, heard time.Duration
}

// fork returns why replication has stopped, if the group lacks an entry that is committed here.
func (n *Node) fork() *vsr.ForkError {
	fork, _ := errors.AsType[*vsr.ForkError](n.vsr.Err())
	return fork
}

// outcome returns what Node.Err is for a node that has stopped at a fork.
func (w *witness) outcome(fork *vsr.ForkError) error {
	switch {
	case w.heeded:
		return fork
	case w.ignored >= witnessPatience:
		return fmt.Errorf("op %d is committed here, and view %d lacks it, but no peer has answered that: %w", fork.Op, fork.View, vsr.ErrReopen)
	}
	return nil
}

// hear takes the messages of a node that has stopped at a fork.
func (w *witness) hear(now time.Duration, m vsr.Message) {
	if _, heeded := m.(*vsr.Heeded); heeded {
		w.heeded = true
	}
	w.ignored, w.heard = w.ignored+min(now-w.heard, testifyEvery), now
}

// testify sends any proof that the log lacks, if that is due.
func (n *Node) testify() {
	var m vsr.Contradiction
	if fork := n.fork(); fork != nil {
		m.Seen, m.View = fork.Last, fork.View
	} else if n.applied.lineage.PutBack.Seen == 0 {
		m.Seen = n.history.putBack().Seen
	}
	if m == (vsr.Contradiction{}) || n.host.Now() < n.witness.due {
		return
	}
	n.witness.due = n.host.Now() + testifyEvery
	for peer := range n.config.Replicas {
		if peer != n.config.Index && n.formats.peers[peer].Has(rule.SharedProofs) {
			n.host.Send(peer, new(m))
		}
	}
}

// hearContradiction takes a peer's proof, if this node's own log bears it out.
func (n *Node) hearContradiction(from int, m *vsr.Contradiction) {
	proof, h := n.proofIn(m), &n.history
	if proof.Seen == 0 {
		return
	}
	if proof.Seen > h.proof.Seen {
		h.proof = proof
	}
	if l := &n.applied.lineage; m.View != 0 && (l.PutBack.Seen != 0 || proof.Seen <= max(h.confirmed, l.Confirmed)) {
		n.host.Send(from, new(vsr.Heeded))
	}
}

// proofIn returns zero unless the log has skipped the peer's number, or this node leads the view that the peer contradicts.
// A peer's proof is the same each time, so an operator who has confirmed the disks is not asked again.
func (n *Node) proofIn(m *vsr.Contradiction) broker.PutBack {
	if skip, found := n.applied.skips.Find(m.Seen); found {
		return broker.PutBack{Shared: skip.Sure(), Seen: m.Seen}
	}
	switch view, leads := n.vsr.Leading(); {
	case !leads || view != m.View || !n.vsr.Serving():
		return broker.PutBack{}
	case m.Seen >= n.applied.commit:
		return n.history.proofBeyondLog()
	}
	// The entries that the log lacks have no numbers, or have numbers that it has used for others.
	return broker.PutBack{Shared: m.Seen, Seen: m.Seen + 1}
}
