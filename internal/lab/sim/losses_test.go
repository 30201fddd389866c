package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// discardOf runs an operator's command, and waits until it has taken a record.
func (w *World) discardOf(wr *write, command []byte) {
	w.command(command)
	w.until("the record was discarded", func() bool { return wr.discarded != 0 })
}

func (w *World) stored(topic string) *write {
	wr := w.devices[0].write(topic)
	w.until("a write was acknowledged", func() bool { return wr.told })
	return wr
}

// The second discard was asked for before the reader began, and takes only records from before that.
func TestAReaderThatPassesOneDiscardIsStoppedByOneThatRunsLater(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		readOne := func(from wire.Place) (d wire.Delivery) {
			read := wire.Fetch{ID: 1, Limit: 1}
			read.SetPlace(from)
			w.insist(w.edges[0], latecomer, &read, func(f wire.Frame) bool {
				return f.Type() == wire.TypeDelivery && d.Decode(f.Body()) == nil && d.Result != wire.RetryLater
			})
			return d
		}
		w.stored("a/0")
		early, late := w.stored("b/0"), w.stored("b/1")
		lateCommand := w.oracle.newDeletion("b/1", true)
		w.discardOf(early, w.oracle.newDeletion("b/0", true))
		first := readOne(wire.Place{})
		w.discardOf(late, lateCommand)
		d := first
		for d.Result == wire.OK && d.Through < late.commit {
			d = readOne(d.Place())
		}
		w.expect(first.Released && d.Result == wire.Truncated && d.Sure, "it was told released, and then truncated")
	})
}

func TestAPositionThatIsMadeAnewHidesNoDiscardFromACursor(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers, p.Limits.KeepBytes = 1, 1<<20 // so that the new position is not above the cursor
	w := script(t, p, func(w *World, _ []*machine) {
		f, read := w.consumers[0], w.stored("a/0")
		w.until("it had a record", func() bool { return f.named >= read.commit })
		f.config.SkipReleased, f.proc.dead = false, true
		missed := w.stored("b/0")
		w.discardOf(missed, w.oracle.newDeletion("b/0", true))
		f.startTwin()
		w.until("the position was made anew", func() bool { return f.twin.proc.dead })
		w.healed, f.busyUntil = true, 0
		for f.restart(); f.agreed.byName; {
			f.restart()
		}
		w.runFor(time.Second)
	})
	if n := w.Paths["consumer: truncated"]; n != 1 {
		t.Errorf("it was truncated %d times", n)
	}
}
