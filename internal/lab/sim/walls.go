package sim

import (
	"math/bits"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/clock"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// clockHistory is what the oracle knows of the cluster's times, and of the faults that bear on them.
type clockHistory struct {
	stepped bool // a majority's wall clocks were set, so the date and the expiry clock may differ from true time
	// wallError is that of the median wall clock, and setBack the sum of its falls.
	wallError, setBack time.Duration
	fastest            time.Duration     // the highest error of any one wall clock
	heardWalls         map[*process]uint // a bit for each peer whose wall clock a run has read
	// longestJump is the most that any monotonic clock has jumped, and at least World.jumped.
	longestJump time.Duration

	lastClock, lastExpiry time.Duration // of the last committed entry
	begunJump             time.Duration // by a seam, as of that entry
	jumpedTo              time.Duration // the clock after its last jump in format 5
	lostCounts            int           // committed entries in which the clock has jumped
	// blindGain is what those may have added to the expiry clock, whose primaries had not read every wall clock.
	blindGain time.Duration
}

// A pulse is what a replica tells its peers of the time.
type pulse struct {
	wall  time.Time
	count clock.Count
}

func (m *machine) pulse() pulse {
	p := pulse{wall: m.wall()}
	if m.node != nil && !m.dead {
		p.count = m.node.Clock().Told()
	}
	return p
}

func (m *machine) hear(from int, p pulse) {
	delay := m.w.upTo(m.w.plan.Peers.Delay)
	m.node.Clock().HearWall(from, p.wall.Add(-delay))
	m.w.oracle.heardWalls[m.process] |= 1 << from
	if p.count.Clock != 0 {
		m.node.Clock().Hear(clock.Count{Clock: p.count.Clock - delay, Skipped: p.count.Skipped})
	}
}

// tellClock brings an edge's Clock frame, if there is one, ahead of all else on a link.
func (l *link) tellClock(frame wire.Frame) {
	var m wire.Clock
	if len(frame) > 0 && m.Decode(frame.Body()) == nil {
		l.up.put(l.server, 0, func() { l.node.Clock().Hear(clock.CountOf(m)) })
	}
}

// checkClocks requires the expiry clock never to fall, and to keep to the true time unless most wall clocks were set.
func (o *oracle) checkClocks(e vsr.Entry) {
	w, now := o.w, time.Duration(e.Clock)*ms
	for _, m := range w.machines {
		o.fastest = max(o.fastest, m.wallError) // stories set their own
	}
	if o.lastClock != 0 && now-o.lastClock >= wire.ClockJump-o.begunJump {
		o.lostCounts++
		if e.Kind == vsr.KindBatch {
			o.jumpedTo = now
		}
		w.count("the count of the clock was lost", 1)
		if made := o.made[e.Sum]; made == nil || bits.OnesCount(o.heardWalls[made.by]) < w.plan.Replicas-1 {
			o.blindGain += o.fastest
		}
	}
	o.lastClock, o.begunJump = now, wire.BegunJump(o.reference.Timing().Skipped)
	if e.Kind != vsr.KindBatch {
		return
	}
	expiry := time.Duration(o.reference.ExpiryClock()) * ms
	if expiry < o.lastExpiry {
		w.failf("op %d sets the expiry clock back by %v", e.Op, o.lastExpiry-expiry)
	}
	o.lastExpiry = expiry
	gain := expiry - epoch - w.now
	// A jump of a node's monotonic clock adds to its count, and as much to its readings of the others' wall clocks.
	if !o.stepped && gain > 2*o.monotonicJump()+broker.LeadTolerance+o.blindGain {
		w.failf("op %d has a time that is %v ahead, and monotonic clocks have jumped by %v", e.Op, gain, o.longestJump)
	}
	if made := o.made[e.Sum]; !o.stepped && made != nil && gain+w.now-made.at < -broker.LeadTolerance {
		w.failf("op %d has a time that is %v behind", e.Op, made.at-w.now-gain)
	}
}

func (o *oracle) monotonicJump() time.Duration {
	o.longestJump = max(o.longestJump, o.w.jumped)
	for _, m := range o.w.machines {
		o.longestJump = max(o.longestJump, m.skew-m.began) // stories make their own
	}
	for _, edge := range o.w.edges {
		o.longestJump = max(o.longestJump, edge.proc.skew-edge.proc.began)
	}
	return o.longestJump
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
	o, median := &w.oracle.clockHistory, errors[len(errors)/2]
	o.setBack += max(0, o.wallError-median)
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
