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
	// A primary that falls short of a backup's promise gives way after hurry, and any other after
	// leisure. Each trial while the same writes queue makes these longer: see patience.
	hurry         = 100 * time.Millisecond
	leisure       = 800 * time.Millisecond
	mostDoublings = 8
	// standInFor is how long a primary keeps the place of a preferred replica that could lead.
	standInFor = 10 * time.Second
	// unfitFor is how long a primary has a trouble before it gives way. It lets the peers' beats
	// show a trouble that they share.
	unfitFor = 250 * time.Millisecond
	// outnumberedFor is the same for a primary that few edges reach. Edges that have just started link to the replicas one by one.
	outnumberedFor = time.Second
	// In a shortage, a primary whose paths have stalled stays for up to mostHindered longer.
	mostHindered = 900 * time.Millisecond
	// After lastingTrouble it also gives way to a backup that has lately had such a trouble, and has recovered.
	lastingTrouble = 2 * time.Second
	// Where a quorum's round trip and write take longer than hurry, a term lasts for settlingSteps of those.
	settlingSteps = 30

	// A primary has fallen short below fallShare of a backup's promise, and a backup is
	// known to be better if it has carried betterFactor times as much.
	fallShare    = 0.8
	betterFactor = 1.1

	// numberWork is the bytes that cost as much to apply as one commit number. Counting both
	// keeps a change in the size of writes from looking like a change of speed.
	numberWork = 128
)

// The causes for which a primary gives way.
const (
	Queued    = "writes queued for it"
	Congested = "its link is full, and a backup's is not"
	Hindered  = "its entries do not reach a quorum's disks, and a backup's would"
	Unlinked  = "few or no edges reach it"
	Lossy     = "the edges' paths to it lose packets"
	Full      = "its disk is nearly full"
	Starved   = "it is kept from running for much of the time"
	StandIn   = "the preferred replica is well again"
	Outshown  = "it won an election, and was slow when it last led"
	Stalled   = stalled
	Lagging   = lagging
)

// A term is a primary's evidence against itself.
type term struct {
	view         vsr.View
	began        time.Duration
	work, weight average // their ratio is its rate, even while the term is young
	evidence
}

// evidence is for how long each reason to give way has held.
type evidence struct {
	waited   spell // writes queue
	queued   spell // and this primary has no time to spare
	falling  spell // short of a backup's promise, while writes queue
	unfit    spell
	hindered spell
	standIn  spell
	hesitant spell
	troubled spell // it is starved or lags, whatever the backups do
	// congested is for how long its link has been fuller than a backup's. A small difference counts for less.
	congested spell
}

// measure returns the work that this primary carries in a second.
func (m *Monitor) measure(work int64) float64 {
	t, now := &m.term, &m.outlook
	if t.view != now.View {
		*t = term{view: now.View, began: m.now}
	}
	t.work.add(float64(work)/m.elapsed.Seconds(), m.elapsed, quickly)
	t.weight.add(1, m.elapsed, quickly)
	return float64(t.work / t.weight)
}

// considerGivingWay begins a handover, if there is a reason for one.
func (m *Monitor) considerGivingWay(r *vsr.Replica) {
	heir, cause := m.chooseHeir()
	if heir < 0 || m.settling() && cause != Stalled && cause != Unlinked && cause != Hindered {
		return
	}
	// A trial that follows another is to learn about its heir, so that very one must lead.
	first := m.haste(heir) == hurry && m.fallsShortOf(heir)
	if r.GiveWay(heir, first) == nil {
		m.handovers, m.term.evidence = Handovers{m.handovers.GaveWay + 1, heir, cause}, evidence{}
	}
}

// settling reports that a quorum is so slow or distant that this term has yet to show what it carries.
// A change of primary then also costs seconds.
func (m *Monitor) settling() bool {
	step := m.outlook.Step
	return step > hurry && m.now-m.term.began < settlingSteps*step
}

