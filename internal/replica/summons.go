package replica

import "corvale.example/harrowgate/internal/proto/wire"

// summon has a primary pass the broker's summons on to every edge, since it does not know which one has a connection.
func (n *Node) summon(connections []wire.SessionID) {
	if len(connections) == 0 {
		return
	}
	frame := (&wire.Summons{Connections: connections}).Append(nil)
	for _, e := range n.edges.list {
		e.send(frame)
	}
}
