package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/directory"
)

func TestADiskThatIsFullOfYoungRecordsClearsAtTheLeastAge(t *testing.T) {
	t.Parallel()
	const least = 20 * time.Second
	p := calmPlan()
	p.DiskBudget, p.Consumers = smallBudget, 1
	script(t, p, func(w *World, _ []*machine) {
		full := func() bool { return w.oracle.reference.Stats().Full }
		w.command(broker.AppendDecide(nil, []directory.Change{broker.MinAgeChange(least)}))
		began := w.now
		for w.now-began < least/6 {
			w.devices[0].write(topics[0])
			w.runFor(4 * ms)
		}
		w.expect(full(), "the disk was full")
		w.until("the records were old enough", func() bool { return !full() })
		w.expect(w.now-began >= least && w.now-began < 2*least, "that took as long as the least age")
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxAge: 100 * ms}, broker.FieldMaxAge))
	})
}
