package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/lineup"
)

// Splits is broker.Splits, as far as the node has applied the log.
func (n *Node) Splits() lineup.Splits { return n.applied.splits }

// tellSplits goes before each State, so that no edge has a commit number from after a split that it does not know.
func (n *Node) tellSplits(e *Edge) {
	if m := n.applied.splits.Frame(&n.applied.lineups); m.Map != nil && m != e.splits {
		e.splits = m
		e.send(m.Append(nil))
	}
}

// HearFrom is told that another group's primary serves. A child that does has committed an entry, so
// a quorum of it holds the log through the fork, and its parent may write checkpoints again.
func (s Succession) HearFrom(group int) {
	n := s.n
	t, a := n.term, &n.applied
	if t == nil || t.forking.settling || group == 0 || group != a.splits.Newborn(&a.lineups) {
		return
	}
	t.forking.settling = true
	n.commit(sender{numbers: 1}, broker.AppendSettle(nil, a.lineups.Next.Number), func(wire.Commit, error) { t.forking.settling = false })
}
