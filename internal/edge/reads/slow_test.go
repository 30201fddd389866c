package reads

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The record takes 13 s on each link, and the edge has room for a fifth of them at once.
func TestALargeRecordReachesACrowdOnSlowLinks(t *testing.T) {
	w := newWorld(t)
	w.write("first", 1)
	w.write("firmware", wire.MaxPayload)
	for range 1000 {
		w.follow("firmware", 1).rate = 20_000
	}
	for range 120 {
		w.pass(time.Second)
		for _, c := range w.clients {
			if c.last.Result == wire.RetryLater {
				c.last.Result = 0
				c.ask()
			}
		}
	}
	served := 0
	for _, c := range w.clients {
		served += c.records
	}
	if served != 1000 || w.mostHeld > maxHeld+64<<20 {
		t.Fatalf("%d of 1,000 have the record, with up to %d MiB held", served, w.mostHeld>>20)
	}
}

func TestNoMoreReadersAreDroppedWhileThoseThatWereAreLeaving(t *testing.T) {
	w := newWorld(t)
	w.write("first", 1)
	w.write("firmware", wire.MaxPayload)
	for range 400 {
		w.follow("firmware", 1).stalled = true
	}
	w.pass(dropAfter / 2)
	w.now += dropAfter
	w.core.Tick(w.now, w.cluster)
	dropped := w.core.Stats().Dropped
	if w.core.Tick(w.now, w.cluster); dropped == 0 || w.core.Stats().Dropped != dropped {
		t.Errorf("%d were enough, and then %d were dropped", dropped, w.core.Stats().Dropped)
	}
}
