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
	// maxMilestones bounds the record of when ops were committed. Older ones get sparser.
	maxMilestones = 1024
)

// A milestone says that the cluster had committed an op by some time.
type milestone struct {
	op Op
	at time.Duration
}

// noteCommit records how far the cluster has committed.
func (r *Replica) noteCommit() {
	op, n := max(r.commit, r.backup.commit), len(r.milestones)
	if n > 0 && op <= r.milestones[n-1].op {
		return
	}
	if n == maxMilestones {
		for i := range n / 4 {
			r.milestones[i] = r.milestones[2*i]
		}
		r.milestones = append(r.milestones[:n/4], r.milestones[n/2:]...)
	}
	r.milestones = append(r.milestones, milestone{op, r.now})
}

// lag returns for how long the op after this one has been committed.
func (r *Replica) lag(op Op) time.Duration {
	i := sort.Search(len(r.milestones), func(i int) bool { return r.milestones[i].op > op })
	if i == len(r.milestones) {
		return 0
	}
	return r.now - r.milestones[i].at
}

// done returns the op through which this replica has synced and applied the log.
func (r *Replica) done() Op { return min(r.writer.synced, r.applier.finished) }

// A pace is how one replica keeps up.
type pace struct {
	lag      time.Duration
	degraded bool    // it has lagged by more than MaxLag, and is not yet well within it
	trend    float64 // seconds of lag gained in a second: 1 if it stands still, negative if it is catching up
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
		// Slowing bulk traffic to half helps a replica that takes more than half of the
		// log's rate, and is needless for one that gains quickly by itself.
		if p.helped {
			p.helped = p.trend < 0.1
		} else {
			p.helped = p.trend > -0.2 && p.trend < 0.4
		}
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
