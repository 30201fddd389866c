package sim

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// clockFaults are those after which the oracle expects less of times.
type clockFaults struct {
	stepped bool // a majority's wall clocks were set, so the cluster's clock may differ from true time
	// wallError is that of the median wall clock. The other two are the sums of its falls and its rises.
	wallError, setBack, setAhead time.Duration
	// lostClockAt is the last time at which no replica knew the cluster's clock. Only
	// the wall clocks may then have been left to say how much time had passed.
	lostClockAt time.Duration
	// mayGuessAhead says that some replicas were left out at such a time, or once the log was
	// datedAhead of the right clocks. The fastest wall clock may then have decided.
	mayGuessAhead, datedAhead bool
	fastest                   time.Duration
	// mayAddDays counts the times that the clock was lost while the log was dated ahead of the true time.
	// latestClock is the highest of any entry, and latestAtLoss what it was at the last of those times.
	mayAddDays                int
	latestClock, latestAtLoss time.Duration
	// longestJump is at least World.jumped.
	longestJump time.Duration
}

// A pulse is what a replica tells its peers of the time.
type pulse struct {
	wall  time.Time
	count uint64
}

func (m *machine) pulse() pulse {
	p := pulse{wall: m.wall()}
	if m.knowsClock() {
		p.count = m.node.Counted()
	}
	return p
}

func (m *machine) knowsClock() bool { return m.node != nil && !m.dead && m.node.Counted() != 0 }

func (m *machine) hear(from int, p pulse) {
	delay := m.w.upTo(m.w.plan.Peers.Delay)
	m.node.PeerClock(from, p.wall.Add(-delay))
	if p.count != 0 {
		m.node.HearClock(p.count - uint64(delay))
	}
}

// tellClock brings an edge's Clock frame, if there is one, ahead of all else on a link.
func (l *link) tellClock(frame wire.Frame) {
	var m wire.Clock
	if len(frame) > 0 && m.Decode(frame.Body()) == nil {
		l.up.put(l.server, 0, func() { l.node.HearClock(m.Millis * uint64(ms)) })
	}
}

// noteLostClock counts no replica that the others have leave to start without.
func (w *World) noteLostClock(absent [vsr.MaxReplicas]bool) {
	if w.now > 0 && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.knowsClock() && !absent[m.index] }) {
		w.oracle.noteLoss()
	}
	if o := w.oracle; absent != [vsr.MaxReplicas]bool{} && (o.lostClockAt == w.now || o.datedAhead) {
		o.mayGuessAhead = true
	}
}

func (o *oracle) noteLoss() {
	w := o.w
	o.lostClockAt = w.now
	// A peer's clock is read a message's delay late.
	ahead := o.latestClock - o.reference.Lead() - epoch - w.now + w.plan.Peers.Delay
	if ahead > broker.LeadTolerance && o.latestClock != o.latestAtLoss {
		o.mayAddDays++
		o.latestAtLoss = o.latestClock
	}
}

// checkClockGain bounds how far the cluster's clock is ahead of the true time, unless most wall clocks were set.
// A jump of a node's monotonic clock adds to its count, and as much to its readings of the others' wall clocks.
func (o *oracle) checkClockGain(e vsr.Entry) {
	w := o.w
	o.longestJump = max(o.longestJump, w.jumped)
	for _, m := range w.machines {
		o.longestJump = max(o.longestJump, m.skew-m.began) // stories make their own
		o.fastest = max(o.fastest, m.wallError)
	}
	for _, edge := range w.edges {
		o.longestJump = max(o.longestJump, edge.proc.skew-edge.proc.began)
	}
	gain := time.Duration(e.Clock)*ms - epoch - w.now
	if w.jumped != 0 {
		// A log that is ahead of the wall clocks makes an uncounted outage count as a day, in place of its length.
		const day = 24 * time.Hour
		gain -= time.Duration(min(int((gain+w.now)/day), o.mayAddDays)) * day
	}
	allowed := 2*o.longestJump + broker.LeadTolerance
	if o.mayGuessAhead {
		allowed += o.fastest
	}
	if !o.stepped && gain > allowed {
		w.failf("op %d has a time that is %v ahead, and monotonic clocks have jumped by %v", e.Op, gain, o.longestJump)
	}
	if date := time.Duration(e.Clock)*ms - o.reference.Lead(); e.Kind == vsr.KindBatch && date-epoch-w.now > broker.LeadTolerance {
		o.datedAhead = true
	}
}

// setClocks makes the wall clocks of some replicas wrong by so much.
func (w *World) setClocks(by time.Duration, machines ...*machine) {
	w.logf("wall clocks of %d replicas are set to %v", len(machines), by)
	w.oracle.stepped = true
	for _, m := range machines {
		m.wallError = by
	}
	w.noteWalls()
}

// noteWalls follows a change of any replica's wall clock.
func (w *World) noteWalls() {
	var errors []time.Duration
	for _, m := range w.machines {
		errors = append(errors, m.wallError)
	}
	slices.Sort(errors)
	o, median := &w.oracle.clockFaults, errors[len(errors)/2]
	o.setBack += max(0, o.wallError-median)
	o.setAhead += max(0, median-o.wallError)
	o.wallError, o.fastest = median, max(o.fastest, errors[len(errors)-1])
}

// dateMayFall returns how far a record's time may be behind an earlier one's.
func (o *oracle) dateMayFall() time.Duration {
	if !o.stepped {
		return 0
	}
	return o.setBack + 2*broker.LeadTolerance
}

// stepClocks sets the wall clocks of a majority, or of all, and may correct them later.
func (w *World) stepClocks() {
	const year = 365 * 24 * time.Hour
	set := w.machines[:pick(w.rand, w.plan.Replicas/2+1, w.plan.Replicas)]
	w.setClocks(pick(w.rand, 2*time.Second, -2*time.Second, 20*time.Second, -time.Hour, year), set...)
	w.count("replica: clocks stepped", 1)
	if w.chance(0.5) {
		w.self.after(4*w.while(), func() { w.setClocks(0, set...) })
	}
}
