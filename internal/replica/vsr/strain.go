package vsr

import "time"

// A primary gives way when it is slow and the backups are not. For its processor and its
// disk they are the yardstick, since they do the same work. Its network has none: a
// primary that is offered too much is as congested as one whose link has failed, and any
// successor would be too. So congestion counts only if the log also grows more slowly than it did.
const (
	// strainFor is how long the evidence must last.
	strainFor = 500 * time.Millisecond
	// congestedAt is the queueing that counts as congestion.
	congestedAt = 100 * time.Millisecond
	// A congested primary is slow below these shares of what it lately carried with ease,
	// or of the most that the cluster has carried.
	shareOfEasy   = 0.75
	shareOfRecord = 0.45
	// settlingTime is how long a new primary takes congestion for the cluster's own
	// state, unless it has been free of it for strainFor.
	settlingTime = 2 * time.Second
)

// The causes of a slow primary.
const (
	SlowProcessor = "it is kept from running for most of the time"
	SlowDisk      = "its disk is far behind the backups'"
	SlowFlow      = "writes queue for its network or processor, which carry less than they did"
)

// An average follows a quantity, and forgets its past within about a span of time.
type average float64

func (a *average) add(value float64, elapsed, span time.Duration) {
	*a += (average(value) - *a) * average(elapsed) / average(elapsed+span)
}

// A gauge measures this replica's share of the processor, and the log's growth in bytes a second.
type gauge struct {
	stalled       average
	counted       int64 // bytes, as tail.end counts them
	rate, steady  average
	easy, record  average
	waiting       time.Duration // what SetWaiting was given
	lastGaveWayBy string
}

// strain is a primary's evidence that it is slow.
type strain struct {
	began     time.Duration
	quickest  time.Duration // from proposal to commit
	congested average
	held      average       // the share of the time in which it told bulk traffic to wait
	calm      time.Duration // in all
	fine      time.Duration // when it last had no reason to give way
}

// SetWaiting tells a primary how long writes are waiting to reach it.
func (r *Replica) SetWaiting(d time.Duration) { r.gauge.waiting = d }

func (r *Replica) starved() bool { return r.gauge.stalled > 0.25 }

func (r *Replica) measureSelf(elapsed time.Duration) {
	g := &r.gauge
	stalled, bytes := 0.0, r.log.end(r.commit)
	if elapsed > 2*r.cfg.Heartbeat {
		stalled = 1
	}
	g.stalled.add(stalled, min(elapsed, r.cfg.Suspect), strainFor/2)
	rate := float64(max(0, bytes-g.counted)) / max(elapsed, time.Microsecond).Seconds()
	if g.counted = bytes; r.paces[r.cfg.Index].degraded && r.mode != leading {
		rate = 0 // it is catching up, which says nothing of what a primary can carry
	}
	g.rate.add(rate, elapsed, strainFor/2)
	g.steady.add(rate, elapsed, time.Second)
	g.easy.add(0, elapsed, 10*time.Second)
	g.record.add(0, elapsed, 10*time.Minute)
	g.record = max(g.record, g.steady)
}

// watchStrain makes a slow primary resign, if a quorum of others is fit to carry on.
func (r *Replica) watchStrain(elapsed time.Duration) {
	if r.mode != leading {
		return
	}
	s, g := &r.primary.strain, &r.gauge
	congested := 0.0
	if r.congested() {
		congested = 1
	}
	s.congested.add(congested, elapsed, congestedAt)
	held := 0.0
	if r.primary.flow.holding {
		held = 1
	}
	s.held.add(held, elapsed, strainFor/2)
	switch settling := r.now-s.began < settlingTime && s.calm < strainFor; {
	case s.congested < 0.1:
		g.easy, s.calm = max(g.easy, min(g.steady, g.rate)), s.calm+elapsed
	case s.congested > 0.5 && settling:
		g.steady = min(g.steady, g.rate)
		g.easy, g.record = 0, g.steady
	}
	cause := ""
	switch {
	case g.stalled > 0.5:
		cause = SlowProcessor
	case r.lag(r.writer.synced) > MaxLag:
		cause = SlowDisk
	case s.congested > 0.5 && g.rate < (1-s.held)*max(shareOfEasy*g.easy, shareOfRecord*g.record):
		cause = SlowFlow
	default:
		s.fine = r.now
	}
	if cause != "" && r.now-s.fine >= strainFor && r.fitBackups() >= r.cfg.quorum() {
		r.counts.SlowResignations++
		g.lastGaveWayBy, r.election.shyUntil = cause, r.now+settlingTime
		r.resign()
	}
}

// congested reports whether writes are queueing for the primary itself, and not for the backups.
func (r *Replica) congested() bool {
	var queued time.Duration
	if r.InFlight() > 0 && r.commit >= r.primary.opening {
		queued = r.now - r.log.at(r.commit+1).proposed - r.primary.strain.quickest
	}
	if queued > congestedAt/2 && !r.entriesAwaited() {
		return false // the backups have the entries, and their disks are slow
	}
	return max(queued, r.lag(r.applier.finished), r.gauge.waiting) > congestedAt
}

// fitBackups allows for the lag that this primary may have caused while the evidence mounted.
func (r *Replica) fitBackups() (fit int) {
	for i := range r.cfg.Replicas {
		if p := &r.peers[i]; r.live(i) && p.Member && p.Able && !p.Starved && r.paces[i].lag <= 2*strainFor {
			fit++
		}
	}
	return fit
}
