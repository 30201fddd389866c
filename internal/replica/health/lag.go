package health

import (
	"sort"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// When there are maxMilestones, those are merged that span at most one part in mergeShare
// of their age. That leaves under 900 for ten years.
const (
	maxMilestones = 1024
	mergeShare    = 16
)

// A milestone says that the ops after the previous one's, through op, were committed
// between two times. Those are the same until milestones are merged.
type milestone struct {
	op       vsr.Op
	from, to time.Duration
}

// milestones record when ops were committed, more coarsely the longer ago that was.
type milestones []milestone

// note records how far the cluster has committed.
func (ms *milestones) note(op vsr.Op, now time.Duration) {
	list := *ms
	if n := len(list); n > 0 && op <= list[n-1].op {
		return
	}
	if len(list) >= maxMilestones {
		merged := list[:1]
		for _, m := range list[1:] {
			if last := &merged[len(merged)-1]; m.to-last.from <= (now-m.to)/mergeShare {
				last.op, last.to = m.op, m.to
			} else {
				merged = append(merged, m)
			}
		}
		list = merged
	}
	list = append(list, milestone{op, now, now})
	*ms = list
}

// age returns for how long the op after this one has been committed.
func (ms *milestones) age(op vsr.Op, now time.Duration) time.Duration {
	list := *ms
	i := sort.Search(len(list), func(i int) bool { return list[i].op > op })
	if i == len(list) {
		return 0
	}
	m, share := list[i], 0.0
	if i > 0 {
		share = float64(op-list[i-1].op) / float64(m.op-list[i-1].op)
	}
	return now - m.from - time.Duration(share*float64(m.to-m.from))
}

// A trend is how a replica's lag changes.
type trend struct {
	slope   float64 // seconds of lag gained in a second: 1 if it stands still, negative if it is catching up
	lag, at time.Duration
}

func (t *trend) observe(now, lag time.Duration, behind bool) {
	switch span := now - t.at; {
	case !behind:
		*t = trend{1, lag, now}
	case span >= slowly:
		*t = trend{float64(lag-t.lag) / float64(span), lag, now}
	}
}

// catchUp returns how long the replica needs to be in step, or -1 if it is not gaining.
func (t *trend) catchUp(lag time.Duration) time.Duration {
	if t.slope > -0.01 {
		return -1
	}
	return time.Duration(float64(lag) / -t.slope)
}
