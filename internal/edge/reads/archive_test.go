package reads

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestReadersThatWaitForTheStoreLeaveRoomForOtherScans(t *testing.T) {
	w := newWorld(t)
	w.write("other", 10)
	w.write("old", 10)
	w.write("new", 10)
	w.hungPrefix = "old"
	for range 6000 {
		w.follow("old", 1)
	}
	crowd := w.clients
	pass := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.pass(tick) {
			for _, c := range crowd {
				if c.last.Result == wire.RetryLater {
					c.last = wire.Delivery{}
					c.ask()
				}
			}
		}
	}
	pass(5 * time.Second) // each has been told once
	for range 12 {
		reader := w.follow("new", 1)
		if pass(5 * tick); reader.records != 1 {
			t.Fatalf("at %v a reader of newer records waits, behind %d others", w.now, len(w.core.queued))
		}
		pass(170 * time.Millisecond)
	}
	w.hungPrefix = ""
	pass(2 * time.Second)
	for _, c := range crowd {
		if c.records != 1 {
			t.Fatalf("once the store is back, a reader has %d records", c.records)
		}
	}
}
