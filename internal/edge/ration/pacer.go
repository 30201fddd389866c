package ration

import "time"

// The replies of burstTime may leave together, and at least leastBurst.
const (
	burstTime  = 3 * time.Millisecond
	leastBurst = 16
)

// A Pacer spreads replies evenly, since an interface's queue may be far shorter than a batch of answers.
type Pacer struct {
	saved   float64 // replies
	savedAt time.Duration
}

// Take returns how many of so many replies may leave now, under a Gauge's limit.
func (p *Pacer) Take(now time.Duration, limit float64, replies int) int {
	if limit == 0 {
		return replies
	}
	p.saved = min(p.saved+limit*max(now-p.savedAt, 0).Seconds(), max(limit*burstTime.Seconds(), leastBurst))
	p.savedAt, replies = now, min(replies, int(p.saved))
	p.saved -= float64(replies)
	return replies
}
