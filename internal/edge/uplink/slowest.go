package uplink

import "time"

// slowestMemory is how long a slow answer counts, and maxAnswerWait the most that it makes anybody wait.
const slowestMemory, maxAnswerWait = time.Minute, 30 * time.Second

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

// AnswerWait returns how long a command's answer is worth waiting for: twice the longest that one has lately taken,
// or 0 while the edge is cut off or outdone. If its sender gave up sooner, each repeat would be logged, and none would get its answer.
func (u *Uplink) AnswerWait(now time.Duration) time.Duration {
	if !u.InTouch(now) || u.Outdone(now) {
		return 0
	}
	return min(2*u.slowest.recent(now), maxAnswerWait)
}
