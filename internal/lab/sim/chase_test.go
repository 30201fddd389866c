package sim

import (
	"fmt"
	"testing"
	"time"

	"corvale.example/harrowgate/internal/lab/knownbug"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// chase reports whether a backup stays behind while the others would trim the log after a checkpoint sooner than that crosses its link.
// No entry reaches the backup for the time that it takes to load a checkpoint.
func chase(t *testing.T, loading time.Duration, change func(*plan)) (shown error) {
	p := calmPlan()
	p.DiskBudget, p.SegmentSize, p.VSR.ChunkBytes = 48<<10, 1024, 512
	change(&p)
	script(t, p, func(w *World, cast []*machine) {
		behind := cast[4]
		w.command(broker.AppendConfigure(nil, broker.Limits{MaxBytes: 1024}, broker.FieldMaxBytes))
		w.isolate(behind.index)
		f := w.feed(1)
		var loaded time.Duration
		w.network.intercept = func(from, to int, m vsr.Message) bool {
			_, slow := m.(*vsr.FetchedChunk)
			if slow {
				loaded = w.now + loading
				w.self.after(150*ms, func() { w.machines[to].deliver(from, m) })
			}
			_, entries := m.(*vsr.Fetched)
			return slow || entries && to == behind.index && w.now < loaded
		}
		w.isolate()
		caughtUp := false
		for end := w.now + 15*time.Second; w.now < end && !caughtUp; w.runFor(20 * ms) {
			caughtUp = behind.node.Status().Commit+5 >= w.primary().node.Status().Commit
		}
		if !caughtUp {
			shown = fmt.Errorf("after 15 s and %d checkpoints, the backup is still behind", behind.node.Status().Transfers)
		}
		f.commands, w.network.intercept = 0, nil
	})
	return shown
}

func TestABackupCatchesUpThoughItsPeersKeepVeryLittleLog(t *testing.T) {
	t.Parallel()
	if err := chase(t, 0, func(*plan) {}); err != nil {
		t.Error(err)
	}
}

func TestAPeerKeepsTheLogWhileABackupLoadsItsCheckpoint(t *testing.T) {
	t.Parallel()
	if err := chase(t, 2500*ms, func(p *plan) { p.DiskBudget = 512 << 10 }); err != nil {
		t.Error(err)
	}
}

func TestABackupCatchesUpThoughItsPeersHaveNoRoomToKeepItsCheckpoint(t *testing.T) {
	t.Parallel()
	for _, piece := range []int{48, 64, 96, 128} {
		if err := chase(t, 0, func(p *plan) { p.VSR.ChunkBytes = piece }); err != nil {
			t.Errorf("in pieces of %d bytes: %v", piece, err)
		}
	}
}

// See journal/bugs/backup-chases-checkpoints.md.
func TestABackupCatchesUpThoughNobodyHasRoomForTheWritesDuringATransfer(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, chase(t, 0, func(p *plan) { p.VSR.ChunkBytes, p.VSR.PipelineBytes = 64, 8<<10 }))
}

func TestABackupWithoutRoomDeletesTheLastSegmentOfItsOldLog(t *testing.T) {
	t.Parallel()
	p := calmPlan()
	p.SegmentSize = 2 * smallBudget
	script(t, p, func(w *World, cast []*machine) {
		small := cast[4]
		w.shrink(small)
		w.holdLog(smallBudget)
		w.churn(1000)
		small.crash(false)
		small.budget = smallBudget * 3 / 4
		w.releaseAll()
		w.churn(100)
		small.start()
		head := cast[0].node.Status().Head
		w.until("it had room, and the log that is retained", func() bool {
			s := small.node.Status()
			return s.Commit >= head && s.Whole && !s.DiskFull
		})
	})
}
