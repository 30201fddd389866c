package health

import (
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A handover costs some milliseconds, and a wrong primary costs as long as it stays. Nobody
// can tell a slow primary from a busy one by looking at it. So when writes queue, the primary
// hands over to the most promising backup, and all replicas note what each has carried. The
// successor follows the same rule, and so hands back if it does worse.

const (
	// queuedAfter is how long writes wait when they count as queueing.
	queuedAfter = 100 * time.Millisecond
	// A shortage is over, and with it every back-off, when none has queued for calmAfter. A new
	// primary starts with an empty pipeline, so a shorter lull shows nothing.
	calmAfter = 2 * time.Second

	// A primary that falls short of a backup's promise gives way after hurry, and any other after
	// leisure. Each trial while the same writes queue makes these longer: see patience.
	hurry         = 100 * time.Millisecond
	leisure       = 800 * time.Millisecond
	mostDoublings = 8
	// unfitFor is how long a primary has a trouble before it gives way. It lets the peers' beats
	// show a trouble that they share.
	unfitFor = 250 * time.Millisecond

	// A primary has fallen short below fallShare of a backup's promise, and a backup is
	// known to be better if it has carried betterFactor times as much.
	fallShare    = 0.8
	betterFactor = 1.1

	// A promise fades over promiseMemory. A record is forgotten after recordMemory.
	promiseMemory = 10 * time.Second
	recordMemory  = 5 * time.Minute

	// numberWork is the bytes that cost as much to apply as one commit number. Counting both
	// keeps a change in the size of writes from looking like a change of speed.
	numberWork = 128
)

// The causes for which a primary gives way.
const (
	Queued   = "writes queued for it"
	Unlinked = "no edge reaches it"
	Full     = "its disk is nearly full"
	Starved  = "it is kept from running for much of the time"
	StandIn  = "the preferred replica is well again"
	Outshown = "it won an election, and was slow when it last led"
	Stalled  = stalled
	Lagging  = lagging
)

// A showing is what a replica has shown of the work that it could carry as the primary.
type showing struct {
	// record is what it last carried while writes queued for it, which is all that it could.
	record     float64
	recordedAt time.Duration
	// promise is its record, or any higher rate that it has since kept up with as a backup.
	promise average
}

// trials is the evidence on which a primary gives way.
type trials struct {
	steady   average       // the primary's rate
	pressure spell         // of queueing writes, under any primary
	queuedAt time.Duration // when they last queued
	calm     time.Duration // when they had last been free of that for calmAfter
	// successors counts the primaries that have taken over since then. The last did at changed.
	successors int
	primary    int
	changed    time.Duration

	// Of this replica's present term as the primary.
	view         vsr.View
	began        time.Duration
	work, weight average // their ratio is its rate, even while the term is young
	queued       spell
	falling      spell // short of a backup's promise
	unfit        spell
	standIn      spell // in the place of a preferred replica that could lead

	count uint64
	heir  int
	cause string
}

// measure returns the work that this primary carries in a second.
func (m *Monitor) measure(before vsr.Outlook) float64 {
	t, now, elapsed := &m.trials, &m.outlook, m.elapsed
	if t.view != now.View {
		t.began = m.now
		t.view, t.work, t.weight, t.queued, t.falling, t.unfit, t.standIn = now.View, 0, 0, 0, 0, 0, 0
	}
	work := now.AppliedBytes - before.AppliedBytes + numberWork*(now.AppliedNumbers-before.AppliedNumbers)
	t.work.add(float64(work)/elapsed.Seconds(), elapsed, quickly)
	t.weight.add(1, elapsed, quickly)
	return float64(t.work / t.weight)
}

func (t *trials) gaveWay(heir int, cause string) {
	t.count, t.heir, t.cause = t.count+1, heir, cause
	t.queued, t.falling, t.unfit, t.standIn = 0, 0, 0, 0
}

// WritesQueue reports whether more is offered to the primary than it carries.
func (m *Monitor) WritesQueue() bool { return m.leader.wait > queuedAfter }

// recordShowings runs on every replica, so that a new primary knows what its predecessor knew.
func (m *Monitor) recordShowings() {
	t, rate, primary := &m.trials, m.leader.rate, m.outlook.Primary
	if primary < 0 || !m.replicas[primary].Leading {
		return
	}
	t.steady.add(rate, m.elapsed, slowly)
	t.pressure.add(m.WritesQueue(), m.elapsed)
	t.pressure = min(t.pressure, spell(slowly))
	if primary != t.primary {
		t.primary, t.changed, t.successors = primary, m.now, t.successors+1
	}
	if t.pressure.lasted(hurry / 2) {
		t.queuedAt = m.now
	}
	if m.now-t.queuedAt >= calmAfter {
		t.calm, t.successors = m.now, 0
	}
	// What is carried with ease is less than could be.
	shown := min(t.steady, average(rate))
	if t.calm == m.now && m.leader.wait < backgroundWait {
		shown /= fallShare
	}
	for i := range m.replicas {
		s := &m.replicas[i].showing
		// The promise of one that has yet to be tried in this shortage stands until it is.
		if t.calm == m.now || s.recordedAt > t.calm {
			s.promise.add(0, m.elapsed, promiseMemory)
		}
		switch {
		case i == primary && m.WritesQueue() && t.pressure.lasted(hurry/2) && m.now-t.changed >= hurry:
			*s = showing{record: rate, recordedAt: m.now, promise: average(rate)}
		case m.replicas[i].inStep():
			s.promise = max(s.promise, shown)
		}
	}
}

func (m *Monitor) recorded(i int) bool {
	at := m.replicas[i].showing.recordedAt
	return at > 0 && m.now-at < recordMemory
}

// worth orders the backups by what they would carry. One that has yet to lead gets the
// benefit of the doubt, unless another has done better than the present primary.
func (m *Monitor) worth(i int) float64 {
	if m.recorded(i) {
		return m.replicas[i].showing.record
	}
	return max(float64(m.trials.steady), m.leader.rate)
}

// chooseHeir returns the backup to which this replica should now give way, or -1.
func (m *Monitor) chooseHeir() (heir int, cause string) {
	t := &m.trials
	if !m.leading() || m.outlook.HandingOver {
		return -1, ""
	}
	heir, cause = m.fitterBackup()
	t.unfit.add(heir >= 0, m.elapsed)
	if heir >= 0 && t.unfit.lasted(unfitFor) {
		return heir, cause
	}

	// An election goes to the newest log. A winner that has shown itself slow passes its part on at once,
	// while its pipeline is still short.
	for _, i := range m.order {
		own, other := m.replicas[m.self].showing.promise, m.replicas[i].showing.promise
		if m.outlook.Elected && m.now-t.began < hurry && m.recorded(m.self) && m.candidate(i) && own < fallShare*other {
			return i, Outshown
		}
	}

	// It is first in the order unless it has lately been slow, or writes have queued for it.
	t.standIn.add(m.order[0] == m.preferred && m.candidate(m.preferred) && !m.recorded(m.preferred) && t.calm == m.now, m.elapsed)
	if t.standIn.lasted(promiseMemory) {
		return m.preferred, StandIn
	}

	candidates, falling := 0, false
	for _, i := range m.order {
		if m.candidate(i) {
			candidates, falling = candidates+1, falling || m.fallsShortOf(i)
		}
	}
	// While the quorum waits for its disks, or for a backup that is not in step, another primary would wait too.
	queued := m.WritesQueue() && candidates >= m.quorum()-1 && m.shortOf() != OfDisk
	// Nor is one tried on the off chance while this one has time to spare.
	t.queued.add(queued && m.shortOf() != OfEdges, m.elapsed)
	t.falling.add(queued && falling, m.elapsed)
	if t.pressure == 0 {
		t.queued, t.falling = 0, 0
	}
	for _, i := range m.order {
		if queued && m.candidate(i) && (m.fallsShortOf(i) && t.falling.lasted(m.haste(i)) || t.queued.lasted(m.patience(i))) {
			return i, Queued
		}
	}
	return -1, ""
}

// candidate reports whether a backup could take writes at least as well as this primary.
func (m *Monitor) candidate(i int) bool {
	p := &m.replicas[i]
	return i != m.self && p.inStep() && p.Able &&
		(!p.starved || m.own.starved) && (p.linked || !m.own.linked) && (!p.full || m.own.full)
}

func (m *Monitor) fallsShortOf(i int) bool {
	return m.own.rate < fallShare*float64(m.replicas[i].showing.promise)
}

// haste returns for how long a primary may fall short. It doubles with each trial, so that a trouble
// which all replicas share causes few handovers. One that has settled in and then loses half of its rate
// has a new trouble, and starts afresh.
func (m *Monitor) haste(i int) time.Duration {
	t := &m.trials
	if m.now-t.changed > promiseMemory && m.own.rate < float64(m.replicas[i].showing.promise)/2 {
		return hurry
	}
	return hurry << min(t.successors, mostDoublings)
}

// patience returns for how long writes must queue before a backup is tried, if the primary carries
// about as much as was ever shown. It grows fourfold with each trial, and is sixteen times as long
// for a backup that is known to be no better. A backup that is known to be better is not kept waiting.
func (m *Monitor) patience(i int) time.Duration {
	doublings := 2 * m.trials.successors
	if m.recorded(i) {
		doublings += 4
	}
	if m.recorded(i) && m.replicas[i].showing.record > betterFactor*m.own.rate {
		doublings = m.trials.successors / 2
	}
	return leisure << min(doublings, mostDoublings)
}

// fitterBackup returns a backup that is free of a trouble which this primary has, or -1.
// Such a primary gives way even if no write is waiting.
func (m *Monitor) fitterBackup() (heir int, cause string) {
	own, need := &m.replicas[m.self], m.quorum()
	free := func(p *replica) bool { return p.sound() && m.now >= p.ailingTo }
	switch {
	case !own.linked && m.anyLinked():
		// Even a full one answers repeats.
		cause, need, free = Unlinked, 1, func(p *replica) bool { return p.linked && p.inStep() }
	case own.Stalled:
		cause, free = Stalled, (*replica).inStep
	case m.cramped:
		cause, free = Full, func(p *replica) bool { return !p.full && p.Live && p.Member }
	case own.Degraded:
		cause = Lagging
	case own.starved:
		cause = Starved
	default:
		return -1, ""
	}
	heir = -1
	for _, i := range m.order {
		if p := &m.replicas[i]; i != m.self && free(p) {
			need--
			if heir < 0 && (m.candidate(i) || cause == Unlinked && p.Able) {
				heir = i
			}
		}
	}
	if need > 0 {
		return -1, ""
	}
	return heir, cause
}

func (m *Monitor) anyLinked() bool {
	for i := range m.replicas {
		if p := &m.replicas[i]; p.Live && p.linked {
			return true
		}
	}
	return false
}
