package vsr

import (
	"cmp"
	"slices"
	"time"
)

// Beats are small and need no disk, so they pass quickly where an election or a handover is slow.
// The timers of those steps therefore follow what a quorum has lately needed for a write to the
// disk and for a round trip. A replica's own times would let a slow one excuse itself.

const (
	// A slow write is remembered for writeMemory times its length, and each later write halves it.
	// One that is writeMemory times as quick shows that it was a stall.
	writeMemory = 10
	// A round trip is the least of those in one to two tripMemory, so that a burst is not taken for distance.
	tripMemory = 5 * time.Second
	// longestTrip is the most that counts as distance.
	longestTrip = time.Second
)

// A recentWrite is how long writes to the log have lately taken.
type recentWrite struct{ took, ended time.Duration }

func (w *recentWrite) add(took, now time.Duration) {
	*w = recentWrite{max(took, min(w.at(now)/2, writeMemory*took)), now}
}

func (w *recentWrite) at(now time.Duration) time.Duration {
	if now-w.ended > writeMemory*w.took {
		return 0
	}
	return w.took
}

// A roundTrip is the time that beats take to a peer and back.
type roundTrip struct {
	least, before, since time.Duration
	all                  Trips
}

func (t *roundTrip) add(took, now time.Duration) {
	if now-t.since > tripMemory {
		*t = roundTrip{before: t.least, since: now, all: t.all}
	}
	t.all = Trips{t.all.Count + 1, t.all.Total + took}
	t.least = min(cmp.Or(t.least, longestTrip), took)
}

// unusual returns the part of a time that the fixed timeouts do not allow for.
func (r *Replica) unusual(d time.Duration) time.Duration { return max(0, d-r.cfg.Heartbeat) }

// writeTime returns the unusual part of this replica's writes.
func (r *Replica) writeTime() time.Duration { return r.unusual(r.writer.time.at(r.now)) }

// trip returns the unusual part of the round trip to a replica, or 0 if that is not known.
func (r *Replica) trip(i int) time.Duration {
	t := &r.peers[i].trip
	return r.unusual(min(t.least, cmp.Or(t.before, t.least)))
}

// stampTimes fills in the times of a beat.
func (r *Replica) stampTimes(m *Beat) {
	m.WriteTime, m.Sent = r.writeTime(), r.now
	for i := range r.cfg.Replicas {
		if p := &r.peers[i]; r.live(i) && p.Sent != 0 {
			m.Echoes[i] = p.Sent + r.now - p.heard
		}
	}
}

// timeTrip measures the round trip to a peer by its beat.
func (r *Replica) timeTrip(from int, m *Beat) {
	if echo := m.Echoes[r.cfg.Index]; echo != 0 && echo < r.now {
		r.peers[from].trip.add(r.now-echo, r.now)
	}
}

// ofQuorum returns the least time that a quorum of the live replicas keeps to, or 0 if too few are live.
func (r *Replica) ofQuorum(own time.Duration, of func(i int) time.Duration) time.Duration {
	var room [MaxReplicas]time.Duration
	times := append(room[:0], own)
	for i := range r.cfg.Replicas {
		if r.live(i) {
			times = append(times, of(i))
		}
	}
	if len(times) < r.cfg.quorum() {
		return 0
	}
	slices.Sort(times)
	return times[r.cfg.quorum()-1]
}

// quorumWrite returns how long a quorum takes for a write to the log.
func (r *Replica) quorumWrite() time.Duration {
	return r.ofQuorum(r.writeTime(), func(i int) time.Duration { return r.peers[i].WriteTime })
}

// quorumTrip returns how long this replica takes to hear back from a quorum.
func (r *Replica) quorumTrip() time.Duration { return r.ofQuorum(0, r.trip) }

// commitTime returns how long an entry may need to reach a backup's disk behind the write before it.
func (r *Replica) commitTime() time.Duration { return 2*r.quorumWrite() + r.quorumTrip() }

// viewTime returns how long a replica may need to save a view. That is two syncs, behind a write that is running.
func (r *Replica) viewTime() time.Duration { return 4 * r.quorumWrite() }

// voteTime returns how long a candidate may need for its votes: it saves the view, and then the voters do.
// In a cold start it needs them all.
func (r *Replica) voteTime(cold bool) time.Duration {
	wait := 2*r.viewTime() + r.quorumTrip()
	for i := range r.cfg.Replicas {
		if cold && r.live(i) {
			wait = max(wait, 8*max(r.peers[i].WriteTime, r.writeTime())+r.trip(i))
		}
	}
	return wait
}
