package replica

import (
	"errors"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ErrOldFormat means that a peer cannot take part in the cluster's format.
var ErrOldFormat = errors.New("upgrade it")

// othersLife is how long an edge's word on the other groups holds. It comes four times a second.
const othersLife = time.Second

// formats is what the node's peers understand.
type formats struct {
	peers [vsr.MaxReplicas]wire.Format // 0 while a peer is not connected
	edges [wire.LatestFormat + 1]int   // links, by format
	// othersUntil is how long the other groups count as ready for this node's newest format.
	othersUntil time.Duration
}

// PeerUp says that a peer has connected, and which formats it understands.
// That holds until PeerDown.
func (n *Node) PeerUp(peer int, speaks wire.Format) { n.formats.peers[peer] = speaks }

// Format returns the cluster's format, as far as this node has applied the log.
func (n *Node) Format() wire.Format { return n.applied.Format }

// checkFormat refuses a peer that the cluster has left behind.
func (n *Node) checkFormat(speaks wire.Format) error {
	if needed := max(n.Format(), wire.OldestFormat); speaks < needed {
		return fmt.Errorf("it understands only format %d, and the cluster needs format %d: %w", speaks, needed, ErrOldFormat)
	}
	return nil
}

// FormatLaggards returns who keeps the cluster from this node's newest format:
// replicas that are older or away, and the number of links from older edges.
func (n *Node) FormatLaggards() (replicas []int, edgeLinks int) {
	if n.Format() >= n.config.Format {
		return nil, 0
	}
	for peer, speaks := range n.formats.peers[:n.config.Replicas] {
		if peer != n.config.Index && speaks < n.config.Format {
			replicas = append(replicas, peer)
		}
	}
	for _, links := range n.formats.edges[:n.config.Format] {
		edgeLinks += links
	}
	return replicas, edgeLinks
}

// HearOfOthers takes an edge's wire.Others.
func (n *Node) HearOfOthers(ready wire.Format) {
	if ready >= n.config.Format {
		n.formats.othersUntil = n.host.Now() + othersLife
	}
}

// awaitsOthers reports whether another group may keep this one from a newer format. An edge
// serves them all, so once any has switched, no edge can be rolled back.
func (n *Node) awaitsOthers() bool {
	return n.config.OneOfSeveral && n.Format() < n.config.Format && n.host.Now() >= n.formats.othersUntil
}

// readyFor returns wire.State.Ready.
func (n *Node) readyFor() wire.Format {
	if replicas, edgeLinks := n.FormatLaggards(); n.term == nil || n.Format() >= n.config.Format || len(replicas)+edgeLinks > 0 {
		return 0
	}
	return n.config.Format
}

// termFormat returns the format in which a new primary proposes. A log from before wire.OldestFormat was
// stopped for its upgrade, so it has no node to wait for. Nobody is served until it is in the newest
// format that every connected replica and edge understands.
func (n *Node) termFormat() wire.Format {
	if n.Format() >= wire.OldestFormat {
		return n.Format()
	}
	format := n.config.Format
	for _, speaks := range n.formats.peers {
		if speaks >= wire.OldestFormat {
			format = min(format, speaks)
		}
	}
	for speaks := wire.OldestFormat; speaks < format; speaks++ {
		if n.formats.edges[speaks] > 0 {
			return speaks
		}
	}
	return format
}

// raiseFormat proposes the first entry of a newer format once nobody would be
// left behind. If the view ends before that entry commits, nothing has changed.
func (n *Node) raiseFormat() {
	t := n.term
	if t == nil {
		return
	}
	now := n.host.Now()
	if t.format > n.Format() && t.unapplied == nil && len(t.queue) == 0 && n.vsr.CanPropose() {
		n.seal(t.newProposal(now), now) // see termFormat
	}
	if t.format >= n.config.Format {
		return
	}
	if replicas, edgeLinks := n.FormatLaggards(); len(replicas)+edgeLinks > 0 || n.awaitsOthers() {
		t.heldBack = now
	} else if now-t.heldBack >= n.config.SwitchAfter && n.vsr.CanPropose() {
		t.format = n.config.Format
		n.seal(t.newProposal(now), now)
	}
}
