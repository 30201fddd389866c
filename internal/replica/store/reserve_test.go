package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const testPieces, testPiece = 8, 1024

// greedyFS is a folder beside a program that takes every block as soon as it is free.
type greedyFS struct {
	*vfs.Mem
	greedy *bool
}

func (g greedyFS) grab() {
	if *g.greedy {
		g.LeaveFree(0)
	}
}

func (g greedyFS) Remove(name string) error {
	defer g.grab()
	return g.Mem.Remove(name)
}

func (g greedyFS) Rename(from, to string) error {
	defer g.grab()
	return g.Mem.Rename(from, to)
}

// appendUntilFull returns how many bytes of frames the log took.
func (r *rig) appendUntilFull() (bytes int64) {
	for {
		if err := r.Append(r.extend(101)); err != nil {
			if !vfs.IsNoSpace(err) {
				r.t.Fatal(err)
			}
			r.want = r.want[:r.top()]
			return bytes
		}
		bytes += testFrame
	}
}

func TestTheLogGoesOnInTheReserveThoughAnotherProgramTakesEveryFreedBlock(t *testing.T) {
	fs := greedyFS{vfs.NewMem(1), new(bool)}
	r := newRig(t, fs, 1, Options{SegmentSize: 1 << 16, CacheSize: -1})
	r.mem = fs.Mem
	check(t, r.HoldReserve(testPieces, testPiece))
	r.add(3)
	*fs.greedy = true
	fs.grab()
	if free := must(r.Free()); free < testPieces*testPiece {
		t.Fatalf("%d bytes are said to be free", free)
	}
	if took := r.appendUntilFull(); took < testPieces*testPiece || r.Reserve() != 0 {
		t.Fatalf("the log took %d bytes, and %d of the reserve are left", took, r.Reserve())
	}
	r.crash(r.top(), false)
	r.holds(1, r.top())
}

func TestACheckpointHasItsSpaceThoughAnotherProgramTakesEveryFreedBlock(t *testing.T) {
	state := strings.Repeat("x", 40*testPiece)
	for earlier := range 4 {
		fs := greedyFS{vfs.NewMem(1), new(bool)}
		r := newRig(t, fs, 1, Options{SegmentSize: 1000, CacheSize: -1})
		check(t, r.HoldReserve(testPieces, testPiece))
		r.add(10)
		for op := range earlier {
			r.checkpoint(vsr.Op(op+1), "small")
		}
		r.checkpoint(5, state)
		*fs.greedy = true
		fs.grab()
		check(t, r.MakeRoom(1<<30, 1<<20))
		r.checkpoint(10, state+state[:testPiece])
		if r.Reserve() != testPieces*testPiece {
			t.Fatalf("after %d checkpoints the next left %d bytes of the reserve", earlier+1, r.Reserve())
		}
	}
}

// copyingFS allocates nothing in advance, and needs free space to overwrite a file, as ZFS does.
type copyingFS struct{ *vfs.Mem }

type copyingFile struct {
	vfs.File
	fs *vfs.Mem
}

func (c copyingFS) Open(name string, mode vfs.Mode) (vfs.File, error) {
	f, err := c.Mem.Open(name, mode)
	return copyingFile{f, c.Mem}, err
}

func (copyingFile) Allocate(int64) error { return errors.ErrUnsupported }

func (f copyingFile) WriteAt(b []byte, offset int64) (int, error) {
	if must(f.fs.Free()) < int64(len(b)) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func TestTheReserveServesOnACopyOnWriteFileSystem(t *testing.T) {
	fs := copyingFS{vfs.NewMem(1)}
	r := newRig(t, fs, 1, Options{SegmentSize: 1 << 16, CacheSize: -1})
	check(t, r.HoldReserve(testPieces, testPiece))
	r.add(3)
	fs.LeaveFree(0)
	check(t, r.SaveMeta(vsr.Meta{View: 1}))
	r.add(3)
	r.checkpoint(6, "state")
	r.holds(1, 6)
}

func TestTheReserveIsFoundAgainAndFollowsWhatIsAsked(t *testing.T) {
	r := memRig(t)
	r.mem.LeaveFree(3*testPiece + 100)
	check(t, r.HoldReserve(testPieces, testPiece))
	expect := func(what string, pieces int, size int64) {
		t.Helper()
		if files := r.files(sparePrefix); len(files) != pieces || r.Reserve() != int64(pieces)*size {
			t.Fatalf("%s: the reserve is %d bytes in %v", what, r.Reserve(), files)
		}
	}
	expect("with too little space", 3, testPiece)

	r.mem.LeaveFree(0)
	r.mem.Kill()
	r.open()
	check(t, r.MakeRoom(1<<30, 1<<20))
	check(t, r.HoldReserve(testPieces, testPiece))
	expect("after a restart on a full file system", 3, testPiece)

	writeFile(t, r.fs, r.files(sparePrefix)[0], nil)
	r.mem.LeaveFree(0)
	r.mem.Kill()
	r.open()
	check(t, r.HoldReserve(testPieces, testPiece))
	expect("after a copy has emptied a piece", 2, testPiece)

	check(t, r.HoldReserve(1, testPiece))
	expect("when less is wanted", 1, testPiece)
	check(t, r.HoldReserve(4, testPiece/4))
	expect("under a smaller budget", 4, testPiece/4)
}

func TestTheReserveTakesSpaceOnTheRealFileSystem(t *testing.T) {
	const piece = 1 << 20
	r := newRig(t, vfs.OS(t.TempDir()), 1, Options{})
	defer func() { check(t, r.Close()) }()
	check(t, r.HoldReserve(2, piece))
	for _, name := range r.files(sparePrefix) {
		var s syscall.Stat_t
		check(t, syscall.Stat(r.fs.Path()+"/"+name, &s))
		if s.Blocks*512 < piece {
			t.Errorf("%s has %d blocks", name, s.Blocks)
		}
	}
	if r.Reserve() != 2*piece {
		t.Errorf("the reserve is %d bytes", r.Reserve())
	}
}

func TestTheReserveGivesWayToTheLogWithinTheBudget(t *testing.T) {
	const budget, space = 80 * testPiece, 1 << 20
	fs := vfs.NewMem(1)
	r := newRig(t, fs, 1, Options{SegmentSize: 4 * testPiece, CacheSize: -1})
	fs.LeaveFree(space)
	check(t, r.MakeRoom(budget, 0))
	check(t, r.HoldReserve(testPieces, testPiece))
	for round := 0; r.Used()+r.Usage().Spare < budget-4*testPiece; round++ {
		if r.add(1); round%40 == 0 { // the log grows faster than its disk is checked
			check(t, r.HoldReserve(testPieces, testPiece))
		}
		if taken := space - must(fs.Free()); taken > budget {
			t.Fatalf("with %d bytes of log and %d of reserve, the folder takes %d", r.Used(), r.Reserve(), taken)
		}
	}
	for r.Used() < 2*budget {
		r.add(1)
	}
	if check(t, r.HoldReserve(testPieces, testPiece)); r.Reserve() != 2*testPiece {
		t.Errorf("beyond the budget, remedies have a reserve of %d bytes", r.Reserve())
	}
}
