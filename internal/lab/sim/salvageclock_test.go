package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The second machine's salvage has a fast clock.
func TestTheClockOfASalvagesMachineEndsNoExpiry(t *testing.T) {
	t.Parallel()
	const age, numbersPerMilli = time.Minute, 2048
	for survivor := range 2 {
		script(t, calmPlan(), func(w *World, _ []*machine) {
			for range 10 {
				w.put()
			}
			w.backUpAll()
			w.put()
			w.runFor(age)
			w.finish()
			w.restore(restoring{salvage: true, survivor: w.machines[survivor]})
			told := time.Duration(w.primary().node.Clock().ExpiryClock()) * ms
			w.expect(w.oracle.salvaged && (told-epoch-w.now).Abs() < time.Second, "the expiry clock had the true time")
			w.expect(w.primary().node.Clock().Told().Skipped == wire.ClockJump, "the clock had made just one whole jump")
			// Numbers far beyond the seam's could be those of another successor.
			began := w.primaryLineage().History.Began
			since := time.Duration(w.primary().node.Status().Number-began) / numbersPerMilli * ms
			w.expect(survivor == 1 || since < age, "the first start did not skip the survivor's age again")
		})
	}
}
