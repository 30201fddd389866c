package store

import (
	"errors"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestAnUnreadableSectorIsDamageLikeAnyOther(t *testing.T) {
	for name, damaged := range map[string]bool{summaryName: false, metaNames[0]: false, metaNames[1]: false, checkpointName(37): true} {
		r := summarisedRig(t)
		r.mem.LoseSector(name, 0)
		r.crash(42, damaged)
		r.checkAll()
		r.holds(1, 42)
	}
}

func TestAnUnreadableSectorOfTheOldLogIsAHoleThatIsMended(t *testing.T) {
	r := summarisedRig(t)
	r.mem.LoseSector(r.files(segmentPrefix)[2], 0)
	r.crash(42, false)
	r.checkAll()
	r.lacks(11, 15)
	check(t, r.Fill(r.want[11:16]))
	check(t, r.MakeRoom(1<<20, 0))
	r.crash(42, false)
	r.holds(1, 42)
}

// No later frame shows that the last append was synced, so wrong bytes there pass for a torn write.
func TestAnUnreadableSectorIsNeverTakenForTheEndOfTheLog(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1 << 16, CacheSize: -1})
	r.add(1)
	check(t, r.Append(r.extend(2*pageSize)))
	r.mem.LoseSector(r.files(segmentPrefix)[0], pageSize)
	r.crash(1, true)
}

func TestALongUnreadableStretchIsDamageToo(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1 << 19, CacheSize: -1})
	r.add(1)
	check(t, r.Append(r.extend(60*pageSize)))
	for page := range int64(50) {
		r.mem.LoseSector(r.files(segmentPrefix)[0], (1+page)*pageSize)
	}
	r.crash(1, true)
}

func TestAWhollyUnreadableFileIsDamageToo(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1 << 18, CacheSize: -1})
	check(t, r.Append(r.extend(20*pageSize)))
	for page := range r.sizeOf(segmentPrefix)/pageSize + 1 {
		r.mem.LoseSector(r.files(segmentPrefix)[0], page*pageSize)
	}
	r.crash(0, true)
	r.add(1)
	r.crash(1, false)
}

// Entries that were fetched again can lead up to the head, though the unreadable end of their old segment has later ones.
func TestAMendedStretchDoesNotPassForTheEndOfTheLog(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1 << 16, CacheSize: -1})
	r.add(36)
	r.checkpoint(30, "state")
	r.mem.LoseSector(r.files(segmentPrefix)[0], pageSize)
	r.lacks(21, 36)
	check(t, r.Fill(r.want[21:33]))
	r.crash(32, true)
}

// An absentDevice takes writes, and refuses every read.
type absentDevice struct{ vfs.FS }

type absentFile struct{ vfs.File }

func (d absentDevice) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f, err := d.FS.Open(name, mode)
	return absentFile{f}, err
}

func (absentFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestADeviceThatRefusesEveryReadKeepsItsSmallFilesToo(t *testing.T) {
	for _, size := range []int{100, 20 * pageSize} {
		r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1 << 18, CacheSize: -1})
		check(t, r.Append(r.extend(size)))
		r.checkpoint(1, "state")
		r.mem.PowerCut()
		if _, _, err := Open(absentDevice{r.fs}, testID, r.opts); !errors.Is(err, syscall.EIO) || len(r.files(checkpointPrefix)) != 1 {
			t.Fatalf("opening gave %v, and left the checkpoints %q", err, r.files(checkpointPrefix))
		}
		r.crash(1, false)
	}
}

// No later segment shows that the log had left the old one, since nothing has been appended after the checkpoint.
func TestAnUnreadableEndHidesNothingAfterAnInstalledCheckpoint(t *testing.T) {
	for _, at := range []vsr.Op{36, 50} {
		options := Options{SegmentSize: 1 << 16, CacheSize: -1}
		peer, r := newRig(t, vfs.NewMem(1), 1, options), newRig(t, vfs.NewMem(1), 1, options)
		peer.add(50)
		peer.checkpoint(at, "theirs")
		r.add(36)
		check(t, r.SaveMeta(vsr.Meta{Whole: true})) // which seals the log at its head
		r.mem.LoseSector(r.files(segmentPrefix)[0], pageSize)
		_, _, err := sendCheckpoint(peer.Store, r.Store, 100)
		check(t, errors.Join(err, r.InstallCheckpoint()))
		r.want = peer.want
		r.crash(at, false)
	}
}
