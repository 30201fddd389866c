package uplink

import "time"

// A path that loses packets, or only large ones, passes handshakes and most pings. So the edge times tests
// that travel among its batches, and that the replica answers at once. A slow cluster does not delay them.
const (
	// A path fails when a test is lateAfter old, unless it is busy: see keepsUp.
	lateAfter = time.Second
	// leastRate, in bytes a second, is the least that a busy path completes.
	leastRate = 64 << 10
	// A test is prompt within promptSlack of the quickest on its link. TCP takes longer than that to repeat a lone packet.
	promptSlack = 200 * time.Millisecond
	// One test in paddedEvery is padded, so that an idle edge finds lost large packets too. On probation all are.
	paddedEvery = 16

	// A path that has failed is on probation, until all its tests have been prompt for so long.
	// That time grows fourfold with each failure that comes within relapseWithin of the last probation.
	leastProbation   = 500 * time.Millisecond
	longestProbation = 32 * time.Second
	relapseWithin    = time.Minute
	// It is stuck once no padded test has come back for stuckAfter.
	stuckAfter = 3 * time.Second
)

// A path is what the tests have shown of the way to one replica. It outlives links.
type path struct {
	link pathLink
	loss loss

	failed    bool
	failedAt  time.Duration
	passedAt  time.Duration // when a padded test last came back, or else failedAt
	slowAt    time.Duration // when a test last proved not to be prompt, or a link began
	clearedAt time.Duration
	probation time.Duration
}

// A pathLink is the part of a path that ends with its link. A link has one test under way at a time.
type pathLink struct {
	tests    int // sent so far
	awaiting bool
	sentAt   time.Duration
	carried  int           // bytes of batches that have completed since then
	quickest time.Duration // round trip; 0 before the first
}

// send notes a test, and reports whether it is to be padded. A link's
// first is not, so that the replica's reports begin to come on any path.
func (p *path) send(now time.Duration) (padded bool) {
	l := &p.link
	if l.tests == 0 {
		p.slowAt = now
	}
	padded = l.tests%paddedEvery == 1 || p.failed && l.tests > 0
	l.tests, l.awaiting, l.sentAt, l.carried = l.tests+1, true, now, 0
	return padded
}

// answered takes the answer to the test that is under way.
func (p *path) answered(now time.Duration, padded bool) {
	l := &p.link
	if !l.awaiting {
		return
	}
	if trip := max(now-l.sentAt, 1); l.quickest == 0 || trip < l.quickest {
		l.quickest = trip
	}
	if p.lags(now) {
		p.slowAt = now
	}
	l.awaiting = false
	if !padded {
		return
	}
	p.passedAt = now
	if p.failed && now-p.slowAt >= p.probation {
		p.failed, p.clearedAt = false, now
	}
}

// lags reports whether the test that is under way is no longer prompt.
func (p *path) lags(now time.Duration) bool {
	return p.link.awaiting && now-p.link.sentAt > p.link.quickest+promptSlack
}

func (p *path) late(now time.Duration) bool { return p.link.awaiting && now-p.link.sentAt > lateAfter }

// keepsUp reports whether a late test only waits behind work: the path has completed so many
// bytes a second since, not counting the time that a batch which is still under way may need.
func (p *path) keepsUp(now time.Duration, rate, underWay int) bool {
	waited := now - p.link.sentAt
	return waited <= lateAfter+time.Duration(underWay)*time.Second/leastRate || float64(p.link.carried) >= float64(rate)*waited.Seconds()
}

func (p *path) fail(now time.Duration) {
	if p.failed {
		return
	}
	if p.probation == 0 || now-p.clearedAt > relapseWithin {
		p.probation = leastProbation
	} else {
		p.probation = min(4*p.probation, longestProbation)
	}
	p.failed, p.failedAt, p.passedAt, p.slowAt = true, now, now, now
}

// linkEnded does not hold a link's end against the path, unless a test had been waiting there.
// So had the link's first padded one, if its host was held up by batches and never sent it.
func (p *path) linkEnded(now time.Duration) {
	if l := &p.link; (l.awaiting || l.tests == 1) && now-l.sentAt > lateAfter {
		p.fail(now)
	}
	p.link = pathLink{}
}

func (p *path) stuck(now time.Duration) bool { return p.failed && now-p.passedAt > stuckAfter }

// sound reports whether the path is good enough to take another edge's clients. That ends well before a
// path fails, and begins well after it is cleared. So edges that share a fault do not send clients to each other.
func (p *path) sound(now time.Duration) bool {
	return p.link.tests > 0 && !p.failed && !p.lags(now) && now-max(p.slowAt, p.clearedAt) >= lateAfter
}
