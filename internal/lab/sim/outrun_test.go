package sim

import (
	"testing"

	"corvale.example/harrowgate/internal/replica/broker"
)

// At a limit on size, the entries that delete and make a position release the records that it is made at.
func TestAReaderThatALimitOutrunsGoesOnWithWhatRemains(t *testing.T) {
	p := calmPlan()
	p.Consumers, p.Clients.Delay, p.SegmentSize, p.VSR.CheckpointBytes = 1, 80*ms, 1024, 1024
	p.Limits.KeepBytes = 1 << 20
	w := script(t, p, func(w *World, _ []*machine) {
		f := w.consumers[0]
		w.until("the position was made", func() bool { return f.named > 0 })
		f.config.SkipReleased, f.proc.dead = false, true
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 16 << 10}, broker.FieldMaxBytes))
		for range 300 {
			w.put()
		}
		w.heal()
		f.busyUntil = 0
		f.restart()
	})
	if n := w.Paths["consumer: truncated"]; n != 2 {
		t.Errorf("it was truncated %d times", n)
	}
}
