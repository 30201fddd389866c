package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Half of the clocks that remain are wrong, though they are a minority of all.
func TestNoMinorityOfClocksStretchesADeadlineAfterAStartWithout(t *testing.T) {
	for _, wrong := range []time.Duration{-24 * time.Second, 24 * time.Second} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			cast[3].wallError, cast[4].wallError = wrong, wrong
			_, late := w.stopPastADeadline(cast)
			for _, m := range cast[1:] {
				m.start()
			}
			w.edges[0].start()
			w.runFor(time.Second)
			var gone [vsr.MaxReplicas]bool
			cast[0].bad, gone[cast[0].index] = true, true
			w.giveLeave(gone)
			w.until("the late command was answered", func() bool { return late.told })
			w.expect(late.commit == 0, "the late command did not run")
			w.expectNoTimeLost()
			w.runFor(time.Second)
			w.expect(w.runs(time.Minute), "a timely one ran")
		})
	}
}

func TestNoMinorityOfClocksSetsTheDateWhileAReplicaIsDown(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, time.Hour} {
		script(t, calmPlan(), func(w *World, cast []*machine) {
			cast[3].wallError, cast[4].wallError = wrong, wrong
			cast[0].crash(true)
			for _, m := range cast[1:] {
				w.runFor(2 * time.Second)
				m.crash(true)
				m.start()
			}
			w.runFor(10 * time.Second)
			w.expectRightDate()
			for _, m := range cast[1:] {
				w.expect(m.node.Date().Sub(w.wall()).Abs() < time.Second, "every replica has the true date")
			}
		})
	}
}

// The next two primaries do not hear one of the three clocks that are set.
func TestNoRecordsTimeFallsAfterAStepThatSomeReplicasMissed(t *testing.T) {
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.runFor(time.Second)
		deaf := &w.network.cut[cast[4].index]
		deaf[cast[1].index], deaf[cast[2].index] = true, true
		w.runFor(100 * ms)
		w.setClocks(time.Minute, cast[0], cast[3], cast[4])
		w.runFor(8 * time.Second)
		w.put()
		cast[0].crash(true)
		w.put()
		records := w.primary().since(time.Unix(0, 1))
		w.expect(deaf[w.primary().index], "a replica that missed the step leads")
		w.expect(slices.IsSortedFunc(records, func(a, b wire.Record) int { return cmp.Compare(a.Time, b.Time) }), "no time fell")
	})
}

func TestAReadFromATimeFindsRecordsThatWereDatedAhead(t *testing.T) {
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.setClocks(time.Minute, cast...)
		w.runFor(8 * time.Second)
		w.put()
		w.setClocks(0, cast...)
		w.runFor(8 * time.Second)
		w.expectRightDate()
	})
}
