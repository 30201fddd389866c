package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestAStatusDoesNotAdviseReplacingAMajorityOfDisks(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		each(cast[:3], func(m *machine) { m.crash(true) })()
		w.runFor(time.Second)
		remedy := w.remedy()
		w.expect(remedy.Step == vsr.BringBack && remedy.Needed == 1 && remedy.Replicas.Len() == 3, fmt.Sprintf("the advice was right, in: %+v", remedy))
	})
}

// One whole read of the scrub takes such a disk a second.
func TestTheScrubLeavesASlowDiskToTheWrites(t *testing.T) {
	t.Parallel()
	p := planOf(3)
	p.VSR.ChunkBytes, p.SegmentSize = 256<<10, 512<<10
	p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes = 1<<30, 1<<30
	script(t, p, func(w *World, cast []*machine) {
		for range 200 {
			w.command(broker.AppendAudit(nil, "operator", 1, make([]byte, 2<<10)))
			w.runFor(5 * ms)
		}
		each(cast, func(m *machine) { m.readRate = p.VSR.ChunkBytes })()
		w.runFor(5 * time.Second)
		began, read, writes := w.now, cast[0].reads.bytes, 0
		for ; w.now-began < 20*time.Second; writes++ {
			w.put()
			w.runFor(50 * ms)
		}
		w.expect(writes > 250, fmt.Sprintf("writes went on at nearly their pace of 20 a second, and not %d in 20 s", writes))
		w.expect(cast[0].reads.bytes > read, "the scrub went on too")
		each(cast, func(m *machine) { m.readRate = 0 })()
	})
}
