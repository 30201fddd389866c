package sim

import (
	"fmt"
	"testing"
	"time"
)

// A cold start skips to the commit numbers of the present, which leave out the clock's jumps. Only the applied state knows of those.
func TestAColdStartThatIsSlowToLoadSkipsOnlyToThePresent(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, _ []*machine) {
		w.put()
		w.crashAll()
		w.edges[0].crash()
		w.edges[0].start()
		w.put()
		w.put()
		w.expect(w.oracle.reference.Timing().Skipped > 0, "the clock has jumped")
		before := w.oracle.lastRecord()
		w.crashAll()
		for _, m := range w.machines {
			m.slowTil = w.now + 2*time.Second
		}
		w.put()
		const numbersPerMilli = 2048
		skipped := time.Duration((w.oracle.lastRecord()-before)/numbersPerMilli) * ms
		w.expect(skipped < time.Minute, fmt.Sprint("it skips the numbers of seconds, not of ", skipped))
	})
}
