package edge

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// settleFull is settle with a primary whose disk is full. It returns the number
// of batches that the primary was sent.
func (w *world) settleFull() int {
	state := w.primary.State(w.view)
	state.Full, state.Credits, state.PriorityCredits = true, 0, 0
	w.fromReplica(w.leader(), state.Append(nil))
	return w.refuseAll()
}

func (w *world) refuseAll() int {
	batches := w.take()
	for _, b := range batches {
		w.fromReplica(w.leader(), wire.End(w.primary.Broker.Peek(wire.BeginAnswers(nil, b.ID), b.Commands), 0))
	}
	return len(batches)
}

func TestAFullPrimaryIsNotSentWhatItHasRefused(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.registered("g")
	g.submit(1)
	w.settle()
	g.expect("1:applied")
	g.submit(2, 3)
	w.settleFull()
	g.expect("2:retry_later 3:retry_later")

	g.submit(2, 3, 4)
	if n := w.settleFull(); n != 0 {
		t.Fatalf("the primary was sent %d batches that it could only refuse", n)
	}
	g.expect("retry_later")

	g.submit(1, 2) // the answer to 1 was lost
	w.settleFull()
	g.expect("1:replayed 2:retry_later")

	w.announce() // there is room again
	g.submit(2, 3, 4)
	w.settle()
	g.expect("2:applied 3:applied 4:applied")
	w.requireIdle()
}

func TestARefusedWriteThatRanElsewhereIsAnsweredWhileFull(t *testing.T) {
	w := newWorld(t, 100, Config{})
	g := w.registered("g")
	g.submit(1)
	w.settleFull()
	g.expect("1:retry_later")

	other := w.gateway("g")
	other.session = g.session
	other.submit(1)
	w.settle()
	other.expect("1:applied")

	w.settleFull()
	w.now += recheckFull
	g.submit(1)
	w.settleFull()
	g.expect("1:replayed")
}

// The primary renews the lease of a client that it refuses, but only if it hears of it.
func TestARefusedClientReachesThePrimaryWithinItsLease(t *testing.T) {
	const lease = 3 * time.Second
	w := newWorld(t, 100, Config{})
	g := w.registered("g")
	for range 3 {
		state := w.primary.State(w.view)
		state.Full, state.Lease = true, uint32(lease.Milliseconds())
		w.fromReplica(w.leader(), state.Append(nil))
		g.submit(1)
		if w.refuseAll() == 0 {
			t.Fatal("the edge repeated a refusal for a third of a lease")
		}
		g.expect("1:retry_later")
		w.now += lease / 3
	}
}
