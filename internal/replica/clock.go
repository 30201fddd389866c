package replica

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// The cluster keeps two times. Its date follows the replicas' wall clocks: see date.go.
// Its clock, by which deadlines are judged, starts from the date and from then on counts
// real time, however wall clocks are set. Every node that knows the clock counts it on and
// tells the others, and the highest count holds, so it outlasts any fault that leaves one
// replica or edge running. Entries carry the clock, and the log says how far it leads the date.
const (
	// slewShare of the time that passes may be gained or lost to keep step with the date.
	slewShare = 10_000
	// brakeShare may be lost once the clock is half way to a new lead. The fastest oscillator among the nodes
	// sets the rate, and time daemons put up with one that is so much too fast.
	brakeShare = 2000
	// unknownOutage is how long the cluster is taken to have been down, if nothing kept
	// running and the wall clocks were set back meanwhile.
	unknownOutage = 24 * time.Hour
	// A backup that has served for checkSpreads, and whose count is not behind the date of all wall clocks, needs no check of its own.
	checkSpreads = 2 * time.Second
)

// A clock is a node's count of the cluster's.
type clock struct {
	known    bool
	checked  bool          // against the date, after a cold start
	origin   time.Duration // the cluster's clock when Config.Elapsed was 0
	slewedAt time.Duration

	servingFrom time.Duration // as a backup, while unchecked
}

// Counted returns the cluster's clock for a peer's HearClock, or 0 if this node does not know it.
func (n *Node) Counted() uint64 {
	if !n.clock.known {
		return 0
	}
	return uint64(n.clock.origin + n.config.Elapsed())
}

// HearClock takes another node's count of the cluster's clock, in nanoseconds. Delay on the
// way only lowers it, and 0 is no count.
func (n *Node) HearClock(count uint64) {
	now, c := n.config.Elapsed(), &n.clock
	switch origin := time.Duration(count) - now; {
	case count == 0:
	case c.known:
		c.origin = max(c.origin, origin)
	default:
		if n.vsr.Serving() && n.Format() < wire.Format3 && n.dateMayRaiseClock() {
			origin = max(origin, n.clockOrigin(now)) // it has gone by the date until now
		}
		*c = clock{known: true, origin: origin, slewedAt: now}
	}
}

// checkClock makes sure that the clock has lost no time in a cold start. The only count to outlast
// the outage may be one that waited in a socket, and then the date knows better.
// Only a primary may act on that. A backup can lack the newest lead, and no later cold start would repeat its raise.
func (n *Node) checkClock() {
	now, c := n.config.Elapsed(), &n.clock
	switch {
	case c.checked:
	case !c.known || !n.vsr.Serving() || !n.vsr.StartedCold():
		c.servingFrom = now
	case n.term != nil:
		c.origin, c.checked = max(c.origin, n.lastMedian(now).plausible+n.loggedLead()), true
	default:
		c.checked = now-c.servingFrom >= checkSpreads && n.wallClocksHeard() == n.config.Replicas &&
			c.origin >= n.median(now).plausible+n.loggedLead()-broker.LeadTolerance
	}
}

// clockOrigin guesses it if this node has yet to hear the clock. In format 2 the clock is the date.
func (n *Node) clockOrigin(now time.Duration) time.Duration {
	if n.clock.known {
		return n.clock.origin
	}
	return n.dateOrigin(now) + n.loggedLead()
}

// loggedLead returns the lead as of the last entry that this node has proposed or applied.
func (n *Node) loggedLead() time.Duration {
	if n.term != nil {
		return n.term.lead
	}
	return n.applied.lead
}

// startClock makes sure that a primary in format 3 knows the clock, and that the log is not ahead of it.
func (n *Node) startClock() {
	if n.term == nil || n.term.format < wire.Format3 {
		return
	}
	head := n.vsr.Head()
	last := time.Duration(head.Clock) * time.Millisecond
	if !n.clock.known {
		now := n.config.Elapsed()
		// Nothing has counted the outage, and a deadline must be judged by the latest that the time can be.
		guess := max(n.dateOrigin(now), n.lastMedian(now).high) + n.loggedLead() + now
		if last-guess > broker.LeadTolerance && wire.Format(head.Format) >= wire.Format3 {
			guess = last + unknownOutage
		}
		n.HearClock(uint64(max(guess, 1)))
	}
	n.HearClock(uint64(last))
	n.checkClock()
}

func (n *Node) clockMillis() uint64 {
	n.startClock()
	return n.presentClock()
}

// presentClock returns the clock, or a guess at it, in milliseconds.
func (n *Node) presentClock() uint64 {
	now := n.config.Elapsed()
	return uint64(max(0, (n.clockOrigin(now) + now).Milliseconds()))
}

// toldClock returns the clock and its lead for the edges, in milliseconds. Both leave out the day of an unknown outage
// until it has been committed. Another cold start could lose that day, and so add it to every deadline that was set by it.
func (n *Node) toldClock() (clock uint64, lead int64) {
	clock, lead = n.clockMillis(), n.lead().Milliseconds()
	if unsure := lead - n.applied.lead.Milliseconds(); unsure > unknownOutage.Milliseconds()/2 {
		return clock - min(clock, uint64(unsure)), lead - unsure
	}
	return clock, lead
}

// leadError returns how far the log's lead is from dating entries rightly.
func (n *Node) leadError() time.Duration {
	if !n.clock.known {
		return 0
	}
	return n.clock.origin - n.dateOrigin(n.config.Elapsed()) - n.loggedLead()
}

// lead returns how far the clock is ahead of the date: what the log says, or soon will.
func (n *Node) lead() time.Duration {
	if off := n.leadError().Truncate(time.Millisecond); off.Abs() > broker.LeadTolerance {
		return n.loggedLead() + off
	}
	return n.loggedLead()
}

// leadIsWrong reports whether the next entry must give a new lead.
func (n *Node) leadIsWrong() bool {
	return n.term.format >= wire.Format3 && n.lead() != n.term.lead
}

// stamp gives a proposal its clock, and a new lead if that is needed.
func (n *Node) stamp(p *proposal) {
	n.vsr.Mark(uint8(n.term.format), n.clockMillis())
	if n.leadIsWrong() {
		n.term.lead = n.lead()
		p.buf, p.numbers = broker.AppendLead(p.buf, n.term.lead), p.numbers+1
	}
}

// tickClocks follows the wall clocks. Small differences are slewed away, so that drift needs no new lead.
func (n *Node) tickClocks() {
	now, c := n.config.Elapsed(), &n.clock
	n.tickDate(now)
	n.checkClock()
	off, most := n.leadError(), (now-c.slewedAt)/slewShare
	if off > broker.LeadTolerance/2 {
		most = (now - c.slewedAt) / brakeShare
	}
	if off.Abs() <= broker.LeadTolerance {
		c.origin -= min(max(off, -most), most)
	}
	c.slewedAt = now
}

// quorumSeen is how recently an entry must have been applied for the next one to
// be expected to commit at once.
const quorumSeen = 5 * time.Millisecond

// mayStamp reports whether a proposal may be given its time now. Deadlines are
// judged by that time, so it must not be set while the quorum may be gone: the
// entry would then commit whenever the cluster came back, and still look punctual.
func (t *term) mayStamp(p *proposal, now time.Duration) bool {
	return now-t.delivered <= quorumSeen || !slices.ContainsFunc(p.senders, func(s sender) bool { return s.deadlines })
}
