package replica

import (
	"iter"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

// A Courier connects a node to a directory.Carrier. Its methods are called as the node's are, one at a time.
type Courier struct {
	*directory.Carrier
	node  *Node
	log   *carriedLog
	first bool // the node is of the first group
}

// NewCourier returns the node's courier. The group takes no revocation of the names in own from other groups.
// Those are its own replicas: after a restore it may be running on certificates that it had replaced.
func NewCourier(n *Node, config directory.Config, own []wire.Key) Courier {
	log := &carriedLog{node: n, own: own}
	return Courier{directory.NewCarrier(config, log), n, log, config.Group == 0}
}

// Wants reports whether the group lacks a revocation from elsewhere, and would take it.
func (c Courier) Wants(r wire.Revocation) bool { return c.log.Wants(r) }

// Tick is the Carrier's, with the groups that splits have added.
func (c Courier) Tick(now time.Duration) []directory.Message {
	if c.first {
		c.node.inheritLimits()
	}
	known := c.node.applied.splits.Map
	if known != nil {
		c.Grow(known.Count())
	}
	questions := c.Carrier.Tick(now)
	for i := range questions {
		questions[i].Splits = known.Version()
	}
	return questions
}

// Receive is the Carrier's, and also passes the map of groups on. A group that had no part in a split learns of the child from its first question.
func (c Courier) Receive(m directory.Message) (directory.Message, bool) {
	c.Grow(m.From + 1)
	c.node.hearFromGroup(m.From, m.Map)
	answer, ok := c.Carrier.Receive(m)
	if known := c.node.applied.splits.Map; ok && known.Version() > m.Splits {
		answer.Map = known
	}
	return answer, ok
}

// Send gives a wire.Carry frame to one edge. It is drawn at random, so no single edge can keep two groups apart.
func (c Courier) Send(frame []byte) {
	edges := slices.DeleteFunc(slices.Clone(c.node.edges.list), func(e *Edge) bool { return !e.pinged })
	if len(edges) > 0 {
		edges[c.node.host.Random()%uint64(len(edges))].send(frame)
	}
}

// carriedLog implements directory.Log.
type carriedLog struct {
	node *Node
	own  []wire.Key
	term *term
	id   uint64 // of term
}

func (l *carriedLog) Term() uint64 {
	n := l.node
	if n.term == nil || !n.applied.Configured || !n.serving() || n.Format() < wire.OldestFormat {
		return 0
	}
	if l.term != n.term {
		l.term, l.id = n.term, n.host.Random()|1
	}
	return l.id
}

func (l *carriedLog) Commit() wire.Commit { return l.node.applied.commit }

func (l *carriedLog) Directory() directory.Directory { return l.node.applied.shared.Directory }

func (l *carriedLog) RevocationsSum() uint64 { return l.node.applied.shared.RevocationsSum }

func (l *carriedLog) RevocationsAfter(commit wire.Commit) iter.Seq2[wire.Commit, wire.Revocation] {
	return func(yield func(wire.Commit, wire.Revocation) bool) {
		for _, v := range l.node.applied.revocations.After(commit) {
			if !yield(v.Commit, v.Revocation) {
				return
			}
		}
	}
}

func (l *carriedLog) Wants(r wire.Revocation) bool {
	return r.IssuedBefore > l.node.Revocations().RevokedBefore(r.Key) && !slices.Contains(l.own, r.Key)
}

func (l *carriedLog) Adopt(facts []directory.Fact, revocations []wire.Revocation, done func(error)) {
	facts = l.node.withOwnLimits(facts)
	l.node.Commit(broker.AppendAdopt(nil, facts, revocations), len(facts)+len(revocations), func(_ wire.Commit, err error) { done(err) })
}
