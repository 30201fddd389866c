package reads

import "time"

// A gateway that has not been woken costs nothing. One that has been woken and must wait repeats its requests, which
// delays the others, and every write. So the excess waits asleep (wakequeue.go), and wake-ups leave at a rate that keeps the
// edge's trips to the primary about as short as they are without them. Those wait for the same processors, links and disks.
const (
	// firstWakeRate, in wake-ups a second, takes about half a processor. The rate falls no lower than one part in leastRatePart of it.
	firstWakeRate, leastRatePart = 5000, 4
	// The rate's worth of wakeBurst may leave at once.
	wakeBurst = 25 * time.Millisecond
	// The trips of each rateReview change the rate once.
	rateReview = 50 * time.Millisecond
	// A trip is late if it takes tripSlack more than usual, and half as long again, and also the time of ownQueue wake-ups.
	// So of the edges that share a busy primary, the quickest give way first.
	tripSlack, ownQueue = 15 * time.Millisecond, 70
	// Between sites and on shared machines, trips vary by themselves. So the slack grows by jitterParts of that, up to a usual trip.
	jitterParts = 6
	// At an idle primary a barrier waits for no disk, and at a busy one it does. Permits show how long that takes, up to slowDisk.
	slowDisk = 25 * time.Millisecond
	// What is usual is a mean over about so many reviews.
	usualReviews = 8
	// Gateways answer only after a round trip, so trips show the rate of up to echoReviews ago. A late one only brakes, since a machine may have
	// paused. Two in a row have met a queue, and cut the rate to rateCut of that.
	echoReviews, rateCut = 4, 0.9
	// A full interface, which trips may not show, counts as this lateness.
	fullLateness = 1.5
	// Trips that are still late after braking for drainTime have another cause. So have those of drainTime after the last wake-up that has waited.
	drainTime = time.Second
	// Each review without a queue lets the rate grow by growthStep more than the last, up to mostGrowth. A short queue takes its part of the slack off that.
	growthStep, mostGrowth = 0.004, 0.07
	// It rises by at most mostRise, since the higher it is, the more an excess costs others.
	mostRise = 2500
	// For limitKnown after a cut, the rate is near the cluster's limit, and grows by at most laterGrowth.
	limitKnown, laterGrowth = 3 * time.Second, 0.025
	// While no wake-up waits, each review takes the rate by one part in idleParts back to the first.
	idleParts = 64
)

// A wakeRate says how many gateways may be woken. Its rates are for a second.
type wakeRate struct {
	first, most float64
	perSecond   float64
	past        [echoReviews]float64 // perSecond after the last reviews, oldest first
	growth      float64
	lateness    float64 // of the last review's trips, as a multiple of their slack
	credit      float64 // wake-ups
	creditedAt  time.Duration

	barriers, permits trips
	reviewAt, cutAt   time.Duration
	fullUntil         time.Duration // see Core.InterfaceFull
	onTimeAt          time.Duration
	limited           bool          // a wake-up has waited since the last review
	short             bool          // and was likely to be needed
	limitedAt         time.Duration // when one last did, or 0
}

func newWakeRate(most float64) wakeRate {
	first := min(firstWakeRate, most)
	w := wakeRate{first: first, most: most, perSecond: first, growth: mostGrowth, credit: 1 + first*wakeBurst.Seconds()}
	for i := range w.past {
		w.past[i] = first
	}
	return w
}

func (w *wakeRate) least() float64 { return w.first / leastRatePart }

// allows reports whether another wake-up may leave.
func (w *wakeRate) allows(now time.Duration) bool { return w.allowsIfNeeded(now, true) }

// allowsIfNeeded is allows, but only a wake-up that is likely to be needed is a reason for a higher rate.
func (w *wakeRate) allowsIfNeeded(now time.Duration, needed bool) bool {
	if now > w.creditedAt {
		braked := max(w.least(), w.perSecond/max(1, w.lateness)) // which lets what has queued up drain
		w.credit = min(w.credit+braked*(now-w.creditedAt).Seconds(), 1+braked*wakeBurst.Seconds())
		w.creditedAt = now
	}
	if w.credit < 1 {
		w.limited, w.short, w.limitedAt = true, w.short || needed, now
	}
	return w.credit >= 1
}

func (w *wakeRate) limitedWithin(now, d time.Duration) bool {
	return w.limitedAt != 0 && now-w.limitedAt < d
}

