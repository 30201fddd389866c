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

func TestASplitWakesOnlyTheListenersOfOtherPrefixesThanCommands(t *testing.T) {
	w := newWorld(t)
	valve, siren := w.register(1, "commands/1/"), w.register(2, "alarms/")
	tells := func(prefix string) bool { return w.core.board.Newest([]string{prefix}, []string{"meters/"}) != 0 }
	if !tells("alarms/") {
		t.Fatal("the board does not know of alarms before the split")
	}
	w.cluster.Generation, w.cluster.Map = 2, &wire.Map{Roots: 1, Commands: []string{"commands/"}}
	w.pass(tick)
	if !valve.last().Registered || siren.last().Registered {
		t.Errorf("the listener of commands is told %+v, and that of alarms %+v", valve.news, siren.news)
	}
	if !tells("commands/1/") || tells("alarms/") {
		t.Error("the board should answer for commands, and only for those")
	}
}
