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

// A FormatGate knows which formats the other nodes understand, and so when the cluster may turn to a newer one.
type FormatGate struct {
	log             *applied
	now             func() time.Duration
	newest          wire.Format
	index, replicas int
	oneOfSeveral    bool // by its certificate, which a split does not change

	peers [vsr.MaxReplicas]wire.Format // 0 while a peer is not connected
	edges [wire.LatestFormat + 1]int   // links, by format
	// othersUntil is how long the other groups count as ready for this node's newest format.
	othersUntil time.Duration
}

// Formats returns the node's gate. Its host passes on what peers and edges say that they understand.
func (n *Node) Formats() *FormatGate { return &n.formats }

// PeerUp says that a peer has connected, and which formats it understands.
// That holds until Node.PeerDown.
func (g *FormatGate) PeerUp(peer int, speaks wire.Format) { g.peers[peer] = speaks }

// Format returns the cluster's format, as far as this node has applied the log.
func (n *Node) Format() wire.Format { return n.applied.Format }

// check refuses a peer that the cluster has left behind.
func (g *FormatGate) check(speaks wire.Format) error {
	if needed := max(g.log.Format, wire.OldestFormat); speaks < needed {
		return fmt.Errorf("it understands only format %d, and the cluster needs format %d: %w", speaks, needed, ErrOldFormat)
	}
	return nil
}

// laggards returns who keeps the cluster from this node's newest format:
// replicas that are older or away, and the number of links from older edges.
func (g *FormatGate) laggards() (replicas []int, edgeLinks int) {
	if g.log.Format >= g.newest {
		return nil, 0
	}
	for peer, speaks := range g.peers[:g.replicas] {
		if peer != g.index && speaks < g.newest {
			replicas = append(replicas, peer)
		}
	}
	for _, links := range g.edges[:g.newest] {
		edgeLinks += links
	}
	return replicas, edgeLinks
}

// HearOfOthers takes an edge's wire.Others.
func (g *FormatGate) HearOfOthers(ready wire.Format) {
	if ready >= g.newest {
		g.othersUntil = g.now() + othersLife
	}
}

// awaitsOthers reports whether another group may keep this one from a newer format. An edge
// serves them all, so once any has switched, no edge can be rolled back.
func (g *FormatGate) awaitsOthers() bool {
	several := g.oneOfSeveral || g.log.splits.Map.Version() > 0
	return several && g.log.Format < g.newest && g.now() >= g.othersUntil
}

// isReady reports whether every node that has or will have this group's log understands the newest format.
// The primary cannot tell that of the replicas of a planned resize or split, so it waits until they have taken over.
func (g *FormatGate) isReady() bool {
	replicas, edgeLinks := g.laggards()
	return len(replicas)+edgeLinks == 0 && g.log.lineups.Next.Number == 0
}

// readyFor returns a primary's wire.State.Ready.
func (g *FormatGate) readyFor() wire.Format {
	if g.log.Format >= g.newest || !g.isReady() {
		return 0
	}
	return g.newest
}

// termFormat returns the format in which a new primary proposes. A log from before wire.OldestFormat was
// stopped for its upgrade, so it has no node to wait for. Nobody is served until it is in the newest
// format that every connected replica and edge understands.
func (g *FormatGate) termFormat() wire.Format {
	if g.log.Format >= wire.OldestFormat {
		return g.log.Format
	}
	format := g.newest
	for _, speaks := range g.peers {
		if speaks >= wire.OldestFormat {
			format = min(format, speaks)
		}
	}
	for speaks := wire.OldestFormat; speaks < format; speaks++ {
		if g.edges[speaks] > 0 {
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
	if t.format >= n.formats.newest {
		return
	}
	if !n.formats.isReady() || n.formats.awaitsOthers() {
		t.heldBack = now
	} else if now-t.heldBack >= n.config.SwitchAfter && n.vsr.CanPropose() {
		t.format = n.formats.newest
		n.seal(t.newProposal(now), now)
	}
}
