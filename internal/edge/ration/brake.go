package ration

import "time"

// An interface with a long queue delays packets well before it drops them. A limit that goes by losses keeps that queue full.
// Every step of a commit then waits in it, no answer comes in time to spare its "held", and most replies are no answers.
//
// Starved processors and other programs' streams give the same delay. So a delay only lowers a limit that losses have set, and only so far.
const (
	// The queue stands if the delay is standingDelay above its base in standingSamples in a row. A lost segment delays only one.
	standingDelay, standingSamples = 10 * time.Millisecond, 2
	// Each time, the limit loses cutPerSecond of the rate for each second beyond harmlessDelay, and at most deepestCut.
	harmlessDelay            = 8 * time.Millisecond
	cutPerSecond, deepestCut = 10, 0.12
	// It falls no lower than leastBraked of the losses' knee, or than calmRoom times the rate of about calmSamples without a delay or a limit.
	leastBraked           = 0.35
	calmRoom, calmSamples = 1.1, 200
	// If the queue stands foreignAfter times more, replies have not made it. It then becomes the base, and the brake ends.
	foreignAfter = 5
	// In each sample that uses it, the limit grows by slowRelease, or by quickRelease if the delay is under noDelay.
	slowRelease, quickRelease = 1.015, 1.05
	noDelay                   = 2 * time.Millisecond
	// The rate is a mean of about brakeSamples.
	brakeSamples = 3
)

// A brake keeps the replies at a rate at which the interface's queue stays short.
type brake struct {
	limit      float64 // 0 for none
	rate, calm float64
	base       time.Duration // the delay that is there without a limit
	delayed    int           // samples in a row, since the last cut
	futile     int           // cuts in a row that found the limit at its least
}

// idle takes a sample in which losses have set no limit.
func (b *brake) idle(s sample) {
	b.limit, b.rate, b.delayed, b.futile = 0, s.rate, 0, 0
	if s.delayKnown {
		b.base = min(b.base+(s.delay-b.base)/calmSamples, s.delay)
	}
	if !s.delayKnown || s.delay-b.base <= standingDelay {
		b.calm += (s.rate - b.calm) / calmSamples
	}
}

// take takes any other sample, and the knee of the losses' limit. It reports whether the next ones are of interest.
func (b *brake) take(s sample, knee float64) (wary bool) {
	b.rate += (s.rate - b.rate) / brakeSamples
	used := b.limit > 0 && b.rate >= b.limit*usedShare
	if !s.delayKnown {
		return used
	}
	b.base = min(b.base, s.delay)
	least := max(knee*leastBraked, b.calm*calmRoom)
	switch excess := s.delay - b.base; {
	case excess > standingDelay && (used || b.rate > least):
		if b.delayed++; b.delayed == standingSamples {
			b.cut(excess, least)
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

func (b *brake) cut(excess time.Duration, least float64) {
	if b.limit == 0 || b.limit > b.rate/usedShare {
		b.limit = b.rate
	} else if b.limit <= least {
		b.futile++
	}
	b.limit, b.delayed = max(b.limit*(1-min((excess-harmlessDelay).Seconds()*cutPerSecond, deepestCut)), least), 0
	if b.futile == foreignAfter {
		b.limit, b.futile, b.base = 0, 0, b.base+excess
	}
}