// review changes the rate, if that is due.
func (w *wakeRate) review(now time.Duration) {
	if now < w.reviewAt {
		return
	}
	if w.lateness <= 1 {
		w.onTimeAt = now
	}
	blameless, slack := !w.limitedWithin(now, drainTime) || now-w.onTimeAt > drainTime, w.slack()
	barriers, permits := w.barriers.review(now, blameless, slack), w.permits.review(now, blameless, slack)
	if w.permits.last != 0 {
		less := min(max(0, w.permits.usual-w.barriers.usual), slowDisk)
		barriers = delay{barriers.last - less, barriers.lasting - less}
	}
	last, queue := max(barriers.last, permits.last), max(barriers.lasting, permits.lasting)
	if now < w.fullUntil {
		full := time.Duration(fullLateness * float64(slack))
		if last = max(last, full); w.lateness > 1 {
			queue = max(queue, full)
		}
	}
	w.lateness = float64(last) / float64(slack)
	switch {
	case !w.limited:
		w.perSecond, w.growth = w.perSecond+(w.first-w.perSecond)/idleParts, min(w.growth+growthStep, mostGrowth)
	case queue <= slack && w.short && now >= w.fullUntil:
		if w.growth = min(w.growth+growthStep, mostGrowth); w.cutAt != 0 && now-w.cutAt < limitKnown {
			w.growth = min(w.growth, laterGrowth)
		}
		room := min(1, 1-float64(queue)/float64(slack))
		w.perSecond = min(w.perSecond+room*min(w.perSecond*w.growth, mostRise), w.most)
	case queue > slack && now-w.cutAt >= echoReviews*rateReview:
		w.perSecond, w.growth, w.cutAt = max(w.least(), min(w.perSecond, w.past[0])*rateCut), 0, now
	}
	copy(w.past[:], w.past[1:])
	w.past[echoReviews-1], w.reviewAt, w.limited, w.short = w.perSecond, now+rateReview, false, false
}

// slack returns by how much a trip may take longer than usual.
func (w *wakeRate) slack() time.Duration {
	usual, own := w.barriers.usual, time.Duration(ownQueue/max(w.perSecond, firstWakeRate/leastRatePart)*float64(time.Second))
	return max(tripSlack, usual/2) + min(jitterParts*w.barriers.jitter, usual) + own
}

// InterfaceFull reports that the edge's replies have had to wait for its network interface.
func (c *Core) InterfaceFull(now time.Duration) { c.wakeRate.fullUntil = now + rateReview }

// trips times one kind of request to the primary, of which one is under way at a time.
type trips struct {
	// usual is their mean while wake-ups are blameless, and jitter their mean distance from that. recent is a quicker mean of all.
	usual, jitter, recent time.Duration
	last, before          time.Duration // the means of the last two reviews that have had one
	reviews               int           // that have had a trip, up to usualReviews

	underWay bool
	began    time.Duration
	sum      time.Duration // of those that have ended since the last review
	count    int
}

func (t *trips) begin(now time.Duration) { t.underWay, t.began = true, now }

func (t *trips) end(now time.Duration) {
	t.underWay, t.sum, t.count = false, t.sum+now-t.began, t.count+1
}

func (t *trips) mean() time.Duration { return t.sum / time.Duration(t.count) }

// A delay is by how much trips have taken longer than usual: the last, and both it and the one before.
type delay struct{ last, lasting time.Duration }

// review counts the trips since the last review as one.
func (t *trips) review(now time.Duration, blameless bool, slack time.Duration) delay {
	if t.count > 0 {
		t.before, t.last, t.sum, t.count = t.last, t.mean(), 0, 0
		t.learn(t.last, slack, blameless)
	} else if !t.underWay {
		t.before, t.last = 0, 0
	}
	var soFar time.Duration
	if t.underWay && t.usual != 0 {
		soFar = now - t.began
	}
	return delay{max(t.last, soFar) - t.usual, min(t.last, max(t.before, soFar)) - t.usual}
}

// learn gets used to shorter trips. If wake-ups are blameless it gets used to longer ones too, as after the primary has moved to another site.
// Permits may first be asked for in a broadcast, so the first few count if they are quick enough.
func (t *trips) learn(took, slack time.Duration, blameless bool) {
	if t.usual == 0 {
		t.usual = took
	}
	first := t.reviews < usualReviews
	t.reviews = min(t.reviews+1, usualReviews)
	t.recent += (took - t.recent) / time.Duration(min(t.reviews, usualReviews/2))
	switch off := took - t.usual; {
	case blameless || first && off < slack/4:
		t.usual += min(off, 2*slack) / time.Duration(t.reviews)
		t.jitter += (min(off.Abs(), slack) - t.jitter) / (2 * usualReviews)
	case t.recent < t.usual:
		t.usual += (t.recent - t.usual) / usualReviews
	}
}
