package sim

import (
	"testing"

	"corvale.example/harrowgate/internal/replica/broker"
)

// At a limit on size, the log can grow past a new position before its reader has read anything.
func TestAReaderThatALimitOutrunsGoesOnWithWhatRemains(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers, p.Clients.Delay, p.SegmentSize, p.VSR.CheckpointBytes = 1, 80*ms, 1024, 1024
	p.Limits.KeepBytes = 1 << 20
	w := script(t, p, func(w *World, _ []*machine) {
		f := w.consumers[0]
		w.until("the position was made", func() bool { return f.named > 0 })
		f.config.SkipReleased, f.proc.dead = false, true
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 16 << 10}, broker.FieldMaxBytes))
		outrun := func() {
			for range 300 {
				w.put()
			}
			w.heal()
			f.busyUntil = 0
			f.restart()
		}
		outrun()
		w.until("it was truncated", func() bool { return f.outrun })
		w.until("it has made its position anew", func() bool { return !f.deleting && f.named > 0 })
		f.proc.dead = true
		outrun()
	})
	if n := w.Paths["consumer: truncated"]; n != 2 {
		t.Errorf("it was truncated %d times", n)
	}
}
