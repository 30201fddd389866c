package sim

import (
	"testing"
	"time"
)

// The subscription reads the whole prefix, and its position passes a record that its filter does not match.
func TestAnMQTTSubscriptionReleasesOnlyWhatItsFilterMatches(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Gateways, p.DiskBudget, p.SegmentSize = 8, 96<<10, 1024
	script(t, p, func(w *World, _ []*machine) {
		w.addMQTTClient()
		c := w.addMQTTClient()
		c.becomeSubscriber()
		c.setFilters([]string{"a/+/none"})
		c.link = w.dialMQTT(c)
		w.runFor(3 * time.Second)
		w.plan.Pieced = 1
		for range 12 {
			for _, d := range w.devices {
				d.write("a/1")
			}
			w.runFor(2 * time.Second)
		}
		c.setFilters([]string{"a/#"})
		w.heal()
		w.self.every(100*ms, c.tick)
	})
}
