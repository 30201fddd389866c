package sim

import (
	"testing"
	"time"
)

// See journal/bugs/write-commits-after-deadline.md.
func TestAWriteWhosePrimaryDiesIsAcknowledgedIfItIsCommittedAfterItsDeadline(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		command := w.order(time.Second, func() { cast[0].paused = true })
		w.runFor(20 * ms)
		cast[0].crash(true)
		each(cast[1:], freeze)()
		w.runFor(4 * time.Second)
		w.expect(command.commit == 0, "the write waited past its deadline")
		each(cast[1:], (*machine).resume)()
		w.until("the write was answered", func() bool { return command.told })
		w.expect(command.commit != 0 && command.at > command.due && !command.not && command.refusal == 0, "it was committed late, and its sender was told that it had run")
	})
}
