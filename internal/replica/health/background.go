package health

import (
	"math"
	"time"
)

// Catching up, rebuilding, and reading for consumers that are behind are background work. It
// takes what commits leave of the machines that the quorum needs. Each replica has an allowance
// of bytes a second for such work, which grows while writes wait less than a target, and shrinks
// while they wait longer. Work that touches no needed machine is free.

const (
	// The target is backgroundWait longer than writes wait without this replica's work, and at most queuedAfter.
	backgroundWait = 30 * time.Millisecond
	// A laggard that gains ampleGain seconds of lag in a second has no want of sources. One replica
	// cannot take all that several can send, so holding the others back would then only waste that.
	ampleGain = 1.5
	// An allowance changes by at most a factor of e in adaptTime.
	adaptTime = 100 * time.Millisecond
	// It is at least leastShare of the work that the primary carries.
	leastShare = 1.0 / 16
	// That may have collapsed for other reasons. So it is also enough to keep one piece of work running for leastTime of the time.
	leastTime = 1.0 / 4
	mostRate  = 1 << 40 // which is no limit
)

// An allowance is a bucket of bytes. Work may begin while it is not in debt.
type allowance struct {
	leastRate    float64
	rate, credit float64
	spent        float64 // since the last tick
	used         average // bytes a second
	usual        average // the wait, in nanoseconds, while it used no more than the least
	yielded      time.Duration

	doneBytes, doneSeconds float64 // of the latest pieces, with earlier ones counting for less
}

// Finished implements [vsr.Health]. A replica's owner calls it too, for reads from its own disk.
func (m *Monitor) Finished(bytes int, took time.Duration) {
	const kept = 7.0 / 8
	a := &m.background
	a.doneBytes, a.doneSeconds = kept*a.doneBytes+float64(bytes), kept*a.doneSeconds+max(took, shortestPiece).Seconds()
}

// shortestPiece is the least that a piece of work counts for. A quicker one may have been served from memory.
const shortestPiece = 20 * time.Millisecond

func (m *Monitor) pace() {
	a, wait := &m.background, float64(m.ofPrimary.wait)
	least := max(leastShare*m.ofPrimary.rate, a.leastRate)
	if a.doneSeconds > 0 {
		least = max(least, leastTime*a.doneBytes/a.doneSeconds)
	}
	a.used.add(a.spent/m.elapsed.Seconds(), m.elapsed, quickly)
	if float64(a.used) <= least || a.rate <= least {
		a.usual.add(min(wait, float64(queuedAfter-backgroundWait)), m.elapsed, slowly)
	}
	slack := max(-1, min(1, 1-(wait-float64(a.usual))/float64(backgroundWait)))
	if slack < 0 {
		a.rate = min(a.rate, float64(a.used)/fallShare)
	}
	a.rate *= math.Exp(slack * float64(m.elapsed) / float64(adaptTime))
	// Beside writes it grows only as it is used, or work that began would flood the links before any wait showed.
	if m.ofPrimary.rate > a.leastRate {
		a.rate = min(a.rate, max(2*float64(a.used), m.ofPrimary.rate))
	}
	// Laggards return one at a time. Meanwhile the others wait, and readers may keep up with the log.
	if first := m.ofPrimary.firstLaggard; first >= 0 && first != m.self {
		a.rate = min(a.rate, float64(m.logRate))
		if !m.InStep(m.self) {
			a.rate = 0
		}
	}
	// The writes may be queueing for a slow member of the quorum, whose place this one could take. So it must gain.
	if m.isAwaited() && m.workRate > 0 {
		least = max(least, m.ofPrimary.rate*float64(m.logRate/m.workRate)/fallShare)
	}
	a.rate, a.spent = min(max(a.rate, least), mostRate), 0
	if a.credit < 0 {
		a.yielded += m.elapsed
	}
	// A large piece of work delays the next by a bounded time, since that may be a gateway's short read.
	a.credit = max(a.credit, -a.rate*slowly.Seconds()) + a.rate*m.elapsed.Seconds()
	a.credit = min(a.credit, a.rate*backgroundWait.Seconds())
}

