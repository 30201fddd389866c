package speedsim

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// inStep reports whether a replica had, at a sample, applied all that any had half a second before.
func (m *meter) inStep(replica, sample int) bool {
	var newest vsr.Op
	if sample >= samplesPerSecond/2 {
		newest = slices.Max(m.samples[sample-samplesPerSecond/2].applied)
	}
	return m.samples[sample].applied[replica] >= newest
}

// usable returns the speeds of the replicas at each sample. One that has been slow or away
// counts as that for as long as it is behind, since a quorum cannot use it until then.
func (m *meter) usable() [][]speeds {
	usable := make([][]speeds, len(m.samples))
	for i, s := range m.samples {
		usable[i] = slices.Clone(s.speeds)
		for replica, now := range s.speeds {
			if i > 0 && !m.inStep(replica, i) {
				was := usable[i-1][replica]
				usable[i][replica] = speeds{min(now.link, was.link), min(now.disk, was.disk), min(now.processor, was.processor)}
			}
		}
	}
	return usable
}

// replayModel gives the run's load to a cluster that carries workShare of what its machines
// could. It fills in the report's seconds, and returns whether each sample had a backlog.
func (m *meter) replayModel(r *Report) (backlogged []bool) {
	usable, scale := m.usable(), m.w.scale
	var backlog work
	var lastSent []int64
	var lastConsumed []int
	lastTrouble := math.Inf(-1)
	for first := 0; first+samplesPerSecond <= len(m.samples); first += samplesPerSecond {
		now, last := float64(len(r.Seconds)), &m.samples[first+samplesPerSecond-1]
		second := Second{From: len(r.Seconds), Primary: last.primary, loads: make([]float64, len(m.groups))}
		var offered, carried work
		var logged float64
		for i, s := range m.samples[first : first+samplesPerSecond] {
			for g, a := range s.offered {
				offered.add(a)
				backlog.add(a)
				second.loads[g] += need(usable[first+i], a)
			}
			backlog = serve(backlog, workShare*sampleEvery.Seconds(), need(usable[first+i], backlog))
			backlogged = append(backlogged, backlog.writes > 0)
			if backlog.writes > 0 {
				lastTrouble = now + float64(i+1)/samplesPerSecond
			}
			carried.add(s.carried)
			logged += s.logged
		}
		mix := carried
		if mix.writes == 0 {
			mix = offered
		}
		second.Offered, second.Carried, second.Capacity = offered.writes/scale, carried.writes/scale, math.Inf(1)
		for _, speeds := range usable[first : first+samplesPerSecond] {
			if mix.writes > 0 {
				second.Capacity = min(second.Capacity, mix.writes/scale/need(speeds, mix))
			}
		}
		for _, s := range m.samples[first : first+samplesPerSecond] {
			second.Wanted += min(second.Capacity/samplesPerSecond, s.demand/scale/demandMargin)
		}
		second.Settling = slices.ContainsFunc(m.changes, func(c Change) bool { return c.At > 0 && c.At < now+1.5 && now < c.At+settleTime })
		second.Calm = !second.Settling && now >= lastTrouble+settleTime
		second.Sent, lastSent = growth(lastSent, last.sent, scale), last.sent
		second.Consumed, lastConsumed = growth(lastConsumed, last.consumed, scale), last.consumed
		second.LogBytes = logged / max(1, carried.writes)
		if len(r.Seconds) > 0 && lastTrouble > now {
			r.Seconds[len(r.Seconds)-1].Calm = false // its last writes were still on their way
		}
		r.Seconds = append(r.Seconds, second)
	}
	return backlogged
}

func growth[T int | int64](before, after []T, scale float64) (rates []float64) {
	for i, v := range after {
		if before != nil {
			v -= before[i]
		}
		rates = append(rates, float64(v)/scale)
	}
	return rates
}

// A laggard follows one replica, in the run and in the model.
type laggard struct {
	owed   work // what the model's replica lacks
	behind bool // the real one is not in step
	// These are when the model's replica last began to gain ground, and when it had caught up.
	gaining, caughtUp float64
}

// advance moves the model's replica on by one sample, and reports whether it gained ground.
func (l *laggard) advance(now float64, s speeds, logged work, mayGain bool) (gained bool) {
	before := l.owed
	l.owed.add(logged)
	l.owed = serve(l.owed, sampleEvery.Seconds(), s.asBackup(l.owed))
	switch {
	case before.writes == 0 && l.owed.writes == 0:
	case l.owed.writes >= before.writes:
		l.gaining, l.caughtUp = now, math.Inf(1)
	case !mayGain:
		l.owed = before
	case l.owed.writes == 0:
		l.caughtUp, gained = now, true
	default:
		gained = true
	}
	return gained
}

// followLaggards compares each replica's catching up with the model's. There a replica gains
// ground only while no writes are backlogged, and only one replica gains at a time.
func (m *meter) followLaggards(backlogged []bool) (catchUps []CatchUp) {
	laggards := make([]laggard, len(m.w.replicas))
	var wholeLog work
	for i, s := range m.samples[:len(backlogged)] {
		now, mayGain := float64(i+1)/samplesPerSecond, !backlogged[i]
		wholeLog.add(s.carried)
		for replica := range laggards {
			l, running := &laggards[replica], s.speeds[replica] != speeds{}
			if s.wiped[replica] {
				l.owed = wholeLog
			}
			if l.advance(now, s.speeds[replica], s.carried, mayGain) {
				mayGain = false
			}
			behind := !m.inStep(replica, i)
			// Nothing is required of a machine that new writes alone nearly fill.
			full := s.speeds[replica].asBackup(s.carried) > workShare*sampleEvery.Seconds()
			if behind && l.owed.writes == 0 && (!l.behind || backlogged[i] || full) {
				l.gaining, l.caughtUp = now, now // it has fallen behind where the model's did not
			}
			if ends := l.behind && !behind || behind && running && i == len(backlogged)-1; ends && now-l.gaining >= 1 {
				catchUps = append(catchUps, CatchUp{replica, l.gaining, now - l.gaining, l.caughtUp - l.gaining, behind})
			}
			l.behind = behind
		}
	}
	return catchUps
}
