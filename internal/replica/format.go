package replica

import (
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// ErrOldFormat means that a peer cannot take part in the cluster's format.
var ErrOldFormat = errors.New("upgrade it")

// formats is what the node's peers understand.
type formats struct {
	peers [vsr.MaxReplicas]wire.Format // 0 while a peer is not connected
	edges [wire.LatestFormat + 1]int   // links, by format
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

// raiseFormat proposes the first entry of a newer format once nobody would be
// left behind. If the view ends before that entry commits, nothing has changed.
func (n *Node) raiseFormat() {
	t := n.term
	if t == nil || t.format >= n.config.Format {
		return
	}
	now := n.host.Now()
	if n.Format() < wire.OldestFormat && n.vsr.InFlight() == 0 && n.vsr.CanPropose() {
		n.seal(t.newProposal(now), now) // no edge is served until the log has left format 1
	}
	if replicas, edgeLinks := n.FormatLaggards(); len(replicas)+edgeLinks > 0 {
		t.heldBack = now
	} else if now-t.heldBack >= n.config.SwitchAfter && n.vsr.CanPropose() {
		t.format = n.config.Format
		n.seal(t.newProposal(now), now)
	}
}
