package store

import (
	"bytes"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

func TestOnlyFormatMakesAWholeFolder(t *testing.T) {
	fsys := vfs.OS(filepath.Join(t.TempDir(), "missing"))
	for range 2 {
		s, found, err := Open(fsys, testID, Options{})
		check(t, err)
		if found != (vsr.Recovered{}) {
			t.Fatalf("recovered %+v", found)
		}
		check(t, s.Close())
	}
	wantError(t, Format(fsys, testID), "not empty")
	if found := memRig(t).crash(0, false); !found.Meta.Whole {
		t.Fatal("a formatted folder is not whole")
	}
}

func TestOpenRefusesAFolderThatIsNotItsOwn(t *testing.T) {
	r := newRig(t, vfs.OS(t.TempDir()), 1, Options{})
	r.add(1)
	r.checkpoint(1, "state")
	refused := func(id Identity, text string) {
		t.Helper()
		before := snapshot(r.fs)
		_, _, err := Open(r.fs, id, Options{})
		wantError(t, err, text)
		wantError(t, err, r.fs.Path())
		if !maps.EqualFunc(before, snapshot(r.fs), bytes.Equal) {
			t.Fatal("the refused folder changed")
		}
	}
	refused(testID, "in use by another process")
	check(t, r.Close())
	refused(Identity{Replica: testID.Replica}, "another cluster, 01020300")
	refused(Identity{Cluster: testID.Cluster, Replica: 4}, "belongs to replica 2, and this is replica 4")
	check(t, errors.Join(r.fs.Remove(metaNames[0]), r.fs.Remove(metaNames[1])))
	refused(Identity{Replica: testID.Replica}, "another cluster")
}

func snapshot(fsys vfs.FS) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range must(fsys.List()) {
		files[name] = readFile(fsys, name)
	}
	return files
}

// Corruption must not be mistaken for a torn tail, whichever byte it hits.
func TestDamageToASyncedEntryIsReported(t *testing.T) {
	for _, op := range []vsr.Op{1, 5, 6, 11} {
		for at := range testFrame {
			r := memRig(t)
			r.add(12)
			r.flip(op, at)
			r.crash(op-1, true)
			r.lacks(op, 12)
		}
	}
}

func TestDamageIsRememberedAfterItsEvidenceIsGone(t *testing.T) {
	r := memRig(t)
	r.add(12)
	r.flip(3, 150)
	before := snapshot(r.fs)
	r.crash(2, true)
	for _, name := range r.files(segmentPrefix) {
		if !bytes.Equal(before[name], readFile(r.fs, name)) {
			t.Fatalf("opening alone changed %s", name)
		}
	}
	r.view++
	r.add(1)
	if r.crash(3, false).Meta.Whole {
		t.Fatal("whole again without rejoining")
	}
}

func TestTornAppendIsNotDamage(t *testing.T) {
	r := memRig(t)
	r.add(2)
	check(t, r.Append(r.extend(101, 101, 101)))
	r.flip(4, 150) // op 5 reached the disk, and part of op 4 did not
	if !r.crash(3, false).Meta.Whole {
		t.Fatal("not whole")
	}
	r.lacks(4, 5)
}

func TestLastAppendIsVouchedForAfterCloseOrOpen(t *testing.T) {
	for _, vouch := range []func(*rig){
		func(r *rig) { check(t, r.Close()) },
		func(r *rig) { r.crash(3, false) },
	} {
		r := memRig(t)
		r.add(3)
		vouch(r)
		r.flip(3, 150)
		r.crash(2, true)
	}
}

func TestDeletedFilesAreDamage(t *testing.T) {
	for i, head := range []vsr.Op{0, 5, 10} {
		r := memRig(t)
		r.add(12)
		check(t, errors.Join(r.Close(), r.fs.Remove(r.files(segmentPrefix)[i]), r.fs.SyncDir()))
		r.crash(head, true)
	}
}

func TestEntriesFromAnotherHistoryDoNotJoinTheChain(t *testing.T) {
	r := memRig(t)
	r.add(10)
	stale := r.files(segmentPrefix)[1]
	contents := readFile(r.fs, stale)
	check(t, r.Truncate(r.want[4].Header))
	r.want, r.view = r.want[:5], 1
	r.add(1)
	writeFile(t, r.fs, stale, contents) // ops 6 to 10 of view 0
	r.crash(5, true)
}

