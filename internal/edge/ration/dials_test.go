package ration

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// A dialWire has handshakes that repeat a share of their segments, whatever the edge does.
type dialWire struct {
	links      map[string]Packets // in each sample
	now        time.Duration
	dials      float64
	handshakes Packets
	gauges     Gauges
}

func (*dialWire) Drivers() map[string]Packets  { return nil }
func (*dialWire) Answers() Packets             { return Packets{} }
func (*dialWire) Delay() (time.Duration, bool) { return 0, false }
func (w *dialWire) Links() map[string]Packets  { return w.links }

func newDialWire() *dialWire {
	w := &dialWire{links: map[string]Packets{"a": {Passed: 10}, "b": {Passed: 10}}}
	w.gauges = NewGauges(w, func() Packets { return w.handshakes })
	w.run(10*time.Second, 0)
	return w
}

// run offers 400 dials a second, and returns the limit at its end.
func (w *dialWire) run(length time.Duration, loss float64) float64 {
	for end := w.now + length; w.now < end; {
		rate := 400.0
		if limit := w.gauges.DialLimit(); limit > 0 {
			rate = min(rate, limit)
		}
		w.now, w.dials = w.now+sampleEvery, w.dials+rate*sampleEvery.Seconds()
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

// See journal/bugs/lossy-gateways-and-links-thinned-dials.md.
func TestLossyGatewaysBesideSlightlyLossyLinksLeaveNoDialUnanswered(t *testing.T) {
	w := newDialWire()
	w.links = map[string]Packets{"a": {Passed: 49, Lost: 1}, "b": {Passed: 49, Lost: 1}}
	w.run(time.Minute, 0)
	var shown error
	if limit := w.run(time.Minute, 0.3); limit != 0 {
		shown = fmt.Errorf("the limit is %.0f of 400 dials a second", limit)
	}
	knownbug.Expect(t, shown)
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
