package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A barrier shows that its primary still led after it was sent. None is logged: strangers
// can cause them, a full disk has no room for them, and a stalled one would hold up readers. The
// primary waits until a quorum has answered a later heartbeat, and gives its present commit number and expiry clock.
type unlogged struct {
	beat     uint64
	from     *Edge
	batch    wire.Batch // with whatever else was refused beside the barrier
	division *division
}

// confirmLater takes refused commands among which is a barrier. They count against the edge's peeks.
func (n *Node) confirmLater(from *Edge, b *wire.Batch, d *division) error {
	if err := from.addPeek(b); err != nil {
		return err
	}
	n.term.unlogged = append(n.term.unlogged, unlogged{n.vsr.AskForBeats(), from, *b, d})
	return nil
}

func (n *Node) confirmBarriers() {
	for t := n.term; t != nil && !t.forking.proposed && len(t.unlogged) > 0 && n.vsr.LedAt(t.unlogged[0].beat); t.unlogged = t.unlogged[1:] {
		u := &t.unlogged[0]
		u.from.endPeek(&u.batch)
		clock := n.clock.ExpiryClock()
		answer := func(b *broker.Broker, dst, commands []byte) []byte { return b.PeekAsPrimary(dst, commands, clock) }
		_ = n.peek(u.from, &u.batch, u.division, answer) // it takes the room that it has just left
	}
}

// AskIfLeading is a barrier for an operator's question. Its result reports whether the node is known to have led since this call.
func (n *Node) AskIfLeading() (confirmed func() bool) {
	t := n.term
	if t == nil {
		return func() bool { return false }
	}
	defer n.proceed()
	beat := n.vsr.AskForBeats()
	return func() bool { return n.term == t && !t.forking.proposed && n.vsr.LedAt(beat) }
}
