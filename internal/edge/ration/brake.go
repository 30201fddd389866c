package ration

import "time"

// An interface with a long queue delays packets well before it drops them. A limit that goes by losses keeps that queue full.
// Every step of a commit then waits in it, no answer comes in time to spare its "held", and most replies are no answers.
const (
	// The queue stands if the delay is standingDelay above its base in standingSamples in a row. A lost segment delays only one.
	standingDelay, standingSamples = 10 * time.Millisecond, 2
	// Each time, the limit falls to brakeCut of the rate, or of overshoot times the rate if it was further above that.
	brakeCut, overshoot = 0.88, 1.1
	// It falls no lower than leastBraked of the rate at the first cut. If the queue stands
	// foreignAfter times more, replies have not made it. It then becomes the base, and the limit ends.
	leastBraked, foreignAfter = 0.35, 5
	// In each sample that uses it, the limit grows by slowRelease, or by quickRelease if the delay is under noDelay.
	slowRelease, quickRelease = 1.015, 1.05
	noDelay                   = 2 * time.Millisecond
	// It ends once it has not been used for releaseAfter.
	releaseAfter = 10 * time.Second
	// The rate is a mean of about brakeSamples.
	brakeSamples = 3
)

// A brake keeps the replies at a rate at which the interface's queue stays short.
type brake struct {
	limit, least float64 // the first is 0 for none
	rate         float64
	base         time.Duration // the delay that is there without a surge of replies
	delayed      int           // samples in a row, since the last cut
	futile       int           // cuts in a row that found the limit at its least
	usedAt       time.Duration
}

// take takes a sample, and reports whether the next ones are of interest. pressed says that the replies surge, or have met a loss.
func (b *brake) take(now time.Duration, s sample, pressed bool) (wary bool) {
	b.rate += (s.rate - b.rate) / brakeSamples
	used := b.limit > 0 && b.rate >= b.limit*usedShare
	if used {
		b.usedAt = now
	} else if now-b.usedAt > releaseAfter {
		b.limit = 0
	}
	if !s.delayKnown {
		return used
	}
	b.base = min(b.base, s.delay)
	switch excess := s.delay - b.base; {
	case !used && (!pressed || s.rate < busyRate):
		b.base, b.delayed = b.base+excess/usualSamples, 0
		return false
	case excess > standingDelay:
		if b.delayed++; b.delayed == standingSamples {
			b.cut(now, s.delay)
		}
		return true
	case used && excess < noDelay:
		b.limit *= quickRelease
	case used:
		b.limit *= slowRelease
	}
	b.delayed, b.futile = 0, 0
	return used
}

func (b *brake) cut(now, delay time.Duration) {
	if b.limit == 0 {
		b.limit, b.least = b.rate, 0
	}
	if b.least = max(b.least, b.rate*leastBraked); b.limit <= b.least {
		b.futile++
	}
	b.limit, b.delayed, b.usedAt = max(min(b.limit, b.rate*overshoot)*brakeCut, b.least), 0, now
	if b.futile == foreignAfter {
		*b = brake{rate: b.rate, base: delay}
	}
}
