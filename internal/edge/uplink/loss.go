package uplink

import "time"

// Light loss seldom makes a test late. It makes many lag, each for as long as TCP takes to repeat a packet. A path whose
// tests keep doing so, while those of most others do not, is called lossy. Its replica then leaves the lead to another in a calm.
const (
	// That takes leastLags, none of them over lagGap after the last.
	leastLags = 5
	lagGap    = 10 * time.Second
	// A test lags here once it is lagAfter beyond the quickest, which a tick notices before TCP repeats anything.
	lagAfter = promptSlack * 3 / 4
	// A backup's path carries fewer packets, and so loses fewer. It stays lossy until no test has lagged for lossMemory.
	lossMemory = time.Minute
)

// A loss counts the tests of a path that have lagged with too little work to account for it.
type loss struct {
	lags        int
	first, last time.Duration
	lossy       bool
}

// noteLoss follows a path's test, behind which a batch of so many bytes is under way.
func (s *paths) noteLoss(now time.Duration, p *path, underWay int) {
	l := &p.loss
	l.lossy = l.lossy && now-l.last < lossMemory
	waited := now - p.link.sentAt
	lags := p.link.awaiting && p.link.quickest != 0 && waited > p.link.quickest+lagAfter
	if !lags || l.last >= p.link.sentAt || float64(p.link.carried+underWay) >= leastRate*waited.Seconds() {
		return
	}
	if now-l.last > lagGap {
		l.lags, l.first = 0, now
	}
	l.lags, l.last = l.lags+1, now
	better := 0
	for i := range s.to {
		if other := &s.to[i]; other.sound(now) && !other.loss.lossy && other.loss.last < l.first {
			better++
		}
	}
	l.lossy = l.lossy || l.lags >= leastLags && better > len(s.to)/2
}
