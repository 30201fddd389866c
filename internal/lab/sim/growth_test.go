package sim

import (
	"fmt"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/replica/broker"
)

func growthPlan(memory int64) plan {
	p := calmPlan()
	p.Limits.Topics, p.Growth.Automatic, p.Memory = 3, broker.FieldTopics, slices.Repeat([]int64{memory}, p.Replicas)
	return p
}

// writeToNewTopics makes one write to each of so many. Some may be refused.
func (w *World) writeToNewTopics(count int) {
	for i := range count {
		wr := w.devices[0].write(fmt.Sprint("b/new/", i))
		w.until("a write had ended", func() bool { return wr.told })
		w.runFor(100 * ms)
	}
}

func TestOnePrimaryRaisesALimitAgainAndAgain(t *testing.T) {
	t.Parallel()
	script(t, growthPlan(ampleMemory), func(w *World, _ []*machine) {
		w.writeToNewTopics(40)
		w.finishGrowth()
	})
}

func TestLimitsFitTheBackupsThoughThePrimaryHasMoreMemory(t *testing.T) {
	t.Parallel()
	script(t, growthPlan(4<<10), func(w *World, cast []*machine) {
		w.plan.Memory[cast[0].index] = ampleMemory
		w.writeToNewTopics(40)
		w.expect(w.Paths["growth: topics"] > 0, "the limit grew")
	})
}
