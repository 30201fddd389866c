package ration

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

const offeredDials = 400.0

// A dialWire has handshakes that repeat a share of their segments, whatever the edge does.
type dialWire struct {
	links map[string]Packets // in each sample
	// If segments is not 0, each of two links has so many instead, and loses linkLoss of them at random.
	segments int
	linkLoss float64
	random   *rand.Rand

	unanswered float64
	now        time.Duration
	dials      float64
	handshakes Packets
	gauges     Gauges
}

func (*dialWire) Drivers() map[string]Packets  { return nil }
func (*dialWire) Answers() Packets             { return Packets{} }
func (*dialWire) Delay() (time.Duration, bool) { return 0, false }

func (w *dialWire) Links() map[string]Packets {
	if w.segments == 0 {
		return w.links
	}
	links := map[string]Packets{}
	for _, host := range []string{"a", "b"} {
		var lost uint64
		for range w.segments {
			if w.random.Float64() < w.linkLoss {
				lost++
			}
		}
		links[host] = Packets{uint64(w.segments) - lost, lost}
	}
	return links
}

func newDialWire() *dialWire {
	w := &dialWire{links: map[string]Packets{"a": {Passed: 10}, "b": {Passed: 10}}, random: rand.New(rand.NewPCG(1, 2))}
	w.gauges = NewGauges(w, func() Packets { return w.handshakes })
	w.run(10*time.Second, 0)
	return w
}

// run offers offeredDials a second, and returns the limit at its end.
func (w *dialWire) run(length time.Duration, loss float64) float64 {
	for end := w.now + length; w.now < end; {
		rate := offeredDials
		if limit := w.gauges.DialLimit(); limit > 0 {
			rate = min(rate, limit)
		}
		w.now, w.dials = w.now+sampleEvery, w.dials+rate*sampleEvery.Seconds()
		w.unanswered += (offeredDials - rate) * sampleEvery.Seconds()
		segments := 4 * rate * sampleEvery.Seconds()
		w.handshakes.Add(Packets{uint64(segments * (1 - loss)), uint64(segments * loss)})
		w.gauges.Tick(w.now, 0, uint64(w.dials), 0)
	}
	return w.gauges.DialLimit()
}

// The connections that are open fill the interface too, so the rate of dials that was once carried is far too high.
func TestDialsAreCutForAsLongAsHandshakesShowAHeavyLoss(t *testing.T) {
	for name, later := range map[string]map[string]Packets{"limp on": nil, "end": {}} {
		w := newDialWire()
		w.links = map[string]Packets{"a": {Passed: 10, Lost: 1}, "b": {Passed: 10, Lost: 1}}
		if w.run(time.Second, 0.4); later != nil {
			w.links = later
		}
		if limit := w.run(3*time.Second, 0.4); limit == 0 || limit > 100 {
			t.Errorf("with links that %s, the limit is %.0f of 400 dials a second", name, limit)
		}
	}
}

func TestGatewaysOwnLossyPathsLeaveNoDialUnanswered(t *testing.T) {
	for _, links := range []map[string]Packets{{"a": {Passed: 10}, "b": {Passed: 10}}, {}} {
		w := newDialWire()
		w.links = links
		if limit := w.run(10*time.Second, 0.4); limit != 0 {
			t.Errorf("with %d sound links, the limit is %.0f", len(links), limit)
		}
	}
}

// eachPath runs a case with idle and busy links, and with gateways that lose few packets or many.
func eachPath(t *testing.T, linkLosses []float64, run func(t *testing.T, w *dialWire, linkLoss, gatewayLoss float64)) {
	for _, linkLoss := range linkLosses {
		for _, gatewayLoss := range []float64{0.1, 0.3, 0.5} {
			for _, segments := range []int{3, 10, 100} {
				t.Run(fmt.Sprintf("links lose %v of %d, gateways %v", linkLoss, segments, gatewayLoss), func(t *testing.T) {
					w := newDialWire()
					w.segments = segments
					run(t, w, linkLoss, gatewayLoss)
				})
			}
		}
	}
}

func (w *dialWire) mustAnswerAll(t *testing.T, length time.Duration, loss float64) {
	t.Helper()
	w.unanswered = 0
	if w.run(length, loss); w.unanswered > 0 {
		t.Errorf("%.0f of %.0f dials were left unanswered", w.unanswered, offeredDials*length.Seconds())
	}
}

// Both begin to lose packets at once. See journal/bugs/lossy-gateways-and-links-thinned-dials.md.
func TestLossyGatewaysBesideSlightlyLossyLinksLeaveNoDialUnanswered(t *testing.T) {
	eachPath(t, []float64{0.005, 0.01, 0.02}, func(t *testing.T, w *dialWire, linkLoss, gatewayLoss float64) {
		w.linkLoss = linkLoss
		w.mustAnswerAll(t, 2*time.Minute, gatewayLoss)
	})
}

