package replica

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/grant"
)

// An entry takes no further batch beyond fullBytes. Each stage of the pipeline takes an entry whole, so only
// many small ones keep all the stages busy. Batches have patience only while the pipeline has time to spare.
// An entry may always hold what arrives within the edges' pace, or a group would spend most on packets just when it is busiest.
const fullBytes, fullPatientBytes = 96 << 10, 512 << 10

// hasRoom reports whether a proposal takes a sender's commands.
func (p *proposal) hasRoom(s *sender, paceBytes, entryBytes int) bool {
	limit := min(max(fullBytes, paceBytes), fullPatientBytes)
	if min(p.patience, s.patience) > 0 {
		limit = fullPatientBytes
	}
	return p.commandBytes()+s.size <= min(entryBytes, limit)
}

// ripe reports whether the first proposal has waited enough for more commands. An entry costs each
// replica packets and a sync, however small it is, so a busy primary keeps to the pace that it gives the edges.
// Where commits are quick that would be much of a write's wait, so it never waits for over half of one.
// A pause comes beside that, and ends at the first event or tick after its time. Edges that send in turns have done the waiting themselves.
func (n *Node) ripe(now time.Duration) bool {
	t := n.term
	since := now - t.proposed
	paced := n.vsr.InFlight() == 0 || since > min(t.grants.Pace(n.sharing), n.vsr.Quickest()/2)
	p := t.queue[0]
	switch {
	case len(t.queue) > 1 || p.ripened:
		return true
	case p.gathered != 0:
		return paced
	case p.patience == wire.MaxPatience && t.gathering.awaits(now):
		return false
	}
	return paced && since >= n.pause(p)
}

// pause returns the least time between the last entry and that of a proposal which is not full.
func (n *Node) pause(p *proposal) time.Duration {
	// The pause ends only with the next event or tick, so it leaves a part of the patience for that.
	pause := p.patience / 2
	if p.patience < wire.MaxPatience && n.vsr.InFlight() == 0 {
		pause = 0 // no event need come before the next tick, which is too late
	}
	// On a shared machine, the time in which this group's pipeline is empty is the other groups'.
	// A writer whose batches come one at a time has no company to wait for.
	if n.sharing > 1 && n.term.joined {
		pause = max(pause, min(n.term.grants.Pace(n.sharing), grant.Slack))
	}
	return pause
}

// restingSilence is how long a backup may go without a beat from its primary, and still tick slowly.
const restingSilence = 40 * time.Millisecond

// TickPeriod returns how long the host may wait before the next Tick. Nobody waits for
// the ticks of a backup that hears its primary and serves no reader, so it needs half as many. A node at rest needs
// far fewer, but any event may end that, and a host that waits for over a beat must ask again after each.
func (n *Node) TickPeriod() time.Duration {
	awaited := n.term != nil && len(n.term.queue)+len(n.term.unlogged) > 0 || n.reads.HasReaders() || n.reads.IsIndexing()
	if rest := n.vsr.Outlook().Rest; rest > 0 && !awaited {
		return rest
	}
	if n.term != nil || !n.serving() || n.reads.HasReaders() || !n.health.InStep(n.config.Index) {
		return TickInterval
	}
	if status := n.vsr.Status(); status.Primary < 0 || status.Unheard > restingSilence {
		return TickInterval
	}
	return 2 * TickInterval
}
