package store

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/lab/knownbug"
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
	r.mem.PowerCut()
	_, _, err := Open(r.fs, testID, r.opts)
	if !errors.Is(err, syscall.EIO) {
		check(t, err)
	}
	knownbug.Expect(t, err)
}

func TestADeviceThatReadsNothingKeepsItsFiles(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1 << 18, CacheSize: -1})
	check(t, r.Append(r.extend(20*pageSize)))
	r.checkpoint(1, "state")
	r.mem.LoseSector(checkpointName(1), 0)
	for page := range r.sizeOf(segmentPrefix)/pageSize + 1 {
		r.mem.LoseSector(r.files(segmentPrefix)[0], page*pageSize)
	}
	r.mem.PowerCut()
	if _, _, err := Open(r.fs, testID, r.opts); !errors.Is(err, syscall.EIO) || len(r.files(checkpointPrefix)) != 1 {
		t.Fatalf("opening gave %v, and left the checkpoints %q", err, r.files(checkpointPrefix))
	}
}

func TestACheckpointThatIsOnlyUnreadableIsKept(t *testing.T) {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1 << 18, CacheSize: -1})
	r.add(1)
	r.checkpoint(1, "state")
	r.mem.LoseSector(checkpointName(1), 0)
	r.mem.PowerCut()
	_, _, err := Open(r.fs, testID, r.opts)
	if !errors.Is(err, syscall.EIO) {
		check(t, err)
	}
	var shown error
	if len(r.files(checkpointPrefix)) == 0 {
		shown = fmt.Errorf("opening deleted %s, which nothing has replaced", checkpointName(1))
	}
	knownbug.Expect(t, shown)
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
