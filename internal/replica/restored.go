package replica

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A restored log looks like one that has had a power cut. But the host may know better, from what
// lies outside the log (Config.Past). A primary puts that in the log, before any client's command.

// tellPast does so once in a term, as soon as the format allows.
func (n *Node) tellPast() {
	t, h := n.term, &n.history
	if t == nil || t.toldPast || t.format < wire.Format4 {
		return
	}
	t.toldPast = true
	for _, s := range n.config.Past.Starts {
		if skips := n.applied.skips; skips.Holds(s.First) && skips.Shared(s.First) > s.Shared {
			n.enqueue(sender{numbers: 1}, broker.AppendBranch(nil, s.First, s.Shared))
		}
	}
	// One copy among replicas that kept running has lost nothing.
	if h.copyEnd != 0 && n.vsr.JoinedCold() {
		if n.config.HoldsCommands && n.applied.doubted <= h.copyEnd { // or an earlier primary has done this
			n.enqueue(sender{numbers: 1}, broker.AppendFollow(nil, 0, broker.Unsure, nil))
		}
		n.commit(sender{numbers: 1}, broker.AppendRestored(nil, h.copyEnd), func(_ wire.Commit, err error) {
			if err == nil {
				h.copyEnd = 0
			}
		})
	}
}

// ServedSkips returns the skips of the log that the node has applied, and whether it is serving that log.
func (n *Node) ServedSkips() (skips wire.Skips, serving bool) {
	return n.applied.skips, n.vsr.Serving()
}

// Doubted is broker.Doubted, as far as the node has applied the log.
func (n *Node) Doubted() wire.Commit { return n.applied.doubted }
