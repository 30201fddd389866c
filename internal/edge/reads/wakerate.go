package reads

import "time"

// A gateway that has not been woken costs nothing. One that has been woken and must wait repeats its requests, which
// delays the others, and every write. So the excess waits asleep (wakequeue.go), and wake-ups leave at a rate that keeps the
// edge's trips to the primary about as short as they are without them. Those wait for the same processors, links and disks.
const (
	// firstWakeRate, in wake-ups a second, takes about half a processor. The rate falls no lower than one part in leastRatePart of it.
	firstWakeRate, leastRatePart = 8000, 4
	// The rate's worth of wakeBurst may leave at once.
	wakeBurst = 25 * time.Millisecond
	// The trips of each rateReview change the rate once.
	rateReview = 50 * time.Millisecond
	// A trip is late if it takes tripSlack more than usual, and half as long again.
	tripSlack = 10 * time.Millisecond
	// Late trips cut the rate by rateCut. Gateways answer only after a round trip, so the next cut waits for cutShows.
	rateCut  = 0.8
	cutShows = 150 * time.Millisecond
	// After a cut, each review lets the rate grow by growthStep more than the last, up to mostGrowth.
	growthStep, mostGrowth = 0.01, 0.12
	// While no wake-up waits, each review takes the rate by one part in idleParts back to the first.
	idleParts = 64
)

// A wakeRate says how many gateways may be woken.
type wakeRate struct {
	first, perSecond float64
	growth           float64
	credit           float64 // wake-ups
	creditedAt       time.Duration

	barriers, permits trips
	reviewAt, cutAt   time.Duration
	limited           bool          // a wake-up has waited since the last review
	limitedAt         time.Duration // when one last did, or 0
}

func newWakeRate(first float64) wakeRate {
	return wakeRate{first: first, perSecond: first, growth: mostGrowth, credit: 1 + first*wakeBurst.Seconds(), cutAt: -cutShows}
}

// allows reports whether another wake-up may leave.
func (w *wakeRate) allows(now time.Duration) bool {
	if now > w.creditedAt {
		w.credit = min(w.credit+w.perSecond*(now-w.creditedAt).Seconds(), 1+w.perSecond*wakeBurst.Seconds())
		w.creditedAt = now
	}
	if w.credit < 1 {
		w.limited, w.limitedAt = true, now
	}
	return w.credit >= 1
}

func (w *wakeRate) limitedWithin(now, d time.Duration) bool {
	return w.limitedAt != 0 && now-w.limitedAt < d
}

// takes returns how long so many wake-ups take to leave.
func (w *wakeRate) takes(count int) time.Duration {
	return time.Duration(float64(count) / w.perSecond * float64(time.Second))
}

// review changes the rate, if that is due.
func (w *wakeRate) review(now time.Duration) {
	if now < w.reviewAt {
		return
	}
	least := w.first / leastRatePart
	blameless := !w.limited || w.perSecond <= least
	barriersLate, permitsLate := w.barriers.review(now, blameless), w.permits.review(now, blameless)
	switch {
	case !w.limited:
		w.perSecond, w.growth = w.perSecond+(w.first-w.perSecond)/idleParts, min(w.growth+growthStep, mostGrowth)
	case !barriersLate && !permitsLate:
		w.perSecond, w.growth = w.perSecond*(1+w.growth), min(w.growth+growthStep, mostGrowth)
	case now-w.cutAt >= cutShows:
		w.perSecond, w.growth, w.cutAt = max(least, w.perSecond*rateCut), growthStep, now
	}
	w.reviewAt, w.limited = now+rateReview, false
}

// trips times one kind of request to the primary, of which one is under way at a time.
type trips struct {
	usual    time.Duration // 0 until one has ended
	underWay bool
	began    time.Duration
	sum      time.Duration // of those that have ended since the last review
	count    int
}

func (t *trips) begin(now time.Duration) { t.underWay, t.began = true, now }

func (t *trips) end(now time.Duration) {
	t.underWay, t.sum, t.count = false, t.sum+now-t.began, t.count+1
}

// review reports whether the trips since the last one were late. If wake-ups are blameless, it gets used to
// longer ones, as after the primary has moved to another site.
func (t *trips) review(now time.Duration, blameless bool) (late bool) {
	took := t.sum / time.Duration(max(1, t.count))
	switch {
	case t.count == 0:
	case t.usual == 0:
		t.usual = took
	case took < t.usual:
		t.usual = (t.usual + took) / 2
	case blameless:
		t.usual += (took - t.usual) / 8
	}
	if t.sum, t.count = 0, 0; t.underWay && t.usual != 0 {
		took = max(took, now-t.began)
	}
	return took > t.usual+max(tripSlack, t.usual/2)
}
