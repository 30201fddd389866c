package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
)

func TestAnAgeLimitClearsAFullDiskOnTime(t *testing.T) {
	t.Parallel()
	const maxAge = 10 * time.Second
	p := calmPlan()
	p.DiskBudget = smallBudget
	script(t, p, func(w *World, _ []*machine) {
		full := func() bool { return w.oracle.reference.Stats().Full }
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxAge: maxAge}, broker.FieldMaxAge))
		began := w.now
		for w.now-began < maxAge/3 {
			w.devices[0].write(topics[0])
			w.runFor(4 * ms)
		}
		w.expect(full(), "the disk was full")
		w.until("records had aged out", func() bool { return !full() })
		w.expect(w.now-began >= maxAge && w.now-began < 2*maxAge, "that took as long as the limit")
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxAge: 100 * ms}, broker.FieldMaxAge))
	})
}
