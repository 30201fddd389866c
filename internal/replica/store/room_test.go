package store

import (
	"io"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func (r *rig) sizeOf(prefix string) (size int64) {
	for _, name := range r.files(prefix) {
		check(r.t, withSizedFile(r.fs, name, func(_ vfs.File, bytes int64) error { size += bytes; return nil }))
	}
	return size
}

func TestSparesMakeWayForEntriesThatAreFetched(t *testing.T) {
	r := memRig(t)
	r.add(100)
	r.checkpoint(100, "state")
	for _, name := range r.files(segmentPrefix)[10:19] {
		check(t, r.fs.Remove(name))
	}
	check(t, r.fs.SyncDir())
	r.crash(100, false)
	check(t, r.Trim(51))
	budget := r.sizeOf("") * 4 / 3
	check(t, r.MakeRoom(budget, 0))
	if spares := len(r.files(sparePrefix)); spares < 9 {
		t.Fatalf("there are %d spares", spares)
	}
	check(t, r.Fill(r.want[51:96]))
	if size := r.sizeOf(""); size > budget {
		t.Errorf("the folder takes %d bytes of %d", size, budget)
	}
}

// watchedFS calls before at each change of a file's name.
type watchedFS struct {
	vfs.FS
	before *func()
}

func (w watchedFS) Rename(from, to string) error {
	(*w.before)()
	return w.FS.Rename(from, to)
}

func TestATrimmedSegmentCountsUntilItHasGone(t *testing.T) {
	before := func() {}
	r := newRig(t, watchedFS{vfs.NewMem(1), &before}, 1, Options{SegmentSize: 1000, CacheSize: -1})
	r.add(50)
	r.checkpoint(50, "state")
	renames := 0
	before = func() {
		if renames++; r.Usage().Log != int64(len(r.files(segmentPrefix))*5*testFrame) {
			t.Errorf("%d segments count as %d bytes", len(r.files(segmentPrefix)), r.Usage().Log)
		}
	}
	if check(t, r.Trim(41)); renames != 8 {
		t.Errorf("%d segments became spares", renames)
	}
}

func TestDeadSegmentsGoWhenTheirRoomIsWanted(t *testing.T) {
	r := summarisedRig(t)
	for _, op := range []vsr.Op{5, 10, 15} {
		r.flip(op, 150)
	}
	r.crash(42, false)
	r.checkAll()
	used := r.Used()
	if check(t, r.MakeRoom(10*used, 0)); r.Used() != used {
		t.Errorf("with room to spare, %d bytes became %d", used, r.Used())
	}
	check(t, r.MakeRoom(used+used/8, 0))
	if check(t, r.Fill(r.want[1:16])); r.Used() != used {
		t.Errorf("the mended log takes %d bytes, and took %d", r.Used(), used)
	}
	r.crash(42, false)
	r.holds(1, 42)
}

// A replica that has no room stores no entry, so no later checkpoint comes to free the file.
func TestAThirdCheckpointFileGoesOnceItIsNoLongerAfforded(t *testing.T) {
	r := memRig(t)
	r.add(3)
	for op := vsr.Op(1); op <= 3; op++ {
		r.checkpoint(op, "state")
	}
	three := r.Usage().Checkpoints
	if check(t, r.MakeRoom(100*three, 0)); len(r.files("checkpoint")) != 3 {
		t.Fatalf("with room to spare there are the files %v", r.files("checkpoint"))
	}
	check(t, r.MakeRoom(2*three, 0))
	if files := r.files("checkpoint"); len(files) != 2 || len(r.files(checkpointPrefix)) != 2 || r.Usage().Checkpoints != three*2/3 {
		t.Errorf("there are the files %v, which count as %d bytes of the earlier %d", files, r.Usage().Checkpoints, three)
	}
}

type writerTo func(io.Writer) (int64, error)

func (w writerTo) WriteTo(out io.Writer) (int64, error) { return w(out) }

func TestMakingRoomSparesTheCheckpointThatIsBeingWritten(t *testing.T) {
	r := memRig(t)
	r.add(4)
	for op := vsr.Op(1); op <= 3; op++ {
		r.checkpoint(op, "state")
	}
	check(t, r.WriteCheckpoint(r.want[4].Header, writerTo(func(io.Writer) (int64, error) { return 0, r.MakeRoom(1, 0) })))
	if len(r.files(checkpointName(4))) != 1 {
		t.Errorf("there are the files %v", r.files("checkpoint"))
	}
}
