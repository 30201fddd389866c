package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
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
	// An edge that has heard of more than this log holds may have heard it in another history.
	e.pinged, e.revocations = true, max(e.revocations, min(heard, n.applied.commit))
	if first && len(n.applied.revocations) > 0 && e.place >= 0 {
		n.tell(e)
	}
}

// sendRevocations sends an edge up to limit of the revocations that it lacks, and
// reports whether it now has them all.
func (n *Node) sendRevocations(e *Edge, limit int) bool {
	lacking := n.applied.revocations.After(e.revocations)
	if len(lacking) == 0 || !e.pinged {
		return len(lacking) == 0
	}
	m, now := wire.Revoked{List: make([]wire.Revocation, min(limit, len(lacking)))}, n.Date()
	for i := range m.List {
		v := &lacking[i]
		m.List[i], e.revocations = wire.Revocation{Key: v.Key, IssuedBefore: v.InForce(now)}, v.Commit
	}
	e.send(m.Append(make([]byte, 0, wire.HeaderSize+24*len(m.List))))
	return len(m.List) == len(lacking)
}

// informed sends an edge the revocations that it lacks, if they are few, and
// reports whether it has them all. A State says that it does.
func (n *Node) informed(e *Edge) bool {
	e.behind = len(n.applied.revocations.After(e.revocations)) > revocationsAtOnce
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

// Revoked reports whether a certificate is revoked, as far as this node has
// applied the log. Any goroutine may call it.
func (n *Node) Revoked(name string, issued uint64) bool {
	return issued < n.machine.broker.RevokedBefore(wire.KeyOf(name), n.config.Wall())
}

// LastRevocation returns a number that changes with each revocation applied.
func (n *Node) LastRevocation() wire.Commit {
	if list := n.applied.revocations; len(list) > 0 {
		return list[len(list)-1].Commit
	}
	return 0
}

// EdgeRevoked returns the commit number of the latest revocation of an edge, or 0.
// Revoked never lags behind it.
func (n *Node) EdgeRevoked() wire.Commit { return n.applied.edgeRevoked }