// chooseHeir returns the backup to which this replica should now give way, or -1.
func (m *Monitor) chooseHeir() (heir int, cause string) {
	t := &m.term
	if !m.leading() || m.outlook.HandingOver {
		return -1, ""
	}
	if heir = m.unhinderedBackup(); heir >= 0 {
		return heir, Hindered
	}

	heir, cause = m.fitterBackup()
	t.unfit.add(heir >= 0, m.elapsed)
	wait := unfitFor
	if cause == Unlinked && m.own.linked {
		wait = outnumberedFor
	}
	if heir >= 0 && t.unfit.lasted(wait+m.forbearance) {
		return heir, cause
	}

	if heir = m.backupWithFreerLink(); heir >= 0 {
		return heir, Congested
	}

	if heir = m.steadierBackup(); heir >= 0 {
		return heir, Starved
	}

	// An election goes to the newest log. A winner that has shown itself slow passes its part on at once,
	// while its pipeline is still short. That may end in another election, so it does not soon do so again.
	if m.outlook.Elected && m.now-t.began < hurry && m.recorded(m.self) && m.now >= m.staysTo && m.trialIsDue() {
		own := m.replicas[m.self].showing.promise
		heir = m.firstCandidate(func(i int) bool { return own < fallShare*m.replicas[i].showing.promise })
		if heir >= 0 {
			m.staysTo = m.now + promiseMemory
			return heir, Outshown
		}
	}

	// Any other trouble is worse than one edge that cannot write, so this waits for a calm, and for an heir that has had none.
	if m.replicas[m.self].missesEdges && m.calm() {
		heir = m.firstCandidate(func(i int) bool {
			p := &m.replicas[i]
			return !p.missesEdges && p.sound() && !p.Ailed && !p.full && !m.tooSlow(i)
		})
		if heir >= 0 && m.own.lossy {
			return heir, Lossy
		}
		if heir >= 0 {
			return heir, Unlinked
		}
	}

	// The preferred replica is first in the order unless it has lately ailed, or is too slow.
	t.standIn.add(m.order[0] == m.preferred && m.candidate(m.preferred) && !m.tooSlow(m.preferred) && !m.replicas[m.preferred].missesEdges && m.calm(), m.elapsed)
	if m.preferred >= 0 && m.wouldGiveWayAgain(m.preferred) {
		t.standIn = 0
	}
	if t.standIn.lasted(standInFor) {
		return m.preferred, StandIn
	}
	return m.backupToTry(), Queued
}

// wouldGiveWayAgain reports whether a backup shows what would soon end its term. On a busy host every beat is late, which looks like a full link.
func (m *Monitor) wouldGiveWayAgain(i int) bool {
	p := &m.replicas[i]
	lately := p.fullLink.at > 0 && m.now-p.fullLink.at < ailingMemory
	return lately || p.hesitatesMore(&m.own) || p.linkQueue >= max(fullLinkQueue, freerFactor*m.own.linkQueue)
}

// backupToTry returns the backup that should be tried because writes queue, or -1.
func (m *Monitor) backupToTry() int {
	t, candidates := &m.term, 0
	for i := range m.replicas {
		if m.candidate(i) {
			candidates++
		}
	}
	// While the quorum waits for its disks, or for one member that is slow or behind, another primary would wait too.
	// That is not so while they wait for this one's processor, of which a backup needs less.
	ownFault := m.shortOf() == OfProcessor || m.firstCandidate(m.steadier) >= 0
	queued := m.writesQueue() && (ownFault || candidates >= m.quorum()-1 && m.own.straggler < 0 && m.shortOf() != OfDisk)
	t.waited.add(queued, m.elapsed)
	// Nor is one tried on the off chance while this one has time to spare.
	hopeful := func(i int) bool { return t.waited.lasted(m.doubt(i)) }
	t.queued.add(queued && m.shortOf() != OfEdges && m.firstCandidate(hopeful) >= 0, m.elapsed)
	t.falling.add(queued && m.firstCandidate(func(i int) bool { return hopeful(i) && m.fallsShortOf(i) }) >= 0, m.elapsed)
	if m.history.pressure == 0 {
		t.waited, t.queued, t.falling = 0, 0, 0
	}
	if !queued {
		return -1
	}
	return m.firstCandidate(func(i int) bool {
		wanted := m.fallsShortOf(i) && t.falling.lasted(m.haste(i)+m.forbearance) || t.queued.lasted(m.patience(i)+m.forbearance)
		return wanted && hopeful(i) && (m.trialIsDue() || m.hasNewTrouble(i))
	})
}

// trialIsDue reports whether this shortage has lasted long enough for one more trial: as long as if each
// so far had waited its doubled time. Records and promises may bring a trial forward, but they waver
// and grow stale, so they must not add to the number of trials.
func (m *Monitor) trialIsDue() bool {
	return m.now-m.history.calmAt >= 2*(m.backOff()-hurry)
}

// backOff doubles with each trial, so that a trouble which all replicas share causes few handovers.
func (m *Monitor) backOff() time.Duration { return hurry << min(m.history.successors, mostDoublings) }

// hasNewTrouble reports whether this primary has settled in, and then lost half of what a backup has
// lately kept up with. One dip of its rate does not show that.
func (m *Monitor) hasNewTrouble(i int) bool {
	return m.now-m.history.changedAt > promiseMemory && m.steadyRate() < float64(m.replicas[i].showing.promise)/2
}

// steadyRate is what this primary carries, leaving out the dips that every rate has in an overload.
func (m *Monitor) steadyRate() float64 { return max(m.own.rate, float64(m.history.rate)) }

