package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
)

func TestASalvagedClusterWithholdsCommandsUntilItIsTold(t *testing.T) {
	t.Parallel()
	for _, how := range []restoring{{salvage: true}, {salvage: true, cancel: true, copied: true}} {
		w := script(t, calmPlan(), func(w *World, cast []*machine) {
			for range 10 {
				w.put()
			}
			w.backUpAll() // whose last records are not yet known to be committed
			w.put()
			w.finish()
			how.survivor = cast[0]
			w.restore(how)
		})
		for _, path := range []string{"salvage: commands withheld", fmt.Sprint("salvage: commands cancelled: ", how.cancel), "salvage: one of the last records kept its number"} {
			if w.Paths[path] == 0 {
				t.Errorf("%+v did not reach %q", how, path)
			}
		}
	}
}

func TestAClusterThatWasPutBackStops(t *testing.T) {
	t.Parallel()
	for path, how := range map[string]restoring{
		"stopped on copies": {copied: true}, "stopped by an edge": {},
		"stopped by an edge that reaches only backups": {sidelong: true}, "stopped by a replica": {sidelong: true, absent: true},
	} {
		restoreAfter(t, how, func(w *World) {
			w.put()
			if how.absent {
				w.churn(3) // so that each disk knows the write to be committed
			}
			w.cleanups = append(w.cleanups, func() {
				if w.Paths[path] == 0 {
					t.Errorf("%+v did not reach %q", how, path)
				}
			})
		})
	}
}

// The checkpoint follows the entry that opens the first view, which has no commit number. Nothing has been released,
// so the other replicas wait for that entry.
func TestASalvageKeepsTheEntriesBeforeACheckpointWithoutNumbers(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes, p.Limits.KeepBytes = 1, 1<<20
	w := newWorld(storyRandom(), p, nil)
	w.guard(func() {
		w.start()
		for w.now < time.Second {
			w.runFor(ms / 10)
			for _, m := range w.machines {
				if _, found := m.inspect(m.fs); found.Checkpoint.Op > 0 && found.Checkpoint.Last == 0 {
					fs, report := w.transplant(m, m.fs, 0, w.rand.Uint64)
					w.expect(report.Floor == 0, "nothing had been released")
					disk, _ := m.inspect(fs)
					_, _, hole := disk.Hole(1, found.Head.Op)
					w.expect(!hole, "the successor had the whole log")
					return
				}
			}
		}
		w.failf("no replica had such a checkpoint")
	})
	if w.Err != nil {
		t.Fatal(w.Err)
	}
}

// In format 4 each outage of the whole cluster moves its numbers ahead of the date, by a jump of its clock.
func TestASuccessorsNumbersAreAboveThoseOfAParentThatRanAhead(t *testing.T) {
	t.Parallel()
	script(t, calmPlan(), func(w *World, cast []*machine) {
		w.put()
		head := w.salvage(cast[0], cast[0].fs, 0).head
		_, found := cast[0].inspect(cast[0].fs)
		twoJumps := found.Head.Last + replica.SkipAfter(found.Head, found.Head.Clock+uint64(2*wire.ClockJump.Milliseconds()), 0, w.rand.Uint64)
		w.expect(head.Last > twoJumps, "the successor's numbers were the higher")
	})
}

// The primary makes three entries before any is committed. The first two then reach its checkpoint, and the third is dropped.
func TestASalvageOfADiskWhoseCheckpointIsNewerThanItsLastEntryKnows(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.VSR.CheckpointBytes, p.VSR.MostCheckpointBytes = 64, 64 // one after each entry
	script(t, p, func(w *World, cast []*machine) {
		primary, backups := cast[0], cast[1:]
		propose := func() {
			head := primary.node.Status().Head
			primary.run(func() {
				primary.node.Commit(broker.AppendConfigure(nil, p.Limits, broker.FieldMaxAge), 1, func(wire.Commit, error) {})
			})
			w.until("the primary had made an entry", func() bool { return primary.node.Status().Head > head })
			w.runFor(3 * ms)
		}
		each(backups, freeze)()
		propose()
		propose()
		for _, m := range backups {
			w.network.cut[primary.index][m.index] = true
		}
		propose()
		each(backups, (*machine).resume)()
		w.until("the checkpoint had passed what the last entry calls committed", func() bool {
			_, found := primary.inspect(primary.fs)
			return found.Checkpoint.Op > found.Head.Commit
		})
		w.runFor(20 * ms)
		w.backUpAll()
		w.isolate(primary.index)
		for range 3 {
			w.put()
		}
		w.finish()
		w.restore(restoring{salvage: true, survivor: primary})
		w.expect(w.Paths["salvaged and ran"] == 1, "the disk was salvaged")
	})
}
