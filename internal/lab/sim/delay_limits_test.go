package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
)

// See journal/bugs/write-commits-after-deadline.md.
func TestAWriteWhosePrimaryDiesIsNotCommittedAfterItsDeadline(t *testing.T) {
	t.Parallel()
	var shown error
	script(t, calmPlan(), func(w *World, cast []*machine) {
		command := w.order(time.Second, func() { cast[0].paused = true })
		w.runFor(20 * ms)
		cast[0].crash(true)
		each(cast[1:], freeze)()
		w.runFor(4 * time.Second)
		w.expect(command.commit == 0, "the write waited past its deadline")
		each(cast[1:], (*machine).resume)()
		w.until("the write was answered", func() bool { return command.told })
		if command.commit != 0 {
			shown = fmt.Errorf("it was committed %v after its deadline", command.at-command.due)
		}
	})
	knownbug.Expect(t, shown)
}
