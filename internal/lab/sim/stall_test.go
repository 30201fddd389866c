package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A replica gives up an entry for a view that comes to nothing. The view after
// that commits the entry, and only then does the replica's disk drop it.
func TestAStalledDiskDropsAnEntryThatHasSinceBeenCommitted(t *testing.T) {
	script(t, calmPlan(), func(w *World, cast []*machine) {
		old, slow := cast[0], cast[4]
		op := old.node.Status().Head + 1
		w.isolate(old.index, slow.index)
		w.network.intercept = func(_, to int, m vsr.Message) bool { return to != slow.index && m.Channel() != vsr.ChannelControl }
		w.devices[0].write(topics[0])
		w.until("both had the entry", func() bool { return slow.node.Status().Head >= op })
		w.runFor(20 * ms)

		slow.stalledTil = w.now + 5*time.Second
		w.until("a second view was opened", func() bool { return cast[1].node.Status().Head >= op })
		w.isolate(old.index)
		w.until("the entry was given up", func() bool { return slow.node.Status().Truncations > 0 })

		w.isolate(cast[1].index, slow.index)
		w.network.intercept = nil
		w.until("a third view committed it", func() bool { return len(w.oracle.log) >= int(op) })
		w.expect(slow.synced[w.oracle.log[op-1].sum] && w.now < slow.stalledTil, "the stalled disk still held it")
		w.runFor(slow.stalledTil - w.now + 100*ms)
	})
}
