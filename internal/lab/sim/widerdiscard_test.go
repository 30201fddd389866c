package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// The consumer reads every topic, and is away until the log no longer has the discarded record.
func TestAConsumerOfAWiderPrefixIsStoppedByADiscardThatItMissed(t *testing.T) {
	t.Parallel()
	for format, upgradeBy := range map[wire.Format]time.Duration{wire.OldestFormat: year, wire.LatestFormat: 0} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			p := calmPlan()
			p.Consumers, p.UpgradeBy = 1, upgradeBy
			script(t, p, func(w *World, cast []*machine) {
				f, read := w.consumers[0], w.stored("a/0")
				w.until("it had a record", func() bool { return f.named >= read.commit })
				f.config.SkipReleased, f.proc.dead = false, true
				missed := w.stored("b/0")
				w.discardOf(missed, w.oracle.newDeletion("b/", true))
				w.until("the log had moved past the discard", func() bool { return w.oracle.reference.Floor() >= missed.discarded })
				w.runFor(2 * time.Second)
				w.expect(cast[0].node.Format() == format, "the format had not changed")
				f.busyUntil = 0
				f.restart()
				w.until("it was told that it had missed records", func() bool { return w.Paths["consumer: truncated"] > 0 })
			})
		})
	}
}
