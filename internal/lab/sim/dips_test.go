package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/slow"
)

// Every link dips to 40% of its speed for 400 ms, every 3 s. If a dip counted as a new trouble, each primary would give way
// soon after its first 10 s. One run's count varies too much to show that, so the limit is on the sum of four.
func TestDipsOfTheRateInAShortageDoNotEndEveryTerm(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	const runs, most = 4, 40
	var handovers uint64
	for run := range runs {
		script(t, busyPlan(), func(w *World, _ []*machine) {
			w.runFor(time.Duration(run) * 37 * ms)
			w.feed(4)
			w.narrowAll(feedRate / 2)
			w.runFor(40 * time.Second)
			before := w.gaveWay()
			for range 60 {
				w.narrowAll(feedRate / 5)
				w.runFor(400 * ms)
				w.narrowAll(feedRate / 2)
				w.runFor(2600 * ms)
			}
			handovers += w.gaveWay() - before
			w.expect(handovers <= most, fmt.Sprintf("%d primaries gave way at most, not %d", most, handovers))
		})
	}
}
