package edge

import "time"

const (
	// usualSpan is about how far back "usually" goes, and speedSpan how far "now" does.
	usualSpan, speedSpan = 16 * time.Second, time.Second
	// A speed that has lasted for about provenSpan is usual too, so gateways need no long history. A surge fills the queue sooner.
	provenSpan = 2 * time.Second
)

// A usage follows what a cohort or a fleet sends. Time in which it is kept waiting does not make a rate usual, so a long surge earns no right.
type usage struct {
	passed              int     // since the last review
	speed, proven, mean float64 // a second
	unhindered          float64 // its speed when it was last not kept waiting
}

func (u *usage) usual() float64 { return max(u.mean, u.proven) }

// growth returns how much more than usual it has sent without waiting.
func (u *usage) growth() float64 { return max(u.unhindered-u.usual(), 0) }

func (u *usage) review(elapsed time.Duration, keptWaiting bool) {
	rate := float64(u.passed) / elapsed.Seconds()
	follow := func(mean *float64, span time.Duration, rate float64) {
		*mean += (rate - *mean) * float64(elapsed) / float64(span+elapsed)
	}
	if follow(&u.speed, speedSpan, rate); !keptWaiting {
		follow(&u.mean, usualSpan, rate)
		follow(&u.proven, provenSpan, min(u.speed, rate))
		u.unhindered = u.speed
	}
	u.passed = 0
}

// A fleetUsage is that of all cohorts of one fleet. Credentials move among those as their habits form, and a cohort that they have
// just joined has no history. So what the fleet usually sends, and its cohorts do not use, goes to those that have grown.
type fleetUsage struct {
	usage
	cohorts int
	sums    usageSums
}

// usageSums are over a fleet's cohorts, in one review.
type usageSums struct {
	keptWaiting  bool
	used, growth float64
}

// add reviews a cohort's usage.
func (f *fleetUsage) add(elapsed time.Duration, u *usage, keptWaiting bool) {
	f.passed += u.passed
	u.review(elapsed, keptWaiting)
	f.sums = usageSums{f.sums.keptWaiting || keptWaiting, f.sums.used + min(u.usual(), u.speed), f.sums.growth + u.growth()}
}

// right returns the rate that a cohort can claim.
func (f *fleetUsage) right(u *usage) float64 {
	return u.usual() + max(f.usual()-f.sums.used, 0)*u.growth()/(f.sums.growth+1)
}
