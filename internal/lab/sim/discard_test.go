package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A bareReader asks an edge's read side once, and keeps its last answer.
type bareReader struct {
	side *readSide
	last wire.Delivery
}

func (s *readSide) readBare(prefix string, after wire.Commit) *bareReader {
	r := &bareReader{side: s}
	fetch := wire.Fetch{ID: 1, After: after, Prefix: []byte(prefix), Wait: 5000}
	s.core.Ask(s.proc.Now(), s.newClient(r, false), &reads.Request{Fetch: fetch})
	return r
}

func (r *bareReader) Deliver(a *reads.Answer) {
	r.last = a.Delivery
	r.side.proc.after(0, func() { r.side.core.Taken(r.side.proc.Now(), a) })
}

func (*bareReader) Drop() {}

// The record is in the edge's memory. The backup that feeds the edge may also miss the discard, and
// still look current. A prefix that the edge does not follow is read from each backup in turn.
func TestAReaderThatBeginsAfterADiscardIsToldOfIt(t *testing.T) {
	t.Parallel()
	for name, lags := range map[string]bool{"a current feed": false, "a backup that lags": true} {
		t.Run(name, func(t *testing.T) {
			script(t, calmPlan(), func(w *World, _ []*machine) {
				side := w.edges[0].reads
				live := side.readBare("b/", w.oracle.lastRecord())
				w.runFor(time.Second)
				command := w.devices[1].write("b/1")
				w.until("the live reader had the record", func() bool { return command.told && live.last.Count > 0 })
				w.runFor(200 * ms)
				if lags {
					w.isolate(side.links[slices.IndexFunc(side.links, func(l *readLink) bool { return l.id.Feed })].id.Replica)
				}
				w.command(w.oracle.newDeletion("b/", true))
				w.until("the record was discarded", func() bool { return command.discarded != 0 })
				w.runFor(ms)

				after := command.commit - 1
				readers := []*bareReader{side.readBare("b/", after)}
				for range 2 * w.plan.Replicas {
					readers = append(readers, side.readBare("b/1", after))
				}
				for _, r := range readers {
					w.until("a reader was truncated", func() bool { return r.last.Result == wire.Truncated })
				}
				w.isolate()
			})
		})
	}
}

// Acked implements reads.Sink. A simulated answer arrives all at once.
func (*bareReader) Acked() uint64 { return 0 }
