package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// restoreAfter takes copies, lets the cluster go on, and restores them. Unlike a script, it
// ends there, since the absent replica never rejoins.
func restoreAfter(t *testing.T, how restoring, meanwhile func(w *World)) {
	t.Helper()
	var trace strings.Builder
	p := calmPlan()
	if how.sidelong {
		p.Edges = 2 // a primary that no edge reaches gives way
	}
	w := newWorld(storyRandom(), p, &trace)
	w.guard(func() {
		w.start()
		w.put()
		w.churn(20)
		w.runFor(time.Second)
		w.backUpAll()
		meanwhile(w)
		w.finish()
		w.restore(how)
		w.expect(w.Paths["restored every disk"] == 1, "the disks were restored")
		w.churn(200)
		w.runFor(2 * time.Second)
		for _, m := range w.machines {
			w.expect(m.abandoned || m.claimsWhole(), "the restored replicas were whole")
			m.checkRetained()
		}
	})
	if w.Err != nil {
		t.Fatalf("%s%v", trace.String(), w.Err)
	}
}

func (w *World) trimTheLog() {
	w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 4096}, broker.FieldMaxBytes))
	w.churn(600)
}

func (w *World) changePrimaries() {
	for range 20 {
		m := w.primary()
		m.run(func() { _ = m.node.Handover(-1) })
		w.runFor(300 * ms)
	}
	w.churn(40)
}

func TestAnAbandonedHistorysFloorTrimsNobody(t *testing.T) {
	t.Parallel()
	restoreAfter(t, restoring{staggered: true}, (*World).trimTheLog)
	restoreAfter(t, restoring{absent: true}, (*World).trimTheLog)
}

func TestAnAbandonedHistoryLosesAColdStart(t *testing.T) {
	t.Parallel()
	restoreAfter(t, restoring{absent: true, powerCut: true}, (*World).changePrimaries)
}

func TestAForkIsReportedAfterRetentionHasPassedIt(t *testing.T) {
	t.Parallel()
	restoreAfter(t, restoring{absent: true, retention: true}, (*World).changePrimaries)
	restoreAfter(t, restoring{absent: true, retention: true, again: true}, func(w *World) { w.churn(40) })
}

func TestALaggardKeepsWhatItsOwnStateRetains(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.churn(200)
		w.network.intercept = func(_, to int, m vsr.Message) bool { return to == cast[4].index && m.Channel() != vsr.ChannelControl }
		w.trimTheLog()
		w.expect(cast[0].node.Status().Keep > 200 && cast[4].claimsWhole(), "the others had trimmed, and it was whole")
		cast[4].checkRetained()
	})
}

// Release 0.3.0 saved a peer's floor as its own.
func TestAStoredFloorIsWorkedOutAgain(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		m := cast[4]
		m.crash(true)
		disk, found, err := m.openDisk()
		found.Meta.Keep = 1000
		w.expect(err == nil && disk.SaveMeta(found.Meta) == nil && disk.Close() == nil, "the floor was saved")
		m.start()
		w.churn(200)
		w.expect(m.claimsWhole() && m.node.Status().Keep < 100, "it had its own floor again")
		m.checkRetained()
	})
}

func TestAFirstFolderIsNotWholeOnceTheClusterHasRun(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		var gone [vsr.MaxReplicas]bool
		w.isolate(cast[3].index, cast[4].index)
		w.put()
		own := cast[0].fs
		for i, m := range cast {
			m.crash(true)
			m.bad, gone[m.index] = i < 3, i == 1 || i == 2
		}
		w.isolate()
		cast[0].formatDisk()
		for _, m := range slices.Concat(cast[:1], cast[3:]) {
			m.start()
		}
		w.runFor(time.Second)
		w.expect(w.giveLeave(gone) != nil, "the start was refused")
		w.runFor(3 * time.Second)
		w.expect(w.primary() == nil && !cast[0].node.Status().Whole, "it counted as an empty disk")
		cast[0].restartOn(func(m *machine) { m.fs = own })
	})
}

func TestAPrimaryThatLostItsFloorLearnsWhereToFetchFrom(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.trimTheLog()
		w.command(broker.AppendConfigure(nil, broker.Limits{}, broker.FieldMaxBytes))
		w.put()
		w.churn(200)
		w.runFor(3 * time.Second)
		m, keep := cast[0], cast[0].node.Status().Keep
		w.network.intercept = func(int, int, vsr.Message) bool { return true }
		w.churn(1) // so its log is the newest
		for _, other := range cast {
			other.crash(false)
		}
		w.network.intercept = nil
		for disk, _ := m.inspect(m.fs); disk.Locate(w.oracle.reference.Floor()+1) > 0; disk, _ = m.inspect(m.fs) {
			w.expect(errors.Join(m.fs.Remove(m.segments()[0]), m.fs.SyncDir()) == nil, "a segment was removed")
		}
		m.restartOn(func(m *machine) {
			w.expect(errors.Join(m.fs.Remove("meta-a"), m.fs.Remove("meta-b"), m.fs.SyncDir()) == nil, "the meta record was removed")
		})
		for _, other := range cast {
			other.start()
		}
		w.settle()
		w.expect(m.leads(), "it led")
		w.until("it had found its floor", func() bool { return m.node.Status().Keep >= keep })
	})
}

func TestFirstFoldersThatStartAgainUseNewNumbers(t *testing.T) {
	t.Parallel()
	old := script(t, calmPlan(), func(*World, []*machine) {})
	w := newWorld(storyRandom(), calmPlan(), nil)
	w.guard(func() {
		w.runFor(old.now)
		w.start()
		w.put()
		w.expect(w.oracle.reference.Skips().Holds(old.oracle.lastRecord()), "the first run's numbers were skipped")
	})
	if w.Err != nil {
		t.Fatal(w.Err)
	}
}

func TestWithdrawnEntriesDoNotComeBackWithAnOldFile(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		m := cast[0]
		w.isolate(m.index)
		w.churn(5)
		m.crash(true)
		old := m.fs.Clone(1)
		w.put()
		w.isolate()
		m.start()
		w.churn(200)
		m.restartOn(func(m *machine) { w.overlay(m, old) })
		w.settle()
		disk, _ := m.inspect(m.fs)
		for op := w.oracle.firstRetained(); op < 100; op++ {
			entries, err := disk.Read(op, 1)
			w.expect(err == nil && entries[0].Sum == w.oracle.log[op-1].sum, "it held the committed entries")
		}
	})
}

// In these runs a replica's floor rests just before a skip, and it has trimmed the entry that skips.
func TestAWholeDiskThatBeginsAfterASkipIsSalvagedWithoutHoles(t *testing.T) {
	t.Parallel()
	for _, r := range []Result{Run(280397334, nil), RunWithMoves(280414962, nil)} {
		if r.Err != nil {
			t.Error(r.Err)
		}
	}
}
