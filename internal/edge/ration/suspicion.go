package ration

import "time"

// Lossy paths between the servers give the same repeats as a full interface, and as many as one that is kept just full.
// So a limit that only repeats have set is kept only if it demonstrably ends them.
const (
	// It has done so once the links have had a span without any: see spanTime. It is then trusted for as long again
	// as it has lasted, but at most for mostTrusted, and only until the next deep cut.
	mostTrusted = 30 * time.Second
	// Until then each repeat is a strike, unless it is within repeatLag of the last strike or cut.
	// From trialStrikes on, each lowers the limit, which does not rise above its knee. lastStrike ends it.
	trialStrikes, lastStrike = 3, 7
	// Repeats of less than knownFactor times the background need no trial, unless gateways miss replies.
	knownFactor = 2
	// Mostly the answer comes sooner. A full interface loses replies too, and their gateways show that within proofTime
	// of the first cut, by repeating provedShare of leastAnswers or more. If they do not, though answers
	// flow and there is no queue, earlyStrike is enough within earlyFor.
	proofTime                 = 700 * time.Millisecond
	provedShare, leastAnswers = 0.05, 200
	earlyStrike, earlyFor     = 2, 3 * proofTime
)

// A verdict is what a suspicion makes of a sample.
type verdict int

const (
	undecided verdict = iota
	lowerLimit
	endLimit
)

// evidence sums samples.
type evidence struct {
	answers, segments Packets
	replies           float64
}

func (e *evidence) add(s sample) {
	e.answers.Add(s.answers)
	e.segments.Add(s.segments)
	e.replies += s.rate * s.length.Seconds()
}

// waiting reports whether most replies are no answers. Few could then be missed.
func (e *evidence) waiting() bool { return float64(e.answers.all()) < e.replies/2 }

// A suspicion follows a limit that the links' repeats have cut.
type suspicion struct {
	open                    bool
	limitedAt, trustedUntil time.Duration

	earlyUntil   time.Duration // see earlyFor
	firstAnswers Packets       // see proofTime

	strikes  int
	struckAt time.Duration
	clean    uint64   // segments since the last repeat
	seen     evidence // since it opened, or since the trial began
}

// begin notes the cut that begins a limit.
func (u *suspicion) begin(now time.Duration, byRepeats bool) {
	if *u = (suspicion{limitedAt: now}); byRepeats {
		u.earlyUntil = now + earlyFor
	}
}

// cut notes any that repeats have caused.
func (u *suspicion) cut(now time.Duration, deep bool) {
	u.open, u.struckAt = u.open || deep || now >= u.trustedUntil, now
}

// queued notes that packets wait in a queue, which no lossy path makes. But starved processors do, so that proves nothing.
func (u *suspicion) queued() { u.earlyUntil = 0 }

func (u *suspicion) trust(now time.Duration) {
	*u = suspicion{limitedAt: u.limitedAt, trustedUntil: now + min(now-u.limitedAt, mostTrusted)}
}

func (u *suspicion) onTrial() bool { return u.strikes >= trialStrikes }

func (u *suspicion) missedNothing() bool {
	return !u.seen.waiting() && u.firstAnswers.share() < provedShare
}

// take takes a sample under the limit, and the share that the paths are known to lose.
func (u *suspicion) take(now time.Duration, s sample, background float64) verdict {
	if !u.open {
		return undecided
	}
	if u.clean += s.segments.Passed; s.segments.Lost > 0 {
		u.clean = 0
	}
	if byMachine := s.loss > 0 && s.lag == 0; byMachine || u.clean >= spanSegments && now >= u.struckAt+spanTime {
		u.trust(now)
		return undecided
	}
	u.seen.add(s)
	tooSoon := now < u.limitedAt+proofTime || u.firstAnswers.all() < leastAnswers
	if tooSoon {
		u.firstAnswers.Add(s.answers)
	}
	if s.segments.Lost == 0 || now < u.struckAt+repeatLag {
		return undecided
	}
	u.strikes, u.struckAt = u.strikes+1, now
	switch {
	case !tooSoon && now < u.earlyUntil && u.strikes >= earlyStrike && u.missedNothing():
		return endLimit
	case s.stalled || s.risen: // the interface may still be full
		u.strikes = 0
	case !u.onTrial():
	case !s.missed && u.seen.segments.share() < knownFactor*background:
		u.trust(now)
	case u.strikes == lastStrike:
		return endLimit
	case u.strikes == trialStrikes:
		u.seen = evidence{}
		fallthrough
	default:
		return lowerLimit
	}
	return undecided
}
