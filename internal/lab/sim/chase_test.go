package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The others' disks are so small that they trim their logs right up to each new checkpoint, sooner than one crosses the backup's link.
// See journal/bugs/backup-chases-checkpoints.md.
func TestABackupCatchesUpThoughItsPeersKeepVeryLittleLog(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.DiskBudget, p.SegmentSize, p.VSR.ChunkBytes = 48<<10, 1024, 512
	var shown error
	script(t, p, func(w *World, cast []*machine) {
		behind := cast[4]
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 1024}, broker.FieldMaxBytes))
		w.isolate(behind.index)
		f := w.feed(1)
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			_, slow := m.(*vsr.FetchedChunk)
			if slow {
				w.self.after(150*ms, func() { w.machines[to].deliver(from, m) })
			}
			return slow
		}
		w.isolate()
		caughtUp := false
		for end := w.now + 15*time.Second; w.now < end && !caughtUp; w.runFor(20 * ms) {
			caughtUp = behind.node.Status().Commit+5 >= w.primary().node.Status().Commit
		}
		if !caughtUp {
			shown = fmt.Errorf("after 15 s and %d checkpoints, the backup is still behind", behind.node.Status().Transfers)
		}
		f.commands, w.network.intercept = 0, nil
	})
	knownbug.Expect(t, shown)
}
