package sim

import (
	"slices"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// Few seeds have a session that outlives both the copies and the restore.
func TestAGatewayLeavesASessionThatARestoreSetBack(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Leasing, p.Limits.Lease = 1, time.Hour
	script(t, p, func(w *World, _ []*machine) {
		w.put()
		w.runFor(time.Second)
		w.backUpAll()
		w.put()
		w.put()
		w.finish()
		w.restore(restoring{})
		w.expect(w.Paths["restored every disk"] == 1, "the disks were restored")
	})
}

// restorePause copies the disks in a pause that makes a write late, and later puts the copies back. It returns the
// positions that a reader can have had: the last before that write, and each one since, with the skips that judge them.
func (w *World) restorePause(cast []*machine) (before wire.Commit, since []wire.Commit, skips wire.Skips) {
	late := w.order(500*ms, each(cast[1:], freeze))
	w.runFor(20 * ms)
	freeze(cast[0])
	before = w.oracle.log[len(w.oracle.log)-1].last
	w.backUpAll()
	w.runFor(time.Second)
	each(cast, (*machine).resume)()
	w.until("the write was reported", func() bool { return late.told })
	w.expect(late.not, "it was too late")
	w.put()
	w.put()
	for _, e := range w.oracle.log {
		if e.last > before {
			since = append(since, e.last)
		}
	}
	w.finish()
	w.restore(restoring{})
	w.expect(w.Paths["restored every disk"] == 1, "the disks were restored")
	return before, since, w.skips()
}

// skips returns those of the primary's log.
func (w *World) skips() (skips wire.Skips) {
	asked := false
	w.primary().node.Query(func(b *broker.Broker) { skips = b.Skips() }, func() { asked = true })
	w.until("the primary has answered", func() bool { return asked })
	return skips
}

func TestNoReaderPassesAnEntryThatOnlyTheRestoredCopiesKept(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		before, since, skips := w.restorePause(cast)
		for _, position := range append(since, before) {
			if got := skips.Shared(position); got != before {
				w.failf("a reader at %d goes on after %d, and the histories part after %d", position, got, before)
			}
		}
	})
}

// The copies are as they would be had the write been acknowledged: see journal/bugs/salvage-runs-a-write-reported-late.md.
func TestACommandThatARestoreStoresLateHasExpired(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.restorePause(cast)
		w.expectExpired(w.primary().since(time.Unix(0, 1)), w.primary().node.Clock().ExpiryClock())
	})
}

// expectExpired requires that the records have the command of World.order, and that it has expired by a time of the expiry clock.
func (w *World) expectExpired(records []wire.Record, now uint64) {
	at := slices.IndexFunc(records, func(r wire.Record) bool { return string(r.Topic) == topics[1] })
	w.expect(at >= 0, "the command was kept, since it may have been acknowledged")
	w.expect(records[at].Expiry != 0 && records[at].Expiry < now, "it had expired")
}

// See journal/bugs/restores-that-cannot-be-told-apart.md.
func TestNoReaderPassesAnEntryOfCopiesFromAFailover(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		late := w.order(500*ms, func() { w.isolate(cast[0].index) })
		w.runFor(20 * ms)
		each(cast, freeze)()
		before := w.oracle.log[len(w.oracle.log)-1].last
		w.backUpAll()
		copied := w.newestEntry(nil).Last
		w.expect(copied > before, "the primary's copy has an entry that the others lack")
		w.runFor(time.Second)
		each(cast[1:], (*machine).resume)()
		w.until("the write was reported", func() bool { return late.told })
		w.put()
		w.put()
		cast[0].resume()
		w.isolate()
		w.finish()
		old := w.oracle
		w.restore(restoring{})
		w.expect(w.Paths["restored every disk"] == 1, "the disks were restored")
		for _, e := range old.log {
			if e.last > before {
				w.bringLostPlace(old.reference.Views().Place(e.last), true, before-1, before)
			}
		}
	})
}

// The copies cannot tell that the revocation was dropped, and its operator was told neither that nor the opposite.
func TestARestorePutsARevocationInForceThatOnlyTheCopiesKept(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		d := w.devices[1]
		w.isolate(cast[0].index)
		w.revokeNow(d.cred)
		w.runFor(20 * ms)
		w.backUpAll()
		for range 3 {
			w.put()
		}
		w.finish()
		w.expect(d.cred.revokedBefore == 0, "the next primary had dropped the revocation")
		w.restore(restoring{salvage: true, survivor: cast[0]})
		w.expect(d.gone, "the gateway was shut out after the salvage")
	})
}

// An idle gateway would begin a new session. This one has a numbered write under way, which meets a gap.
func TestAGatewayLeavesASessionThatARestoreSetBackUnderAWrite(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Leasing, p.Limits.Lease = 1, time.Hour
	script(t, p, func(w *World, _ []*machine) {
		w.put()
		w.runFor(time.Second)
		w.backUpAll()
		w.put()
		w.put()
		w.finish()
		for at := time.Duration(0); at <= 6*time.Second; at += time.Second { // the last is the moment of the restore
			w.self.after(at, func() { w.devices[0].write(topics[0]) })
		}
		w.restore(restoring{})
		w.expect(w.Paths["restored every disk"] == 1, "the disks were restored")
	})
}

func TestAWriteMadeAfterARestoreDoesNotGoToTheOldSession(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.Leasing, p.Limits.Lease = 1, time.Hour
	for _, how := range []restoring{{}, {salvage: true}} {
		script(t, p, func(w *World, _ []*machine) {
			d := w.devices[1]
			d.put()
			w.runFor(time.Second)
			w.backUpAll()
			d.put()
			w.finish()
			d.gone = true // so that nothing has it write
			w.restore(how)
			w.expect(w.Paths["restored every disk"] == 1, "the disks were restored")
			d.gone = false
			w.writeAndExpect(d, gateway.Acknowledged)
		})
	}
}
