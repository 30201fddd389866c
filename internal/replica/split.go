package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/lineup"
)

// Splits is broker.Splits, as far as the node has applied the log.
func (n *Node) Splits() lineup.Splits { return n.applied.splits }

// noSplits stands in for the map of a log that was salvaged from before the cluster's first plan. Edges must still
// hear which lineups it has called off. They read nothing else from a map without splits.
var noSplits = &wire.Map{Roots: 1}

// tellSplits goes before each State, so that no edge has a commit number from after a split that it does not know.
func (n *Node) tellSplits(e *Edge) {
	m := n.applied.splits.Frame(&n.applied.lineups)
	if m.Map == nil && m.Given > 0 && n.applied.lineage.History.Began != 0 {
		m.Map = noSplits
	}
	if m.Map != nil && m != e.splits {
		e.splits = m
		e.send(m.Append(nil))
	}
}

// hearFromGroup follows each message from another group's primary, which may bring a later map. A child that sends one has
// committed an entry, so a quorum of it holds the log through the fork, and its parent may write checkpoints again.
func (n *Node) hearFromGroup(group int, m *wire.Map) {
	t, a := n.term, &n.applied
	var command []byte
	switch {
	case t == nil || t.forking.learning:
		return
	case group != 0 && group == a.splits.Newborn(&a.lineups):
		command = broker.AppendSettle(nil, a.lineups.Next.Number)
	case m.Version() > a.splits.Map.Version() && m.Format() <= t.format:
		command = broker.AppendAdoptMap(nil, n.config.Group, m)
	default:
		return
	}
	t.forking.learning = true
	n.commit(sender{numbers: 1}, command, func(wire.Commit, error) { t.forking.learning = false })
}
