package health

import "time"

// Every replica notes what each has carried, so that a new primary knows what its predecessor knew.

const (
	// queuedAfter is how long writes wait when they count as queueing.
	queuedAfter = 100 * time.Millisecond
	// A shortage is over, and with it every back-off, when none has queued for calmAfter. A new
	// primary starts with an empty pipeline, so a shorter lull shows nothing.
	calmAfter = 2 * time.Second

	// A promise fades over promiseMemory. A record is forgotten after recordMemory.
	promiseMemory = 10 * time.Second
	recordMemory  = 5 * time.Minute
)

// A showing is what a replica has shown of the work that it could carry as the primary.
type showing struct {
	// record is what it last carried while writes queued for it, which is all that it could.
	record     float64
	recordedAt time.Duration
	// promise is its record, or any higher rate that it has since kept up with as a backup.
	promise average
}

// history is how the cluster has lately fared, under any primary.
type history struct {
	rate     average       // that the primary carries
	pressure spell         // of queueing writes
	queuedAt time.Duration // when they last queued
	calmAt   time.Duration // when they had last been free of that for calmAfter
	outages  time.Duration // how long there has been no primary since calmAt

	primary    int
	changedAt  time.Duration // when that one took over
	successors int           // primaries that have done so since calmAt
}

func (m *Monitor) writesQueue() bool { return m.ofPrimary.wait > queuedAfter }

func (m *Monitor) calm() bool { return m.history.calmAt == m.now }

func (m *Monitor) recordHistory() {
	h, primary := &m.history, m.outlook.Primary
	if primary < 0 || !m.replicas[primary].Leading {
		h.outages += m.elapsed
		return
	}
	h.rate.add(m.ofPrimary.rate, m.elapsed, slowly)
	h.pressure.add(m.writesQueue(), m.elapsed)
	h.pressure = min(h.pressure, spell(slowly))
	if primary != h.primary {
		h.primary, h.changedAt, h.successors = primary, m.now, h.successors+1
	}
	if h.pressure.lasted(hurry / 2) {
		h.queuedAt = m.now
	}
	if m.now-h.queuedAt >= calmAfter {
		h.calmAt, h.outages, h.successors = m.now, 0, 0
	}
	m.recordShowings()
	m.noteFullLink(primary)
}

func (m *Monitor) recordShowings() {
	h, rate := &m.history, m.ofPrimary.rate
	shown := min(h.rate, average(rate))
	if m.calm() && m.ofPrimary.wait < backgroundWait {
		shown *= betterFactor // what is carried with ease is less than could be
	}
	tested := m.writesQueue() && h.queuedAt == m.now && m.now-h.changedAt >= hurry
	for i := range m.replicas {
		s := &m.replicas[i].showing
		// The estimate fades even if its replica has yet to be tried as the primary, since that replica may lose every election.
		s.promise.add(0, m.elapsed, promiseMemory)
		switch {
		case i == h.primary && tested:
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

// tooSlow reports whether a replica's record is less than the primary now carries, by more than a trifle.
func (m *Monitor) tooSlow(i int) bool {
	return m.recorded(i) && m.replicas[i].showing.record+m.background.leastRate < float64(m.history.rate)
}

// worth orders the backups by what they would carry. One that has yet to lead gets the
// benefit of the doubt, unless another has done better than the present primary.
func (m *Monitor) worth(i int) float64 {
	if m.recorded(i) {
		return m.replicas[i].showing.record
	}
	return max(float64(m.history.rate), m.ofPrimary.rate)
}
