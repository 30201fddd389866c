package sim

import (
	"testing"
	"time"
)

// Each silence doubles a reader's patience, so only its pings can show that the last connection is dead too.
func TestAReaderSoonLeavesADeadConnectionAfterALongOutage(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers = 1
	script(t, p, func(w *World, _ []*machine) {
		f := w.consumers[0]
		w.plan.Clients.Loss = 1
		f.restart()
		w.runFor(45 * time.Second)
		w.plan.Clients.Loss = 0
		w.await(comebackLimit, f.lacking)
	})
}
