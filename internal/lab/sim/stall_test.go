package sim

import (
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A replica gives up an entry for a view that comes to nothing. The view after
// that commits the entry, and only then does the replica's disk drop it.
func TestAStalledDiskDropsAnEntryThatHasSinceBeenCommitted(t *testing.T) {
	t.Parallel()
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

// A replica joins a view that lacks its entry. It is paused with that view's log on the way, and wakes after the next view has committed the entry.
func TestAReplicaInAnOldViewGivesUpAnEntryThatWasCommittedWithoutIt(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		old, laggard := cast[0], cast[4]
		op := old.node.Status().Head + 1
		w.isolate(old.index, laggard.index)
		w.network.intercept = func(_, to int, m vsr.Message) bool { return to != laggard.index && m.Channel() != vsr.ChannelControl }
		w.devices[0].write(topics[0])
		w.until("both had the entry", func() bool { return laggard.node.Status().Head >= op })
		w.runFor(20 * ms)

		w.until("a second view was opened", func() bool { return cast[1].node.Status().Head >= op })
		w.isolate(old.index)
		w.network.intercept = func(_, to int, m vsr.Message) bool {
			laggard.paused = laggard.paused || to == laggard.index && m.Channel() != vsr.ChannelControl
			return to != laggard.index && m.Channel() != vsr.ChannelControl
		}
		w.until("that view's entry was on its way", func() bool { return laggard.paused })
		w.runFor(5 * ms)
		w.isolate(cast[1].index, laggard.index)
		w.network.intercept = nil
		w.until("a third view committed it", func() bool { return len(w.oracle.log) >= int(op) })
		w.expect(laggard.synced[w.oracle.log[op-1].sum] && laggard.node.Status().Truncations == 0, "the laggard still held it")

		laggard.resume()
		w.until("it gave the entry up", func() bool { return laggard.node.Status().Truncations > 0 })
		w.runFor(100 * ms)
		w.expect(!w.oracle.committedWithout(laggard, old.node.Status().View, op), "it would have no excuse in the third view")
		w.expect(!w.oracle.committedWithout(cast[2], cast[2].node.Status().View, op), "a replica of the majority would have none")
	})
}
