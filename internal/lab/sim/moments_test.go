package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// Records age out of an idle log, so the moments of losses run ahead of its commit numbers.
// A reader that begins then has accepted a moment above the commit number of the next discard.
func TestAReaderThatBeganOnAnIdleLogIsStoppedByTheNextDiscard(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		readOne := func(from wire.Place) (d wire.Delivery) {
			read := wire.Fetch{ID: 1, Limit: 1, Prefix: []byte("b/")}
			read.SetPlace(from)
			w.insist(w.edges[0], latecomer, &read, func(f wire.Frame) bool {
				return f.Type() == wire.TypeDelivery && d.Decode(f.Body()) == nil && d.Result != wire.RetryLater
			})
			return d
		}
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxAge: 8 * time.Second}, broker.FieldMaxAge))
		ageing := w.stored("b/0")
		for range 10 {
			w.runFor(500 * ms)
			ageing = w.stored("a/0")
		}
		w.runFor(3 * time.Second)
		kept, discarded := w.stored("b/0"), w.stored("b/1")
		w.until("the early records had aged out", func() bool { return w.oracle.losses[ageing].op != 0 })

		first := readOne(wire.Place{})
		w.expect(first.Count == 1 && first.Through >= kept.commit && first.Through < discarded.commit, "the reader had stopped between the two records")
		w.discardOf(discarded, w.oracle.newDeletion("b/1", true))
		w.expect(first.Accepted >= discarded.discarded, "the moments had run ahead")
		w.runFor(200 * ms)
		w.expect(readOne(first.Place()).Result == wire.Truncated, "the reader was truncated")
	})
}