func TestFailedSyncStopsTheStoreAndRecoveryIgnoresTheCache(t *testing.T) {
	lost := 0
	for seed := range uint64(20) {
		r := newRig(t, vfs.NewMem(seed), seed, Options{SegmentSize: 1000})
		r.add(2)
		r.mem.FailNextSync()
		entries := r.extend(101)
		for _, err := range []error{r.Append(entries), r.Append(entries), r.SaveMeta(vsr.Meta{}), r.Trim(1)} {
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("after a failed sync: %v", err)
			}
		}
		r.mem.Kill()
		head := r.open().Head.Op
		r.crash(head, false)
		lost += int(3 - head)
	}
	if lost == 0 {
		t.Fatal("the write was never lost")
	}
}

// Whatever a restarted process finds, it may then acknowledge.
func TestWhatOpenReportsSurvivesAPowerCut(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(t, vfs.NewMem(seed), seed, Options{SegmentSize: 1000})
		r.add(5)
		r.mem.HaltAfter(int(seed % 20))
		err := errors.Join(r.SaveMeta(vsr.Meta{View: 7}), r.Append(r.extend(101)),
			r.WriteCheckpoint(r.want[5].Header, strings.NewReader("state")))
		if err != nil && !errors.Is(err, vfs.ErrHalted) {
			t.Fatal(err)
		}
		r.mem.Kill()
		found := r.open()
		if again := r.crash(found.Head.Op, false); again != found {
			t.Fatalf("recovered %+v, then %+v", found, again)
		}
	}
}

func TestPayloadCannotForgeAFrame(t *testing.T) {
	r := memRig(t)
	r.add(1)
	// The payload's author even knows the segment's secret, but not the offset.
	evil := child(r.want[1].Header, 9, []byte("forged"))
	header := r.log.seg.key.header(testFrame, 1, evil.Sum)
	r.want = append(r.want, child(r.want[1].Header, 0, slices.Concat(header[:], evil.Bytes)))
	check(t, r.Append(r.want[2:]))
	r.add(1)
	r.checkpoint(3, "state")
	r.flip(2, 0)
	r.crash(3, false)
	r.lacks(2, 2)
	r.holds(3, 3)
}

func TestRecycledSegmentsForgetTheirContents(t *testing.T) {
	r := memRig(t)
	r.add(20)
	r.checkpoint(20, "state")
	check(t, r.Trim(16))
	if u := r.Usage(); u.Log != 5*testFrame || u.Spare < 15*testFrame || u.Used() != u.Log+u.Checkpoints || u.Checkpoints == 0 {
		t.Fatalf("usage %+v", u)
	}
	r.add(1)
	if !bytes.Contains(readFile(r.fs, r.log.seg.name), r.want[4].Bytes) {
		t.Fatal("the first segment was not used again")
	}
	r.crash(21, false)
	r.lacks(1, 15)
}

func TestSparesAreBounded(t *testing.T) {
	for capacity, want := range map[int64]int{1 << 30: maxSpares, 0: 0} {
		r := memRig(t)
		r.add(200)
		r.checkpoint(200, "state")
		r.mem.SetCapacity(capacity)
		check(t, errors.Join(r.Trim(200), r.SaveMeta(vsr.Meta{Keep: 200})))
		if got := len(r.files(sparePrefix)); got != want || len(r.files(segmentPrefix)) != 1 {
			t.Fatalf("%d spares on a disk of %d bytes, want %d", got, capacity, want)
		}
	}
}

func TestTruncatedEntriesStayGone(t *testing.T) {
	r := memRig(t)
	r.add(12)
	old := slices.Clone(r.want)
	check(t, r.Truncate(r.want[2].Header))
	r.crash(2, false)
	// The same op 3 again must not bring back those that once followed it.
	r.want = old[:4]
	check(t, r.Append(r.want[3:]))
	r.crash(3, false)
	r.lacks(4, 12)
}

func TestDamageBecomesAHoleOfOneEntryThatFillMends(t *testing.T) {
	for _, restart := range []bool{false, true} {
		r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 4000, CacheSize: -1})
		r.add(12)
		r.checkpoint(10, "state")
		r.flip(7, 30)
		if restart {
			r.crash(12, false)
		}
		r.holds(1, 6)
		r.lacks(7, 7)
		r.holds(8, 12)
		check(t, r.Fill(r.want[6:9]))
		r.crash(12, false)
		r.holds(1, 12)
	}
}

