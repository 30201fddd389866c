package reads

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// askOnce returns a client that leaves its first answer waiting.
func (w *world) askOnce(r Request) *client {
	c := &client{w: w, stalled: true}
	c.Client, w.clients = NewClient(c), append(w.clients, c)
	w.core.Ask(w.now, c.Client, &r)
	w.pass(10 * tick)
	return c
}

func TestAReaderThatMissedASplitIsToldToRetry(t *testing.T) {
	w := newWorld(t)
	w.cluster.Generation = 1
	w.pass(tick)
	for generation, want := range []wire.Result{wire.RetryLater, wire.OK} {
		r := Request{Merged: true, Fetch: wire.Fetch{After: 1, Prefix: []byte("t")}}
		r.Generation = uint8(generation)
		if a := w.askOnce(r).waiting; a == nil || a.Result != want {
			t.Errorf("a reader that knows of %d splits is answered %+v", generation, a)
		}
	}
}

// Both groups have that part of the log, and only a replica leaves out the other's records.
func TestTheFeedDoesNotServeTheLogFromBeforeASplit(t *testing.T) {
	w := newWorld(t)
	w.follow("t", 1)
	w.pass(time.Second)
	r := Request{Fetch: wire.Fetch{After: w.head(), Prefix: []byte("t")}}
	w.write("t", 1)
	w.pass(2 * tick)
	w.holdScans = true
	if a := w.askOnce(r).waiting; a == nil || a.Count != 1 {
		t.Fatalf("without a split the feed gives %+v", a)
	}
	r.SplitAt = w.head()
	if a := w.askOnce(r).waiting; a != nil {
		t.Errorf("no replica has answered, and the reader gets %+v", a)
	}
}
