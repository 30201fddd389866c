package store

import (
	"errors"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// withdraw replaces the entries after an op with n others, and returns the files and entries from before.
func (r *rig) withdraw(op vsr.Op, n int) (files map[string][]byte, old []vsr.Entry) {
	files, old = snapshot(r.fs), slices.Clone(r.want)
	check(r.t, r.Truncate(r.want[op].Header))
	r.want = r.want[:op+1]
	r.view++
	r.add(n)
	return files, old
}

func (r *rig) wantHole(first, last vsr.Op) {
	r.t.Helper()
	if from, to, _ := r.Hole(1, r.top()); from != first || to != last {
		r.t.Fatalf("the first hole is from op %d to %d, want %d to %d", from, to, first, last)
	}
}

func TestWithdrawnEntriesBeforeTheCheckpointAreNeverRead(t *testing.T) {
	r := memRig(t)
	r.add(9)
	stale := r.log.seg.name
	files, _ := r.withdraw(7, 10)
	r.checkpoint(15, "state")
	writeFile(t, r.fs, stale, files[stale])
	r.crash(17, false)
	r.wantHole(0, 0) // its first two entries still lead to the checkpoint
	r.holds(1, 17)

	check(t, errors.Join(r.fs.Remove(r.files(segmentPrefix)[2]), r.fs.SyncDir()))
	r.crash(17, false)
	check(t, r.Fill(r.want[10:13]))
	r.wantHole(6, 9)
	check(t, r.Fill(r.want[6:10]))
	r.crash(17, false)
	r.wantHole(0, 0)
	r.holds(1, 17)
}

func TestAStaleSegmentThatFitsAGapIsAHole(t *testing.T) {
	r := memRig(t)
	r.add(10)
	stale := r.log.seg.name
	files, _ := r.withdraw(5, 10)
	r.checkpoint(15, "state")
	check(t, r.fs.Remove(r.files(segmentPrefix)[1]))
	writeFile(t, r.fs, stale, files[stale])
	check(t, r.fs.SyncDir())
	r.crash(15, false)
	r.wantHole(6, 10)
}

func TestAStaleSegmentAfterTheCheckpointIsDamage(t *testing.T) {
	r := memRig(t)
	r.add(5)
	stale := r.log.seg.name
	files, old := r.withdraw(2, 2)
	writeFile(t, r.fs, stale, files[stale])
	r.want = old
	r.crash(5, true)
}

func TestAHoleIsNotFilledFromAnotherHistory(t *testing.T) {
	r := memRig(t)
	r.add(15)
	_, other := r.withdraw(5, 15)
	r.checkpoint(18, "state")
	check(t, errors.Join(r.fs.Remove(r.files(segmentPrefix)[1]), r.fs.SyncDir()))
	r.crash(20, false)
	r.wantHole(6, 10)

	check(t, r.Fill(other[6:9])) // nothing shows yet that these are wrong
	if err := r.Fill(other[9:11]); !errors.Is(err, vsr.ErrMissing) {
		t.Fatalf("entries that do not lead to the next gave %v", err)
	}
	check(t, r.Fill(r.want[9:11]))
	r.wantHole(6, 8)
	check(t, r.Fill(r.want[6:9]))
	r.holds(1, 20)
	r.crash(20, false)
	r.holds(1, 20)
}

func TestAMissingNewestFileIsDamage(t *testing.T) {
	t.Run("a segment", func(t *testing.T) {
		r := memRig(t)
		r.add(8)
		check(t, r.fs.Remove(r.log.seg.name))
		check(t, r.fs.SyncDir())
		r.crash(5, true)
	})
	t.Run("a received checkpoint", func(t *testing.T) {
		r, peer := memRig(t), memRig(t)
		peer.add(3)
		peer.checkpoint(3, "state")
		_, _, err := sendCheckpoint(peer.Store, r.Store, 100)
		check(t, errors.Join(err, r.InstallCheckpoint(), r.fs.Remove(checkpointName(3)), r.fs.SyncDir()))
		r.crash(0, true)
	})
}
