package uplink

import "time"

// slowestMemory is how long a slow answer counts.
const slowestMemory = time.Minute

// slowest is the longest that a batch has lately waited for its answer.
type slowest struct{ took, at time.Duration }

func (s *slowest) note(now, took time.Duration) {
	if took >= s.recent(now) {
		*s = slowest{took, now}
	}
}

func (s *slowest) recent(now time.Duration) time.Duration {
	if now-s.at > slowestMemory {
		return 0
	}
	return s.took
}

// SlowestAnswer returns the longest that a command has lately waited for its answer, or 0 while the edge is cut off.
func (u *Uplink) SlowestAnswer(now time.Duration) time.Duration {
	if !u.InTouch(now) {
		return 0
	}
	return u.slowest.recent(now)
}
