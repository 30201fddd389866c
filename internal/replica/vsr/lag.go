package vsr

import (
	"sort"
	"time"
)

// A replica's lag is the age of the oldest committed entry that it has yet to sync
// and apply. It is how long writes would wait if that replica were needed now.
const (
	// MaxLag is the most that a replica lags and is still in step.
	MaxLag = 250 * time.Millisecond
	// trendEvery is the distance between the readings that show whether a lag is shrinking.
	trendEvery = 500 * time.Millisecond
	// helpAfter readings show that a replica is too slow, and has not just been getting under way.
	helpAfter = 4
	// When there are maxMilestones, those are merged that span at most this part of their age.
	// That leaves under 900 for ten years.
	maxMilestones = 1024
	mergeShare    = 16
)

// A milestone says that the ops after the previous one's, through op, were committed
// between two times. Those are the same until milestones are merged.
type milestone struct {
	op       Op
	from, to time.Duration
}

// milestones record when ops were committed, more coarsely the longer ago that was.
type milestones []milestone

// note records how far the cluster has committed.
func (ms *milestones) note(op Op, now time.Duration) {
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
func (ms *milestones) age(op Op, now time.Duration) time.Duration {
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

func (r *Replica) lag(op Op) time.Duration { return r.milestones.age(op, r.now) }

// done returns the op through which this replica has synced and applied the log.
func (r *Replica) done() Op { return min(r.writer.synced, r.applier.finished) }

// A pace is how one replica keeps up.
type pace struct {
	lag      time.Duration
	degraded bool    // it has lagged by more than MaxLag, and is not yet well within it
	trend    float64 // seconds of lag gained in a second: 1 if it stands still, negative if it is catching up
	losing   int     // readings that called for help, less those that did not
	helped   bool    // it is degraded, and bulk traffic is being slowed for it

	readLag, readAt time.Duration
}

func (p *pace) observe(now, lag time.Duration) {
	p.lag, p.degraded = lag, lag > MaxLag || p.degraded && lag > MaxLag/2
	switch span := now - p.readAt; {
	case !p.degraded || span > 4*trendEvery:
		*p = pace{lag: lag, degraded: p.degraded, trend: 1, readLag: lag, readAt: now}
	case span >= trendEvery:
		p.trend, p.readLag, p.readAt = float64(lag-p.readLag)/float64(span), lag, now
		// Slowing bulk traffic to half helps only a replica that takes more than half of the
		// log's rate, and is needless for one that gains by itself.
		if p.trend < 0.5 && (p.helped || p.trend > -0.05) {
			p.losing = min(p.losing+1, helpAfter+1)
		} else {
			p.losing = max(p.losing-1, 0)
		}
		p.helped = p.losing >= helpAfter
	}
}

// catchUp returns how long the replica needs to be in step, or -1 if it is not gaining.
func (p *pace) catchUp() time.Duration {
	if p.trend > -0.01 {
		return -1
	}
	return time.Duration(float64(p.lag) / -p.trend)
}

// quorumLacks reports whether the other replicas that are in step make no quorum.
func (r *Replica) quorumLacks() bool {
	inStep := 0
	for i := range r.cfg.Replicas {
		if r.live(i) && r.peers[i].Member && !r.paces[i].degraded {
			inStep++
		}
	}
	return inStep < r.cfg.quorum()
}
