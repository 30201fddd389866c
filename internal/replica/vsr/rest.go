package vsr

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Beats and ticks are nearly all that an idle replica does. So while nothing is written and nothing is wrong,
// it rests: it beats three times in each Config.Suspect, and needs no more ticks than that.
// Timeouts count from the last beat as ever, and a late beat ends the rest before any of them, so no failover is slower.
// Each replica decides for itself, and takes resting peers' beats in any state. See journal/resting.md.

// restAfter is how long a group must have been calm.
const restAfter = time.Second

// A rest is a replica's record of its group's calm.
type rest struct {
	last    wire.Commit   // the log's highest commit number, which empty entries leave as it is
	stirred time.Duration // when the group was last not calm
	resting bool
	slow    bool // it rested at the last tick, so the next may come late
}

func (c *Config) restingBeat() time.Duration { return max(c.Suspect/3, c.Heartbeat) }

// tickPeriod returns the longest time between two ticks that is no sign of a starved process.
func (s *rest) tickPeriod(c *Config) time.Duration {
	if s.slow {
		return c.restingBeat() + c.Heartbeat/2
	}
	return c.Heartbeat
}

// beatPeriod is the longest time between two beats. At rest they leave with the ticks, which come sooner.
func (s *rest) beatPeriod(c *Config) time.Duration {
	if s.resting {
		return c.restingBeat() + c.Heartbeat/2
	}
	return c.Heartbeat
}

// tick is the only time at which a rest begins.
func (s *rest) tick(r *Replica) {
	if !calm(r) {
		s.stirred = r.now
	}
	s.watch(r)
	s.resting = r.now-s.stirred >= restAfter
	if s.slow = s.resting; s.resting {
		r.pulse.due = min(r.pulse.due, max(r.now, r.pulse.sent+r.cfg.Heartbeat))
	}
}

// watch follows every event.
func (s *rest) watch(r *Replica) {
	if last := r.log.head().Last; last != s.last || s.resting && !calm(r) {
		s.last, s.stirred, s.resting = last, r.now, false
		r.pulse.due = min(r.pulse.due, r.now+r.cfg.Heartbeat)
	}
}

// calm reports whether all replicas work in this view, and no timer of this one may be about to matter.
func calm(r *Replica) bool {
	if r.pulse.slack > 0 || r.pulse.asks || r.primary.heir.chosen || r.complaining() || r.mode != leading && r.mode != following {
		return false
	}
	for i := range r.cfg.Replicas {
		b, heard := &r.peers[i].Beat, r.peers[i].up && r.now-r.peers[i].heard <= r.cfg.Suspect/2
		if i == r.cfg.Index {
			b, heard = &r.pulse.last, true
		}
		if !heard || b.View != r.meta.View || !b.Able || !b.Whole || b.Complaining || b.LacksOld || b.LacksNew || b.Doubts != 0 || !r.health.InStep(i) {
			return false
		}
	}
	return true
}
