package sim

import (
	"testing"
	"time"
)

// Few seeds have a session that outlives both the copies and the restore.
func TestAGatewayLeavesASessionThatARestoreSetBack(t *testing.T) {
	p := calmPlan()
	p.Leasing, p.Limits.Lease = 1, time.Hour
	script(t, p, func(w *World, _ []*machine) {
		w.put()
		w.runFor(time.Second)
		w.backUpAll()
		w.put()
		w.put()
		w.finish()
		w.restore(restoring{})
		w.expect(w.Paths["restored every disk"] == 1, "the disks were restored")
	})
}
