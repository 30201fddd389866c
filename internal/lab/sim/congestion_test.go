package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A backup whose entries arrive late, but all of them, must not fetch them as
// well: on a full network that makes them later still.
func TestLateEntriesAreNotFetchedForEver(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.WriteEvery, p.VSR.TailBytes = 5*ms, 1<<20
	script(t, p, func(w *World, cast []*machine) {
		late, fetches := cast[3], 0
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			if _, ok := m.(*vsr.Fetch); ok && from == late.index {
				fetches++
			}
			if m.Channel() != vsr.ChannelLog || to != late.index {
				return false
			}
			w.self.after(100*ms, func() { late.deliver(from, m) })
			return true
		}
		w.runFor(time.Second)
		w.expect(fetches > 0, "the first silence was taken for a loss")
		fetches = 0
		before := late.node.Status().Commit
		w.runFor(time.Second)
		w.expect(late.node.Status().Commit > before+100, "the backup kept up")
		w.expect(fetches == 0, "it stopped fetching")
		w.network.intercept = nil
	})
}