func TestOriginalMayReadWellAgainAfterFill(t *testing.T) {
	r := memRig(t)
	r.add(12)
	before := snapshot(r.fs)
	for op := vsr.Op(5); op <= 7; op++ {
		r.flip(op, 150)
	}
	r.lacks(5, 7)
	check(t, r.Fill(r.want[5:8]))
	for name, b := range before {
		writeFile(t, r.fs, name, b)
	}
	r.crash(12, false)
	r.add(1)
	r.crash(13, false)
	r.holds(1, 13)
}

func TestMetaSurvivesDamageToEitherCopy(t *testing.T) {
	want := vsr.Meta{View: 9, Keep: 3, Whole: true}
	r := memRig(t)
	check(t, r.SaveMeta(want))
	for bit := range int64(2 * 8 * metaSize) {
		r.mem.FlipBit(metaNames[bit%2], bit/2)
		if got := r.crash(0, false).Meta; got != want {
			t.Fatalf("bit %d: %+v", bit, got)
		}
	}
	r.mem.FlipBit(metaNames[0], 1)
	r.mem.FlipBit(metaNames[1], 1)
	if got := r.crash(0, true).Meta; got != (vsr.Meta{}) {
		t.Fatalf("with both copies damaged: %+v", got)
	}
}

func TestMisuseIsFatal(t *testing.T) {
	for text, misuse := range map[string]func(*rig) error{
		"does not follow op 3": func(r *rig) error { return r.Append(r.extend(1, 1)[1:]) },
		"is after the head":    func(r *rig) error { return r.Fill(r.extend(1)) },
		"is not between":       func(r *rig) error { return r.Truncate(r.want[1].Header) },
		"is not in the log":    func(r *rig) error { return r.WriteCheckpoint(r.extend(1)[0].Header, nil) },
		"none has been":        func(r *rig) error { return r.InstallCheckpoint() },
	} {
		r := memRig(t)
		r.add(3)
		r.checkpoint(2, "state")
		wantError(t, misuse(r), text)
		wantError(t, r.SaveMeta(vsr.Meta{}), text)
		r.crash(3, false)
	}
}

func TestOpenMendsTheBadMetaCopyBeforeItTouchesTheGoodOne(t *testing.T) {
	for seed := range uint64(400) {
		r := newRig(t, vfs.NewMem(seed), seed, Options{})
		r.mem.Kill()
		r.mem.FlipBit(metaNames[seed%2], 400)
		r.mem.HaltAfter(int(seed / 2 % 7))
		if _, _, err := Open(r.fs, testID, r.opts); !errors.Is(err, vfs.ErrHalted) {
			t.Fatalf("opening did not halt: %v", err)
		}
		r.crash(0, false)
	}
}

func TestCrashRightAfterRecyclingRevivesNothing(t *testing.T) {
	r := memRig(t)
	r.add(10)
	r.checkpoint(10, "state")
	check(t, errors.Join(r.Trim(6), r.startSegment(&r.log, spare{})))
	r.crash(10, false)
	r.lacks(1, 5)
}

// A device may return bad bytes once and good ones the next time.
func TestHiddenEntriesStayHiddenWhenTheyReadWellAgain(t *testing.T) {
	for op, damaged := range map[vsr.Op]bool{3: true, 7: false} {
		r := memRig(t)
		r.add(7)
		name := r.files(segmentPrefix)[op/6]
		good := readFile(r.fs, name)
		r.flip(op, 150)
		r.crash(op-1, damaged)
		writeFile(t, r.fs, name, good)
		r.crash(op-1, damaged)
		r.view++
		r.add(2)
		r.crash(op+1, false)
	}
}

func TestHiddenEntriesStayHiddenWhenTheLastGoodOneIsBeforeTheCheckpoint(t *testing.T) {
	for name, prepare := range map[string]func(r *rig) (bad []vsr.Op){
		"a long fault": func(r *rig) []vsr.Op {
			r.add(2)
			r.checkpoint(3, "state")
			return []vsr.Op{3, 4}
		},
		"a jump in the log": func(r *rig) []vsr.Op {
			peer := memRig(t)
			peer.add(3)
			peer.checkpoint(3, "state")
			_, _, err := sendCheckpoint(peer.Store, r.Store, 100)
			r.want = peer.want
			check(t, errors.Join(err, r.InstallCheckpoint()))
			r.add(1)
			return []vsr.Op{4}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := memRig(t)
			r.add(2)
			bad, file := prepare(r), r.log.seg.name
			good := readFile(r.fs, file)
			for _, op := range bad {
				r.flip(op, 0)
			}
			r.crash(3, bad[0] == 4) // the first append to a segment is known to have been synced
			writeFile(t, r.fs, file, good)
			r.crash(3, false)
		})
	}
}
