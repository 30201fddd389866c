package ration

import "time"

const (
	// Cohorts are sure of usualPart of a ration by what they usually send, and of equalPart in equal parts.
	// So one that has not grown is answered beside a surge.
	usualPart, equalPart = 0.8, 0.15
	// usualSpan is about how far back "usually" goes.
	usualSpan = 16 * time.Second
	// A share can save up spareReplies beyond the replies of shareSaved, since a small cohort's requests come unevenly.
	shareSaved, spareReplies = 50 * time.Millisecond, 16
)

// A Share is the part of a Ration that one cohort has to itself. It belongs to one core.
type Share struct {
	usual    float64 // requests a second
	passed   int     // requests, since the last review
	ignored  bool    // one has been, since then
	left     float64 // replies
	filledAt time.Duration
}

// Claimants sums up the shares of one core, or of all.
type Claimants struct {
	usual float64
	count int
}

// Add adds another core's.
func (c *Claimants) Add(other Claimants) { c.usual, c.count = c.usual+other.usual, c.count+other.count }

// Pass counts a datagram that has gone on to the log.
func (s *Share) Pass() { s.passed++ }

// Surges reports whether a request of the cohort has been ignored since the last Review.
func (s *Share) Surges() bool { return s.ignored }

// Review ends a period, and adds the share to all. A period in which its cohort was kept waiting does not count as usual, so a surge earns no right.
func (s *Share) Review(elapsed time.Duration, keptWaiting bool, all *Claimants) {
	if !keptWaiting {
		s.usual = (s.usual*usualSpan.Seconds() + float64(s.passed)) / (usualSpan + elapsed).Seconds()
	}
	s.passed, s.ignored = 0, false
	all.Add(Claimants{s.usual, 1})
}

// refill returns the share's part of a rate.
func (s *Share) refill(now time.Duration, rate float64, all Claimants) (own float64) {
	own = rate * (usualPart*s.usual/(max(all.usual, s.usual)+1) + equalPart/float64(max(all.count, 1)))
	s.left = min(max(s.left, -own*mostOwed.Seconds())+own*(now-s.filledAt).Seconds(), own*shareSaved.Seconds()+spareReplies)
	s.filledAt = now
	return own
}
