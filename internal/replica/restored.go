package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/past"
)

// A restored log looks like one that has had a power cut. But the host may know better, from what
// lies outside the log (Config.Past). A primary puts that in the log, before any client's command.

// A restore is a cold start from copies alone. Its voters keep it in mind until they see it
// in the log, so that it is declared once, whichever of them leads by then.
type restore struct {
	end wire.Commit // where the copy ended, or 0 if there is nothing to declare
	due bool        // the cold start has proved to be a restore
}

// watchRestore follows each event.
func (n *Node) watchRestore() {
	r := &n.restore
	if r.end == 0 || !n.vsr.Serving() {
		return
	}
	if !r.due && n.vsr.StartedRestored() {
		r.due = true
		if skips := n.applied.skips; len(skips) > 0 { // another replica's copy may have been newer
			r.end = max(r.end, skips[len(skips)-1].From)
		}
	}
	// A copy among originals has lost nothing. A later checkpoint may hide the declaration, and its source knows better.
	if !r.due || max(n.applied.restored, n.applied.loaded) > r.end {
		*r = restore{}
	}
}

// rollbackLife is how long a backup keeps a rollback in mind, in case the primary fails before it has logged the doubt.
const rollbackLife = time.Minute

// A rollback is a restore that left the replicas no trace, and that an edge has given away: it has
// heard of a commit number that the log skipped. A client's number would not do, since it may be made up.
type rollback struct {
	end   wire.Commit // where the copy ended, or 0
	found time.Duration
}

// watchRollback follows an edge's first ping, and each skip that the log has applied.
func (n *Node) watchRollback(edges ...*Edge) {
	for _, e := range edges {
		if skip, found := n.applied.skips.Find(e.firstHeard); found && skip.From > n.rollback.end {
			n.rollback = rollback{skip.From, n.host.Now()}
		}
	}
}

// doubtsHolds reports that the log may have lost holds, and does not say so yet.
func (n *Node) doubtsHolds() bool {
	if r := n.restore; r.due && n.applied.doubted <= r.end {
		return true
	}
	r := n.rollback // a later checkpoint may hide the doubt, and its source knows better
	return r.end != 0 && max(n.applied.doubted, n.applied.loaded) <= r.end && n.host.Now()-r.found < rollbackLife
}

// tellPast logs each thing once in a term, as soon as the format allows.
func (n *Node) tellPast() {
	t, r := n.term, n.restore
	if t == nil || t.format < wire.Format3 {
		return
	}
	// The mark holds nothing before format 4, but an operator can already answer it.
	if !t.toldDoubt && n.config.HasOperator && n.doubtsHolds() {
		t.toldDoubt = true
		n.enqueue(sender{numbers: 1}, broker.AppendFollow(nil, 0, broker.Unsure, nil))
	}
	if t.format < wire.Format4 {
		return
	}
	if !t.toldStarts {
		t.toldStarts = true
		for _, s := range n.Starts().UntoldBy(n.applied.skips) {
			n.enqueue(sender{numbers: 1}, broker.AppendBranch(nil, s.First, s.Shared))
		}
	}
	if !t.toldRestore && r.due {
		t.toldRestore = true
		n.enqueue(sender{numbers: 1}, broker.AppendRestored(nil, r.end))
	}
}

// shared is fetches.Config.Shared. Reads are served from the skip on, and its branches
// are logged after it, so the answer also counts those that this node has yet to apply.
func (n *Node) shared(position wire.Commit) wire.Commit {
	skips := n.applied.skips
	for _, s := range n.Starts().UntoldBy(skips) {
		skips, _ = skips.Branched(s.First, s.Shared)
	}
	return skips.Shared(position)
}

// Starts returns those that the host knew of, and that peers have told of since.
func (n *Node) Starts() past.Starts { return n.config.Past.Starts }

// HearStarts takes a peer's Starts, and reports whether any was new. A replica on a new machine has no others.
func (n *Node) HearStarts(starts past.Starts) (news bool) {
	known := n.config.Past.Starts
	n.config.Past.Starts = known.With(starts)
	if slices.Equal(known, n.config.Past.Starts) {
		return false
	}
	if n.term != nil {
		n.term.toldStarts = false
	}
	n.proceed()
	return true
}

// ServedSkips returns the skips of the log that the node has applied, and whether it is serving that log.
func (n *Node) ServedSkips() (skips wire.Skips, serving bool) {
	return n.applied.skips, n.vsr.Serving()
}

// Doubted is broker.Doubted, as far as the node has applied the log.
func (n *Node) Doubted() wire.Commit { return n.applied.doubted }

// Naming is broker.Naming, as far as the node has applied the log.
func (n *Node) Naming() broker.Naming { return n.applied.naming }
