package replica

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	// revocationsAtOnce is the most that go to a link without pacing.
	revocationsAtOnce = 4096
	// revocationsPerTick are shared by the links that lack more than that.
	revocationsPerTick = 8192
)

// Ping takes a ping from an edge. Only a link that pings is sent revocations, so
// those for reads cost nothing. heard is a commit number through which the edge
// has them all, or 0.
func (n *Node) Ping(e *Edge, heard wire.Commit) {
	first := !e.pinged
	n.noteNumber(heard)
	e.fitness.notePing()
	e.pinged = true
	if first {
		e.firstHeard = heard
		n.doubt.hear(n.applied.skips, heard)
	}
	// A number that this log has skipped, or has yet to reach, may be of another history.
	if _, skipped := n.applied.skips.Find(heard); !skipped && heard <= n.applied.commit {
		e.revocations = max(e.revocations, heard)
	}
	if first && len(n.applied.revocations)+len(n.recalled) > 0 && e.place >= 0 {
		n.tell(e)
	}
}

// sendRevocations sends an edge up to limit of the revocations that it lacks, and
// reports whether it now has them all.
func (n *Node) sendRevocations(e *Edge, limit int) bool {
	recalled, applied := n.recalled[e.recalled:], n.applied.revocations.After(e.revocations)
	lacking := len(recalled) + len(applied)
	if lacking == 0 || !e.pinged {
		return lacking == 0
	}
	m, now := wire.Revoked{List: make([]wire.Revocation, min(limit, lacking))}, n.Date()
	copied := copy(m.List, recalled)
	e.recalled += copied
	for i, v := range applied[:len(m.List)-copied] {
		m.List[copied+i], e.revocations = wire.Revocation{Key: v.Key, IssuedBefore: v.InForce(now)}, v.Commit
	}
	e.send(m.Append(make([]byte, 0, wire.HeaderSize+24*len(m.List))))
	return len(m.List) == lacking
}

// informed sends an edge the revocations that it lacks, if they are few, and
// reports whether it has them all. A State says that it does.
func (n *Node) informed(e *Edge) bool {
	e.behind = len(n.applied.revocations.After(e.revocations))+len(n.recalled)-e.recalled > revocationsAtOnce
	return !e.behind && n.sendRevocations(e, revocationsAtOnce)
}

// catchUpEdges gives each tick's share to the links that lack many revocations.
func (n *Node) catchUpEdges() {
	var behind []*Edge
	for _, e := range n.edges.list {
		if e.behind && e.pinged {
			behind = append(behind, e)
		}
	}
	for _, e := range behind {
		n.sendRevocations(e, 1+revocationsPerTick/len(behind))
	}
}

// Recall takes revocations that the host knows to be in force, and that the applied log
// may lack. Edges are sent them like any others.
func (n *Node) Recall(list []wire.Revocation) { n.recalled = append(n.recalled, list...) }

// Recalled returns those that SiftRecalled has left. Any goroutine may read the result.
func (n *Node) Recalled() []wire.Revocation { return slices.Clip(n.recalled) }

// SiftRecalled replaces the first count of them by those that the applied log still lacks.
func (n *Node) SiftRecalled(count int, lacking []wire.Revocation) {
	n.recalled = slices.Concat(lacking, n.recalled[count:])
	for _, e := range n.edges.list {
		e.recalled = 0
	}
}

// Revocations returns those that the node has applied.
func (n *Node) Revocations() broker.Revocations { return n.applied.revocations }

// RevokedBefore returns the time before which a name's certificates are revoked, as far as
// this node has applied the log. Any goroutine may call it.
func (n *Node) RevokedBefore(key wire.Key) uint64 {
	return n.machine.broker.RevokedBefore(key, n.config.Wall())
}

// Revoked is RevokedBefore for one certificate.
func (n *Node) Revoked(name string, issued uint64) bool {
	return issued < n.RevokedBefore(wire.KeyOf(name))
}

// LastRevocation returns a number that changes with each revocation applied.
func (n *Node) LastRevocation() wire.Commit {
	if list := n.applied.revocations; len(list) > 0 {
		return list[len(list)-1].Commit
	}
	return 0
}

// Tickets returns what the applied log says of the ticket keys. Revoked never lags behind it.
func (n *Node) Tickets() broker.Tickets { return n.applied.tickets }
