package replica

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

// This file logs the facts of broker.InheritedLimits. The first group begins, because an operator
// changes the limits of every group without the directory for as long as that group has none.

// inheriting is how far one term of the first group's primary has come with that.
type inheriting struct {
	busy    bool
	settled bool // each change of limits that was queued in the older format has been applied
}

// inheritLimits takes the next step, in the first group.
func (n *Node) inheritLimits() {
	t, facts := n.term, n.applied.inherited
	if t == nil || t.inheriting.busy || len(facts) == 0 {
		return
	}
	commands, count := broker.AppendAdopt(nil, facts, nil), len(facts)
	if !t.inheriting.settled {
		commands, count = broker.AppendConfigure(nil, broker.Limits{}, 0), 1 // it changes nothing
	}
	t.inheriting.busy = true
	n.commit(sender{numbers: count}, commands, func(_ wire.Commit, err error) { t.inheriting = inheriting{settled: err == nil} })
}

// withOwnLimits puts the group's inherited facts before those that another group has sent, so that a stricter limit does not replace its own.
func (n *Node) withOwnLimits(sent []directory.Fact) []directory.Fact {
	if !slices.ContainsFunc(sent, broker.IsInherited) {
		return sent
	}
	return slices.Concat(n.applied.inherited, sent)
}
