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