func TestALossThatOutlastsTheCutsEndsTheLimitOnDials(t *testing.T) {
	eachPath(t, []float64{0.04, 0.1}, func(t *testing.T, w *dialWire, linkLoss, gatewayLoss float64) {
		w.linkLoss = linkLoss
		w.run(25*time.Second, gatewayLoss)
		w.mustAnswerAll(t, time.Minute, gatewayLoss)
	})
}

// See journal/bugs/lossy-gateways-and-links-thinned-dials.md.
func TestLinksThatHaveJustTurnedVeryLossyLeaveNoDialUnanswered(t *testing.T) {
	w := newDialWire()
	w.segments, w.linkLoss = 10, 0.06
	var shown error
	if w.run(10*time.Second, 0.3); w.unanswered > 0 {
		shown = fmt.Errorf("%.0f dials were left unanswered", w.unanswered)
	}
	knownbug.Expect(t, shown)
}

func TestDialsAreCutIfLossyLinksLoseFarMore(t *testing.T) {
	eachPath(t, []float64{0, 0.02, 0.05}, func(t *testing.T, w *dialWire, linkLoss, gatewayLoss float64) {
		w.linkLoss = linkLoss
		w.run(time.Minute, gatewayLoss)
		w.linkLoss += 0.25
		for _, length := range []time.Duration{4 * time.Second, time.Minute} {
			if limit := w.run(length, gatewayLoss+0.3); limit == 0 || limit > 100 {
				t.Errorf("after %v the limit is %.0f of 400 dials a second", length, limit)
			}
		}
	})
}

// A full interface leaves the links 40 to 80 segments a second, too few to show a rise beyond chance.
func TestDialsAreCutSoonAndStayCutIfLossyLinksSendLittle(t *testing.T) {
	const seeds = 50
	for _, segments := range []int{1, 2} {
		var late, lapsed int
		for seed := range uint64(seeds) {
			w := newDialWire()
			w.random, w.segments, w.linkLoss = rand.New(rand.NewPCG(seed, 0)), 3, 0.05
			w.run(30*time.Second, 0)
			w.segments, w.linkLoss = segments, 0.2
			if w.run(1500*time.Millisecond, 0.5) == 0 {
				late++
			}
			w.run(3500*time.Millisecond, 0.5)
			var highest float64
			for range 100 {
				highest = max(highest, cmp.Or(w.run(sampleEvery, 0.5), offeredDials))
			}
			if highest > 100 {
				lapsed++
			}
		}
		if late > seeds*2/5 || lapsed > seeds/5 { // even 60 segments may hide such a loss
			t.Errorf("with %d segments a sample, the first cut was late in %d of %d runs, and the limit lapsed in %d", segments, late, seeds, lapsed)
		}
	}
}

func TestARateAtWhichHandshakesBeganToMissPacketsIsNotTakenForCarried(t *testing.T) {
	w := newDialWire()
	w.links = map[string]Packets{"a": {Passed: 19, Lost: 1}, "b": {Passed: 19, Lost: 1}}
	w.run(30*time.Second, 0)
	for range 40 {
		w.dials += 4 * offeredDials * sampleEvery.Seconds()
		w.run(sampleEvery, 0.15)
	}
	w.links = map[string]Packets{"a": {Passed: 10, Lost: 10}, "b": {Passed: 10, Lost: 10}}
	if limit := w.run(500*time.Millisecond, 0.5); limit == 0 || limit > offeredDials {
		t.Errorf("the limit is %.0f dials a second, and only %.0f were carried without a loss", limit, offeredDials)
	}
}

func TestLossyGatewaysThatBeginToDialBesideLossyLinksAreAnswered(t *testing.T) {
	eachPath(t, []float64{0.02, 0.05}, func(t *testing.T, w *dialWire, linkLoss, gatewayLoss float64) {
		w.linkLoss = linkLoss
		w.run(30*time.Second, 0)
		w.mustAnswerAll(t, time.Minute, gatewayLoss)
	})
}

func TestDialsKeepALongQueueShort(t *testing.T) {
	w := newWire("drops", 100_000, 1)
	w.gauge, w.sent, w.demand = w.gauges.dials, 0, 50_000
	w.run(5 * time.Second)
	w.deepest, w.demand = 100*time.Millisecond, 300_000
	w.run(3 * time.Second)
	var queued time.Duration
	const ticks = 2000
	for range ticks {
		w.run(tickInterval)
		queued += w.queue / ticks
	}
	if queued > standingDelay {
		t.Errorf("the mean queue was %v", queued)
	}
}
