package health

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A link that is full has a queue, however few writes its gateways keep in flight. Beats wait in
// that queue too. A replica's own link is on its path to every peer, so the queue there is at
// most that of its best path. Backups measure theirs on paths that avoid the primary.

const (
	// A path's queue is the mean of pathSamples round trips, taken sampleEvery apart, less the least
	// round trip. The longest are outliers, and are left out, so that one pause is not taken for a queue.
	outliers    = 2
	pathSamples = 16
	sampleEvery = 20 * time.Millisecond
	// The least round trip is that of the last one to two leastMemory.
	leastMemory = 5 * time.Minute

	// A link is full from a queue of fullLinkQueue. That is half of what the grants let stand in a pipeline.
	fullLinkQueue = 5 * time.Millisecond
	// Another link is freer if its queue is shorter by freerFactor. A busy machine delays all beats, but less unevenly.
	freerFactor = 2
	// The primary gives way after congestedFor to a link that is freer by muchFreerFactor, and later to one that is less so.
	muchFreerFactor = 6
	congestedFor    = 500 * time.Millisecond
	// Two rates are alike if the lower is over alikeShare of the higher.
	alikeShare = 0.6
)

// A path holds the recent round trips of beats to one peer.
type path struct {
	trips     [pathSamples]time.Duration
	samples   int
	sampledTo time.Duration
	seen      vsr.Trips

	least, leastBefore time.Duration // since leastSince, and in the period before
	leastSince         time.Duration

	queue time.Duration // 0 if it is not known
}

// observe takes the round trips that have ended since it was last called.
func (p *path) observe(now time.Duration, peer *vsr.Sight) {
	count, total := peer.Trips.Count-p.seen.Count, peer.Trips.Total-p.seen.Total
	p.seen = peer.Trips
	if !peer.Live {
		p.queue = 0
	}
	if count == 0 {
		return
	}
	trip := total / time.Duration(count)
	if now-p.leastSince > leastMemory {
		p.least, p.leastBefore, p.leastSince = 0, p.least, now
	}
	p.least = min(cmp.Or(p.least, trip), trip)
	// Beats that were held up arrive together, and each counts. Those that come early, because a primary asks for them, do not.
	p.sampledTo = max(p.sampledTo, now-pathSamples*sampleEvery/2)
	for ; count > 0 && p.sampledTo < now; count-- {
		p.trips[p.samples%pathSamples] = trip
		p.samples, p.sampledTo = p.samples+1, p.sampledTo+sampleEvery
	}
	if p.samples >= pathSamples {
		sorted := p.trips
		slices.Sort(sorted[:])
		var sum time.Duration
		for _, trip := range sorted[:pathSamples-outliers] {
			sum += trip
		}
		p.queue = max(1, sum/(pathSamples-outliers)-min(p.least, cmp.Or(p.leastBefore, p.least)))
	}
}

// linkQueue returns how long messages wait at this replica's own link, or 0 if that is not known.
func (m *Monitor) linkQueue() (queue time.Duration) {
	for i := range m.replicas {
		if q := m.replicas[i].path.queue; q > 0 {
			queue = min(cmp.Or(queue, q), q)
		}
	}
	return queue
}

// linkAdvantage says how much freer a backup's link is than the primary's full one, from 0 for not enough to 1 for beyond doubt.
func (m *Monitor) linkAdvantage(i int) float64 {
	primary, backup := m.ofPrimary.linkQueue, m.replicas[i].linkQueue
	if primary < fullLinkQueue || m.ofPrimary.starved || backup == 0 || !m.replicas[i].Live {
		return 0
	}
	return min(max((float64(primary)/float64(backup)-freerFactor)/(muchFreerFactor-freerFactor), 0), 1)
}

// A fullLink is the rate that a replica carried at the end of its last term, if its link was then fuller than a backup's.
type fullLink struct {
	rate float64
	at   time.Duration
}

// noteFullLink is called at every replica, so that a successor knows how its predecessor fared.
func (m *Monitor) noteFullLink(primary int) {
	f := &m.replicas[primary].fullLink
	if m.now-f.at > slowly {
		*f = fullLink{}
	}
	for i := range m.replicas {
		if m.linkAdvantage(i) > 0 && m.now-m.history.changedAt > pathSamples*sampleEvery {
			*f = fullLink{m.ofPrimary.rate, m.now}
		}
	}
}

// anyLinkWouldFill reports whether another primary's link has lately been full at about this one's rate. A primary
// sends more than a backup, so on equal links each would seem the worst in turn.
func (m *Monitor) anyLinkWouldFill() bool {
	for i := range m.replicas {
		if rate, known := m.fullLinkRate(i); known && i != m.self && alike(rate, m.own.rate) {
			return true
		}
	}
	return false
}

func (m *Monitor) fullLinkRate(i int) (rate float64, known bool) {
	f := m.replicas[i].fullLink
	return f.rate, f.at > 0 && m.now-f.at < recordMemory
}

// backupWithFreerLink returns the backup to which a primary with a full link should now give way, or -1.
// A link at which no entry waits is no reason to.
func (m *Monitor) backupWithFreerLink() int {
	heir := m.firstCandidate(func(i int) bool {
		rate, known := m.fullLinkRate(i)
		return m.linkAdvantage(i) > 0 && (!known || alikeShare*rate > m.own.rate)
	})
	t := &m.term
	if heir < 0 || m.shortOf() == OfEdges || m.anyLinkWouldFill() {
		t.congested.add(false, m.elapsed)
		return -1
	}
	t.congested.add(true, time.Duration(m.linkAdvantage(heir)*float64(m.elapsed)))
	if !t.congested.lasted(congestedFor + m.forbearance) {
		return -1
	}
	return heir
}
