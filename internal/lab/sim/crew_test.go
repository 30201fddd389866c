package sim

import (
	"testing"
	"time"
)

func TestStoppedGroupHoldsUpOnlyItsOwnRecords(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		other := w.addGroup(calmPlan())
		c := w.addCrew(2)
		first := []*worker{c.hire(0), c.hire(1)}
		other.put()
		w.until("the crew had read everything", func() bool { return c.lacking() == "" })
		w.runFor(time.Second)
		for _, m := range other.machines {
			m.crash(true)
		}
		for share, k := range first {
			k.stop()
			c.hire(share)
		}
		w.put()
		w.until("the crew had committed the working group's record", func() bool {
			return min(w.oracle.crewPositions[0], w.oracle.crewPositions[1]) >= w.oracle.lastRecord()
		})
		w.expect(!c.newest[0].caughtUp && !c.newest[1].caughtUp, "no worker was told that it had caught up")
		for _, m := range other.machines {
			m.start()
		}
	})
}
