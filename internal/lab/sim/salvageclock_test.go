package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The second machine's salvage has a fast clock. The oracle checks the expiry clock at each entry.
func TestTheClockOfASalvagesMachineEndsNoExpiry(t *testing.T) {
	t.Parallel()
	for survivor := range 2 {
		script(t, calmPlan(), func(w *World, _ []*machine) {
			for range 10 {
				w.put()
			}
			w.backUpAll()
			w.put()
			w.runFor(time.Minute)
			w.finish()
			w.restore(restoring{salvage: true, survivor: w.machines[survivor]})
			told := time.Duration(w.primary().node.Clock().ExpiryClock()) * ms
			w.expect(w.oracle.salvaged && (told-epoch-w.now).Abs() < time.Second, "the expiry clock had the true time")
			if survivor == 0 { // numbers beyond the seam's could be those of another successor
				began, skips := w.primaryLineage().History.Began, w.oracle.reference.Skips()
				for i, skip := range skips {
					if skip.To == began {
						w.expect(skips[i+1].To-began < wire.Commit(30_000*2048), "the first start did not skip the survivor's age again")
					}
				}
			}
		})
	}
}
