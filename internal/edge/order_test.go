package edge

import (
	"testing"
	"time"
)

func TestEarlyArrivalsWaitForTheirPredecessors(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.gateway("g")
	g.submit(3) // all as registrations
	g.submit(2)
	w.pass(StreamTerms.Hold / 2)
	g.expect("")
	g.submit(1)
	w.settle()
	g.expect("1:applied 2:applied 3:applied")

	g.submit(6, 7)
	g.submit(5)
	w.pass(StreamTerms.Hold / 2)
	g.submit(4)
	w.settle()
	g.expect("4:applied 5:applied 6:applied 7:applied")
	w.requireIdle()
}

func TestAnEarlyArrivalIsNotHeldForEver(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.registered("g")
	g.submit(2)
	w.pass(StreamTerms.Hold + TickInterval)
	g.expect("2:gap")

	// The client sends both again, and they cross once more.
	g.submit(2)
	w.pass(time.Millisecond)
	g.submit(1)
	w.settle()
	g.expect("1:applied 2:applied")
	w.requireIdle()
}

func TestASessionFromAnotherEdgeIsNotHeld(t *testing.T) {
	w := newWorld(t, 100, Config{})
	before := w.registered("g")
	before.submit(1, 2, 3)
	w.settle()

	w.core = New(Config{Replicas: testReplicas})
	w.announce()
	g := w.gateway("g")
	g.session = before.session
	g.submit(4)
	w.settle()
	g.expect("4:applied")
}

func TestALateCopyOfAnOldRegistrationDoesNotDisturbTheOrder(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.registered("g")
	old := *g
	old.session = 0
	g.close()
	w.settle()
	g.redraw()
	g.submit(1)
	w.settle()
	g.expect("1:applied")

	g.submit(3)
	old.submit(1)
	g.submit(2)
	w.settle()
	g.expect("stale 2:applied 3:applied")
}

func TestRetriesOfWhatIsInFlightAreDropped(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.registered("g")
	logged := w.primary.Logged
	g.submit(1)
	g.submit(2)
	g.submit(1, 2)
	g.submit(2)
	w.settle()
	g.expect("1:applied 2:applied")
	if n := w.primary.Logged - logged; n != 2 {
		t.Fatalf("%d commands were logged, want 2", n)
	}

	g.submit(2) // the answer was lost
	w.settle()
	g.expect("2:replayed")
	w.requireIdle()
}

func TestWhatOnlyLooksLikeARetryIsAnswered(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.registered("g")
	reconnected := w.gateway("g")
	reconnected.session = g.session

	g.submit(1)
	reconnected.submit(1)
	g.submitWrites(1, writeOf("t", "another write"))
	g.submit(1, 2)
	w.settle()
	g.expect("1:applied 1:conflict 1:replayed 2:applied")
	reconnected.expect("1:replayed")
	w.requireIdle()
}
