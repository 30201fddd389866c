package sim

import (
	"testing"
	"time"
)

// With two of five lost, an election needs every other replica's complaint.
func TestABackupThatOnceRanLateDoesNotHoldUpTheElectionAfterASiteIsLost(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		freeze(cast[4])
		w.runFor(120 * ms)
		cast[4].resume()
		w.runFor(time.Second)
		w.expect(cast[0].leads(), "the primary stayed")

		each(cast[:2], freeze)()
		lost := w.now
		w.until("another replica led", func() bool { return cast[2].leads() || cast[3].leads() || cast[4].leads() })
		if took := w.now - lost; took > 250*ms {
			w.failf("the election took %v", took)
		}
	})
}
