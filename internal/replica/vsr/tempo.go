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
func (c *Config) unusual(d time.Duration) time.Duration { return max(0, d-c.Heartbeat) }

// distance returns the unusual part of the round trip to a peer, or 0 if that is not known.
func (p *peer) distance(cfg *Config) time.Duration {
	return cfg.unusual(min(p.trip.least, cmp.Or(p.trip.before, p.trip.least)))
}

// timeTrip measures the round trip to a peer by the echo in its beat.
func (p *peer) timeTrip(echo, now time.Duration) {
	if echo != 0 && echo < now {
		p.trip.add(now-echo, now)
	}
}

// A tempo is how long the replicas in reach need for their steps, at one moment.
type tempo struct {
	cfg   *Config
	peers *peerTable
	live  Set
	write time.Duration // the unusual part of this replica's writes
}

func (r *Replica) tempo() tempo {
	return tempo{&r.cfg, &r.peers, setOf(r.cfg.Replicas, r.live), r.cfg.unusual(r.writer.time.at(r.now))}
}

// stamp fills in the times of a beat.
func (t tempo) stamp(m *Beat, now time.Duration) {
	m.WriteTime, m.Sent = t.write, now
	for i := range t.cfg.Replicas {
		if p := &t.peers[i]; t.live.Has(i) && p.Sent != 0 {
			m.Echoes[i] = p.Sent + now - p.heard
		}
	}
}

// ofQuorum returns the least time that a quorum of the live replicas keeps to, or 0 if too few are live.
func (t tempo) ofQuorum(own time.Duration, of func(*peer) time.Duration) time.Duration {
	var room [MaxReplicas]time.Duration
	times := append(room[:0], own)
	for i := range t.cfg.Replicas {
		if t.live.Has(i) {
			times = append(times, of(&t.peers[i]))
		}
	}
	if len(times) < t.cfg.quorum() {
		return 0
	}
	slices.Sort(times)
	return times[t.cfg.quorum()-1]
}

// quorumWrite returns how long a quorum takes for a write to the log.
func (t tempo) quorumWrite() time.Duration {
	return t.ofQuorum(t.write, func(p *peer) time.Duration { return p.WriteTime })
}

// quorumTrip returns how long this replica takes to hear back from a quorum.
func (t tempo) quorumTrip() time.Duration {
	return t.ofQuorum(0, func(p *peer) time.Duration { return p.distance(t.cfg) })
}

// commitTime returns how long an entry may need to reach a backup's disk behind the write before it.
func (t tempo) commitTime() time.Duration { return 2*t.quorumWrite() + t.quorumTrip() }

// viewTime returns how long a replica may need to save a view. That is two syncs, behind a write that is running.
func (t tempo) viewTime() time.Duration { return 4 * t.quorumWrite() }

// voteTime returns how long a candidate may need for its votes: it saves the view, and then the voters do.
// In a cold start it needs them all.
func (t tempo) voteTime(cold bool) time.Duration {
	wait := 2*t.viewTime() + t.quorumTrip()
	for i := range t.cfg.Replicas {
		if p := &t.peers[i]; cold && t.live.Has(i) {
			wait = max(wait, 8*max(p.WriteTime, t.write)+p.distance(t.cfg))
		}
	}
	return wait
}