// firstLaggard returns the replica whose fetching goes first, or -1. It is the nearest to being in
// step, of those that are gaining and have little left to sync and apply of what they have fetched, unless
// that one gains amply. Only the primary can tell, since a new run does not know its own lag.
func (m *Monitor) firstLaggard() int {
	first := -1
	for i := range m.replicas {
		p := &m.replicas[i]
		fetched := m.milestones.age(p.Head, m.now)
		// The time that it needs to sync and apply what it has, at its present pace.
		busy := float64(p.Lag-fetched) / (1 - min(p.trend.slope, 0))
		hungry := fetched > MaxLag && busy < float64(MaxLag/2)
		if p.Live && hungry && p.trend.slope < 0 && (first < 0 || p.Done > m.replicas[first].Done) {
			first = i
		}
	}
	if first >= 0 && m.replicas[first].trend.slope < -ampleGain {
		return -1
	}
	return first
}

// nearestLaggard returns the degraded or rejoining replica that has least to make up, or -1.
func (m *Monitor) nearestLaggard() int {
	nearest := -1
	for i := range m.replicas {
		if p := &m.replicas[i]; (p.Degraded || p.Live && !p.Member && p.behind) && (nearest < 0 || p.Done > m.replicas[nearest].Done) {
			nearest = i
		}
	}
	return nearest
}

// isAwaited reports whether writes queue, and this is the laggard that could first join the quorum.
func (m *Monitor) isAwaited() bool { return m.writesQueue() && m.nearestLaggard() == m.self }

// needed reports whether commits wait for a replica: it is the primary, one of the first
// backups that make a quorum with it, or the straggler.
func (m *Monitor) needed(i int) bool {
	before, _ := m.soundAround(i)
	return m.outlook.Primary >= 0 && (m.turn(i) == 0 || i == m.ofPrimary.straggler || m.replicas[i].inStep() && before < m.quorum()-1)
}

// DiskHoldsUpWrites reports whether writes are waiting while this replica is in step, and has time to spare for applying them.
// If it has none, a checkpoint had better end soon, since applying is slower meanwhile.
// A backup that straggles holds them up however far behind its applying is.
func (m *Monitor) DiskHoldsUpWrites() bool {
	const noTimeToSpare = 0.7
	straggles := m.ofPrimary.straggler == m.self && !m.leading()
	return m.ofPrimary.wait > backgroundWait && (straggles || m.InStep(m.self) && m.busy < noTimeToSpare && m.margin() >= 0)
}

// Affords implements [vsr.Health]. A replica's owner asks it too, of reads from its own disk.
func (m *Monitor) Affords(source int) bool { return m.background.credit > 0 || !m.paced(source) }

// Spend implements [vsr.Health].
func (m *Monitor) Spend(source, bytes int) {
	if m.paced(source) {
		m.background.credit -= float64(bytes)
		m.background.spent += float64(bytes)
	}
}

// relieves reports whether this replica could take the place of a straggler, and a source has time to spare while it waits for that one.
func (m *Monitor) relieves(source int) bool {
	straggler := m.ofPrimary.straggler
	return straggler >= 0 && source != straggler && source != m.self && m.turn(source) != 0 && m.isAwaited()
}

// paced is false while no quorum is in step, since commits then wait for the catching up itself.
func (m *Monitor) paced(source int) bool {
	if m.relieves(source) {
		return false
	}
	margin := m.margin()
	if m.InStep(m.self) && !m.own.keepsUp {
		margin-- // it has only just heard of the commits that it lacks, so its lag does not show yet
	}
	return (m.needed(source) || m.needed(m.self)) && (margin >= 0 || source == m.self)
}
