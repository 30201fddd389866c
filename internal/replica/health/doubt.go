package health

import (
	"math"
	"time"
)

// A trial stops the writes for a moment, and has the edges send their batches again. So none begins
// while the replicas' own measurements show that the backup would meet the same limit.

const (
	// doubtedFor is how long writes must queue before a backup is tried that seems to be no better. The measurements can mislead.
	doubtedFor = 20 * time.Second
	never      = time.Duration(math.MaxInt64)

	// Every replica applies the same log. A backup seems no quicker at that if it is busy for
	// similarBusy of the time that the primary is, and is no quicker from sameBusy on.
	similarBusy = 0.4
	sameBusy    = 0.75
	// While the primary pauses, the backups have nothing to apply. So a replica that has been busy counts as such for about busyMemory.
	busyMemory = 3 * time.Second
	// On a busy machine each process is starved in turn, but seldom for as long as starvedFor.
	starvedFor = 2 * time.Second

	// A link's queue is more than chance from noticeableQueue on.
	noticeableQueue = 2 * time.Millisecond
)

// doubt returns for how long writes must have queued before a backup is tried, whatever it has carried in the past.
func (m *Monitor) doubt(i int) time.Duration {
	p, own, applying := &m.replicas[i], &m.own, m.shortOf() == OfProcessor
	switch {
	case own.starved && !p.starved:
		return starvedFor
	case applying && p.busy >= sameBusy*own.busy && !own.starved:
		return never
	case applying && (p.busy >= similarBusy*own.busy || m.outlook.Checkpointing), // the backup writes checkpoints too
		own.linkQueue >= noticeableQueue && own.linkQueue < freerFactor*p.linkQueue,
		p.hesitatesMore(own),
		m.linksUnmeasured(),
		own.linkQueue >= fullLinkQueue && m.anyLinkWouldFill(),
		m.shortOf() == OfEdges && own.linkQueue < noticeableQueue,
		m.edgesHindered,
		m.trialsGainedNothing():
		return doubtedFor
	}
	return 0
}

// trialsGainedNothing reports whether two other replicas have led in this shortage, and neither carried much more or less than this one.
func (m *Monitor) trialsGainedNothing() bool {
	tried := 0
	for i := range m.replicas {
		if s := &m.replicas[i].showing; i != m.self && s.recordedAt > m.history.calmAt {
			if !alike(s.record, m.steadyRate()) {
				return false
			}
			tried++
		}
	}
	return tried >= 2
}

func alike(a, b float64) bool { return min(a, b) > alikeShare*max(a, b) }

// linksUnmeasured reports that some link was full when this term began, and that the beats have yet to show whether this primary's is.
func (m *Monitor) linksUnmeasured() bool {
	return m.now-m.term.began < congestedFor && m.anyLive(func(p *replica) bool { return p.linkQueue >= fullLinkQueue })
}
