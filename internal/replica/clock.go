package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Clock returns the node's knowledge of the cluster's times. Its host passes on what peers and edges say of them.
func (n *Node) Clock() *clock.Keeper { return n.clock }

// loggedTime is clock.Config.Log.
func (n *Node) loggedTime() clock.Log {
	log := clock.Log{Count: clock.Count{Skipped: n.applied.timing.Skipped}, Lead: n.applied.timing.Lead}
	if n.vsr != nil {
		log.Clock = time.Duration(n.vsr.Head().Clock) * time.Millisecond
		log.Following = n.term == nil && n.vsr.Serving()
		log.Cold = n.applied.dates.op < n.vsr.ColdOpening()
	}
	if n.term != nil {
		log.Lead, log.Leading = n.term.stamps.logged.Lead, true
	}
	return log
}

// A stamper decides what a primary's entries say of the time.
type stamper struct {
	clock  *clock.Keeper
	grace  func() time.Duration // vsr.Replica.Grace
	logged broker.Timing        // as of the last entry
}

// wanted returns what the log should say of the time from the next entry on.
func (s *stamper) wanted() broker.Timing {
	wanted := s.logged
	wanted.Lead = s.clock.OverDate()
	wanted.Skipped = s.clock.Now().Skipped
	// The margin is a quarter more than is needed, so that commits can slow down further without a new command each time.
	if needed := max(0, s.grace()-wire.MaxGrace); needed > wanted.Margin || needed < wanted.Margin/2 {
		wanted.Margin = (needed + needed/4 + time.Millisecond - 1).Truncate(time.Millisecond)
	}
	return wanted
}

// wantsEntry reports whether the log must be told of the time, though no command waits. settled says that every entry is applied.
func (s *stamper) wantsEntry(settled bool) bool {
	logged, wanted := s.logged, s.wanted()
	return logged.Lead != wanted.Lead || logged.Skipped != wanted.Skipped || !s.clock.IsTold() && settled
}

// stamp gives a proposal its clock, and what has changed of the timing.
func (n *Node) stamp(p *proposal) {
	t, wanted := n.term, n.term.stamps.wanted()
	n.vsr.Mark(uint8(t.format), n.clock.Now().Millis())
	var commands int
	p.buf, commands = broker.AppendTiming(p.buf, t.stamps.logged, wanted)
	p.numbers, t.stamps.logged = p.numbers+commands, wanted
}

// quorumSeen is how recently an entry must have been applied for the next one to
// be expected to commit at once.
const quorumSeen = 5 * time.Millisecond

// mayStamp reports whether a proposal may be given its time now, or must follow an empty entry.
//
// Deadlines are judged by that time, so it must not be set while the quorum may be gone: the entry
// would then commit whenever the cluster came back, and still look punctual. A change of the
// timing comes at the end of its entry, too late for the writes in it.
func (s *stamper) mayStamp(p *proposal, sinceApplied time.Duration) bool {
	if s.logged.Skipped != s.clock.Now().Skipped {
		return false
	}
	return !slices.ContainsFunc(p.senders, func(from sender) bool { return from.deadlines }) ||
		sinceApplied <= quorumSeen && s.wanted().Margin == s.logged.Margin
}

// loggedDates watches the dates of the entries that a node applies. They show a step that no node ran through.
type loggedDates struct {
	op   vsr.Op // of the last entry that has a date, or 0 if none has been applied
	last time.Duration
	fall fall // the latest
}

// A fall is an entry that is dated before the one before it. It was made at a time of the expiry clock.
type fall struct{ by, at time.Duration }

func (d *loggedDates) note(h *vsr.Header, timing broker.Timing) {
	clock := time.Duration(h.Clock) * time.Millisecond
	date := clock - timing.Lead
	if by := d.last - date; by > broker.LeadTolerance {
		d.fall = fall{by, clock - timing.Skipped}
	}
	d.op, d.last = h.Op, date
}

// A DateStatus is what an operator should know of a node's clocks.
type DateStatus struct {
	Off time.Duration // this machine's wall clock less the cluster's date
	// Step is the date's last jump since the node started, or else its last fall in the entries that the node has applied, or 0. It was Ago.
	Step, Ago time.Duration
	SeamAhead time.Duration // see clock.Keeper.SeamAhead
}

// DateStatus returns it.
func (n *Node) DateStatus() DateStatus {
	s := DateStatus{Off: n.config.Wall().Sub(n.Date())}
	if n.applied.dates.last == time.Duration(n.vsr.Head().Clock)*time.Millisecond-n.applied.timing.Lead { // or else the lead is not the last entry's
		s.SeamAhead = n.clock.SeamAhead()
	}
	if step, ago := n.clock.LastStep(); step != 0 {
		s.Step, s.Ago = step, ago
	} else if f, now := n.applied.dates.fall, n.clock.Now().Clock; f.by != 0 && now != 0 {
		s.Step, s.Ago = -f.by, max(0, now-n.applied.timing.Skipped-f.at)
	}
	return s
}

// Date returns the cluster's date, by which records are dated and certificates judged.
func (n *Node) Date() time.Time { return n.clock.Date() }
