// Package window sizes the bytes in flight through a pipeline, so that it is
// kept busy while little waits inside it. What does not fit waits outside, where
// it can be put in order.
package window

import (
	"math"
	"time"
)

// Each round changes the size by at most these factors.
const (
	mostGrowth = 1.5
	mostShrink = 0.7
	unusedFade = 0.95
)

// For dipRounds of every cycleRounds the window is cut to a quarter. A queue that stood for
// good would otherwise pass for the length of the empty pipeline. While a whole trip
// takes less than the slack, no such queue could matter, and the dip is left out.
const (
	cycleRounds = 100
	dipRounds   = 2
	// The dip shows in the trips of echoRounds more.
	echoRounds = 3
	dipStart   = cycleRounds - dipRounds - echoRounds
)

// hurryFor is how long the slack stays halved after Hurry.
const hurryFor = 10 * time.Second

// A Window follows the delay of a pipeline. It works in rounds of one trip, and
// judges each by its quickest trip, since only a standing queue slows them all.
// Set its exported fields, and it starts at the floor.
type Window struct {
	// Floor and Ceiling bound the size, in bytes.
	Floor, Ceiling int
	// Slack is how much longer than a trip through the empty pipeline one may take.
	Slack time.Duration

	above int           // the size, less the floor
	empty time.Duration // the estimate of a trip through the empty pipeline; 0 at first
	trip  time.Duration // the quickest of the last round

	hurried    bool
	hurryUntil time.Duration

	// Of this round.
	round    int // in its cycle
	ends     time.Duration
	quickest time.Duration // 0 at first
	limited  bool
	asked    int // calls of Admits
	carried  int // the sum of their bytes in flight
}

// FixedAt returns a window that always has the given size, or w if that is 0.
func (w Window) FixedAt(size int) Window {
	if size > 0 {
		w.Floor, w.Ceiling = size, size
	}
	return w
}

// Size returns the bytes that may be in flight.
func (w *Window) Size() int {
	if w.dipping() {
		return max(w.Floor, (w.Floor+w.above)/4)
	}
	return w.Floor + w.above
}

func (w *Window) dipping() bool { return w.round >= dipStart && w.round < dipStart+dipRounds }

// Admits reports whether more may enter beside so many bytes in flight.
func (w *Window) Admits(inFlight int) bool {
	if w.asked, w.carried = w.asked+1, w.carried+inFlight; inFlight < w.Size() {
		return true
	}
	w.limited = true
	return false
}

// Duration returns about how long so many bytes take to pass, while the window is full.
func (w *Window) Duration(bytes int) time.Duration {
	return time.Duration(float64(max(w.trip, w.empty+w.slack())) * float64(bytes) / float64(w.Size()))
}

// Overtook takes the length of a trip that did not count against the window, and
// may have passed some of its queue. Windows that share a pipeline need these:
// each would take the others' queue for the pipeline's own length.
func (w *Window) Overtook(trip time.Duration) {
	if w.empty == 0 || trip < w.empty {
		w.empty = max(trip, 1)
	}
}

// Hurry says that urgent traffic is sharing the pipeline. A shorter queue is then
// worth the little rate that it costs.
func (w *Window) Hurry(now time.Duration) { w.hurryUntil = now + hurryFor }

func (w *Window) slack() time.Duration {
	if w.hurried {
		return w.Slack / 2
	}
	return w.Slack
}

// Passed takes the length of a trip that has just ended.
func (w *Window) Passed(now, trip time.Duration) {
	if trip = max(trip, 1); w.quickest == 0 || trip < w.quickest {
		w.quickest = trip
	}
	if now < w.ends {
		return
	}
	w.trip, w.quickest, w.ends = w.quickest, 0, now+w.quickest
	w.hurried = now < w.hurryUntil
	switch {
	case w.empty == 0 || w.trip < w.empty:
		w.empty = w.trip
	case w.above == 0:
		// With the window at its floor, a slow trip is the pipeline's own doing.
		w.empty += (w.trip - w.empty) / 4
	}

	if w.round < dipStart {
		w.resize()
	}
	w.round, w.limited, w.asked, w.carried = (w.round+1)%cycleRounds, false, 0, 0
	if w.round == dipStart && w.trip < w.slack() {
		w.round = 0
	}
}

func (w *Window) resize() {
	// A change shows only two rounds later, so each round makes half of it.
	wanted := w.empty + w.empty/4 + w.slack()
	factor := min(max(math.Sqrt(float64(wanted)/float64(w.trip)), mostShrink), mostGrowth)
	// A window that is not full tends to what the present rate passes in the wanted time.
	// One that hugged its traffic would hold back every burst.
	proven := float64(w.carried) / float64(max(w.asked, 1)) * float64(wanted) / float64(w.trip)
	size := int(float64(w.Size()) * min(factor, max(unusedFade, proven/float64(w.Size()))))
	if w.limited {
		// The same addition for all makes windows that share a pipeline grow alike.
		size = int(float64(w.Size())*factor) + w.Floor/32
	}
	w.above = max(0, min(size, w.Ceiling)-w.Floor)
}