// firstCandidate returns the best candidate of which something is true, or -1.
func (m *Monitor) firstCandidate(ok func(i int) bool) int {
	for _, i := range m.order {
		if m.candidate(i) && ok(i) {
			return i
		}
	}
	return -1
}

// candidate reports whether a backup could take writes at least as well as this primary.
// News of a commit crosses the primary's link as entries do, so a slow link makes every backup
// seem to lag. The backups themselves know better.
func (m *Monitor) candidate(i int) bool {
	p := &m.replicas[i]
	current := p.inStep() || p.Degraded && p.keepsUp && p.Lag < slowly
	return i != m.self && current && p.Able &&
		(!p.starved || m.own.starved) && p.reach() >= m.own.reach() && (!p.full || m.own.full)
}

func (m *Monitor) fallsShortOf(i int) bool {
	return m.own.rate < fallShare*float64(m.replicas[i].showing.promise)
}

// haste returns for how long a primary may fall short. One that has a new trouble starts afresh.
func (m *Monitor) haste(i int) time.Duration {
	if m.hasNewTrouble(i) {
		return hurry
	}
	return m.backOff()
}

// patience returns for how long writes must queue before a backup is tried, if the primary carries
// about as much as was ever shown. It grows fourfold with each trial, and is sixteen times as long
// for a backup that is known to be no better. A backup that is known to be better is not kept waiting.
func (m *Monitor) patience(i int) time.Duration {
	doublings := 2 * m.history.successors
	if m.recorded(i) {
		doublings += 4
	}
	if m.recorded(i) && m.replicas[i].showing.record > betterFactor*m.steadyRate() {
		doublings = m.history.successors / 2
	}
	return leisure << min(doublings, mostDoublings)
}

// unhinderedBackup returns the backup to which this primary should give way because its paths fail, or -1.
// In a shortage only the primary's paths are loaded, so each primary's may stall in turn. Once several
// have led, only a stall that goes on counts, and it must go on for longer.
func (m *Monitor) unhinderedBackup() int {
	own, t := &m.replicas[m.self], &m.term
	t.hindered.add(own.Outreached && (own.Blocked || m.history.successors < 2), m.elapsed)
	if t.hindered.lasted(unfitFor + min(m.backOff()-hurry, mostHindered) + m.forbearance) {
		for _, i := range m.order {
			if p := &m.replicas[i]; i != m.self && p.Live && p.Member && p.Able {
				return i
			}
		}
	}
	return -1
}

// fitterBackup returns a backup that is free of a trouble which this primary has, or -1.
// Such a primary gives way even if no write is waiting.
func (m *Monitor) fitterBackup() (heir int, cause string) {
	own, need := &m.replicas[m.self], m.quorum()
	m.term.troubled.add(own.starved || own.Degraded, m.elapsed)
	lasting := m.term.troubled.lasted(lastingTrouble)
	free := func(p *replica) bool { return p.sound() && (lasting || m.now >= p.ailingTo) }
	switch {
	case m.anyLive(func(p *replica) bool { return p.reach() > own.reach() && (!own.linked || p.inStep() && p.Able) }):
		// Even a full one answers repeats.
		cause, need, free = Unlinked, 1, func(p *replica) bool { return p.reach() > own.reach() && p.inStep() }
	case own.Stalled:
		// Even a full one can free space.
		cause, free = Stalled, (*replica).inStep
	case m.cramped:
		cause, free = Full, func(p *replica) bool { return !p.full && p.Live && p.Member }
	case own.Degraded:
		cause = Lagging
	case own.starved:
		cause = Starved
		// With a site lost, or two backups behind, every commit will still need this replica. But a backup has far less to do.
		if count := m.backupsInStep(); count < need {
			need, lasting = count, false
		}
	default:
		return -1, ""
	}
	heir = -1
	for _, i := range m.order {
		if p := &m.replicas[i]; i != m.self && free(p) {
			need--
			if heir < 0 && (m.candidate(i) || (cause == Unlinked || cause == Stalled) && p.Able) {
				heir = i
			}
		}
	}
	if need > 0 {
		return -1, ""
	}
	return heir, cause
}

func (m *Monitor) backupsInStep() (count int) {
	for i := range m.replicas {
		if i != m.self && m.InStep(i) {
			count++
		}
	}
	return count
}

// AnyUnreached reports whether the edges fail to reach some replica that runs.
func (m *Monitor) AnyUnreached() bool {
	return m.anyLive(func(p *replica) bool { return p.Member && p.reach() == unreached })
}

func (m *Monitor) anyLive(is func(*replica) bool) bool {
	for i := range m.replicas {
		if p := &m.replicas[i]; p.Live && is(p) {
			return true
		}
	}
	return false
}
