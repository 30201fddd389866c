package sim

import (
	"testing"
	"time"
)

// These stories end in states that are right, and that the final checks once took for failures.

func TestAColdStartGoesOnOnceAWhollyUnreadableDiskIsReplaced(t *testing.T) {
	t.Parallel()
	script(t, planOf(3), func(w *World, cast []*machine) {
		dead := cast[1].fs
		w.condemn(cast[1])
		dead.RefuseReads(func(string, int64, int64) bool { return true })
		w.crashAll()
		w.runFor(2 * time.Second)
		w.expect(w.primary() == nil && cast[1].fs == dead, "the cluster waited for the operator")
	})
}

// The command comes as the operators' tools send it, with the commit number that they last saw.
func TestARestorePutsAToolsRevocationInForceThatOnlyTheCopiesKept(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		d := w.devices[1]
		w.isolate(cast[0].index)
		w.cluster.revokeIn(w, d.cred.name)
		w.runFor(20 * ms)
		w.backUpAll()
		w.healed = true // so that the command is not repeated
		for range 3 {
			w.put()
		}
		w.finish()
		w.expect(d.cred.revokedBefore == 0, "the next primary had dropped the revocation")
		w.restore(restoring{salvage: true, survivor: cast[0]})
		w.expect(d.gone, "the gateway was shut out after the salvage")
	})
}

func TestAQoS2SubscriberGetsItsRecordsOnceAnotherReaderHasFreedTheDisks(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Consumers, p.DiskBudget, p.SegmentSize = 1, 48<<10, 1024
	script(t, p, func(w *World, _ []*machine) {
		w.addMQTTClient()
		c, sleeper := w.addMQTTClient(), w.consumers[0]
		c.becomeSubscriber()
		c.subscribeAtQoS2()
		c.filters, c.once.ordered, c.stays = []string{"a/#"}, []string{"a/#"}, true
		c.link = w.dialMQTT(c)
		w.runFor(time.Second)
		sleeper.config.KeepAlive, sleeper.proc.paused = 15*time.Second, true
		w.put()
		w.runFor(time.Second)
		c.closed()
		for !w.oracle.reference.Stats().Full {
			w.devices[1].write("a/1")
			w.runFor(5 * ms)
		}
		c.stays = false
		w.self.every(100*ms, c.tick)
		w.self.after(13*time.Second, sleeper.proc.resume)
		began := w.now
		w.heal() // as before the final checks of a seed
		w.finishMQTT()
		w.mqttFinished = false // the final checks come again
		w.expect(w.now-began > comebackLimit, "the subscriber had to wait for the other reader")
	})
}
