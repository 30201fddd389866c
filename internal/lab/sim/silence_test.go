package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/health"
)

func TestALongFailureTimeoutDelaysOnlyTheAnswerToSilence(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	p := calmPlan()
	p.VSR.Silence = timeout
	for name, fault := range map[string]struct {
		begin       func(w *World, primary *machine)
		least, most time.Duration
	}{
		"pause": {func(_ *World, m *machine) { m.paused = true }, timeout - 100*ms, timeout + 300*ms},
		"cut":   {func(w *World, m *machine) { w.isolate(m.index) }, timeout - 100*ms, timeout + 300*ms},
		"crash": {func(_ *World, m *machine) { m.crash(false) }, 0, 140 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, p, func(w *World, cast []*machine) {
				began := w.now
				fault.begin(w, cast[0])
				w.until("another replica led", func() bool { return w.primary() != nil && w.primary() != cast[0] })
				took := w.now - began
				w.expect(fault.least <= took && took <= fault.most, fmt.Sprintf("the election was in time, but it took %v", took))
				w.put()
				w.isolate()
			})
		})
	}
}

func TestAShorterSilenceThanTheFailureTimeoutChangesNoView(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.Silence = 3 * time.Second
	script(t, p, func(w *World, cast []*machine) {
		view := cast[0].node.Status().View
		for _, stalled := range [][]*machine{cast[:1], cast[1:]} {
			each(stalled, func(m *machine) { m.paused = true })()
			w.runFor(2500 * ms)
			each(stalled, func(m *machine) { m.resume() })()
			w.runFor(time.Second)
			w.put()
			w.expect(cast[0].leads() && cast[0].node.Status().View == view, "the view had lasted")
		}
	})
}

func TestASlowPrimaryKeepsItsPlaceForTheFailureTimeout(t *testing.T) {
	t.Parallel()
	for cause, slow := range map[string]func(*World, *machine){
		health.Starved: func(w *World, m *machine) { w.starve(m.process, 6*time.Second) },
		health.Queued:  func(w *World, m *machine) { w.network.narrow[m.index] = feedRate / 2 },
	} {
		t.Run(cause, func(t *testing.T) {
			p := busyPlan()
			p.VSR.Silence = 3 * time.Second
			script(t, p, func(w *World, cast []*machine) {
				w.feed(4)
				slow(w, cast[0])
				w.runFor(2800 * ms)
				w.expect(cast[0].leads() && w.gaveWay() == 0, "it still led")
				w.runFor(2200 * ms)
				w.expect(!cast[0].leads() && cast[0].node.Status().Health.Cause == cause, "it had given way, since "+cause)
			})
		})
	}
}
