package sim

import (
	"testing"
	"time"
)

// The outage is far longer than those of the random faults, so every back-off reaches its limit.
func TestGatewaysComeBackAfterEdgesStartLongBeforeTheReplicas(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Edges, p.Gateways, p.Leasing, p.ClockRate, p.Waiting = 4, 12, 0, 1, true
	script(t, p, func(w *World, cast []*machine) {
		w.runFor(2 * time.Second)
		for _, m := range cast {
			m.crash(true)
		}
		for _, e := range w.edges {
			e.crash()
			e.start()
		}
		w.air.ring = w.air.ring.InEpoch(w.air.ring.Epoch + 1)
		for _, d := range w.devices {
			d.write(topics[0])
		}
		w.runFor(2 * time.Minute)
	})
}
