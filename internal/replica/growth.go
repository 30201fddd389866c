package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// Package capacity decides how far the tables grow. This file gives it the replicas' memory, and logs what it says.

// SmallestMemory returns the replica that has the least memory for its tables, and how much. One that is down
// counts with its last report, and not at all if this process has had none. The result is 0 if no replica has said.
func (n *Node) SmallestMemory() (replica int, memory int64) {
	replica, memory = n.config.Index, n.config.TableMemory()
	for peer := range n.config.Replicas {
		if theirs := n.vsr.Sight(peer).Note.TableMemory; peer != n.config.Index && theirs > 0 && (memory == 0 || theirs < memory) {
			replica, memory = peer, theirs
		}
	}
	return replica, memory
}

// growTables logs higher limits when they are due. Only one such command is under way at a time.
func (n *Node) growTables() {
	t := n.term
	if t == nil || t.growing || t.full || !n.applied.Configured {
		return
	}
	_, memory := n.SmallestMemory()
	if limits, worthwhile := n.applied.gauges.Plan(memory); worthwhile {
		t.growing = true
		n.commit(sender{numbers: 1}, broker.AppendGrow(nil, limits), func(wire.Commit, error) { t.growing = false })
	}
}
