package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// trimmedRig has ops 42 to 200 in segments of 41 entries and three blocks, and checkpoints at ops 130 and 170.
func trimmedRig(t *testing.T) *rig {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 2 * pageSize, CacheSize: -1})
	r.add(200)
	r.checkpoint(130, "older")
	r.checkpoint(170, "newer")
	check(t, r.Trim(42))
	return r
}

// refuse gives read errors from an offset on, in the files whose names begin with any of some prefixes. It ends earlier ones.
func (r *rig) refuse(offset int64, prefixes ...string) {
	r.mem.RefuseReads(func(name string, _, until int64) bool {
		return until > offset && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
}

func (r *rig) contents() map[string][]byte {
	all := map[string][]byte{}
	for _, name := range r.files("") {
		all[name] = readFile(r.fs, name)
	}
	return all
}

// tryAll reads every entry, so that those which cannot be read become holes.
func (r *rig) tryAll() {
	for op := range r.top() {
		if _, err := r.Read(op+1, 1); !errors.Is(err, vsr.ErrMissing) {
			check(r.t, err)
		}
	}
}

func TestReadErrorsAtAStartChangeNoFile(t *testing.T) {
	for name, refuse := range map[string]func(*rig){
		"checkpoints":           func(r *rig) { r.refuse(0, checkpointPrefix) },
		"newer checkpoint":      func(r *rig) { r.refuse(0, checkpointName(170)) },
		"meta records":          func(r *rig) { r.refuse(0, metaNames[:]...) },
		"all but meta records":  func(r *rig) { r.refuse(0, checkpointPrefix, segmentPrefix) },
		"ends of segments":      func(r *rig) { r.refuse(pageSize, segmentPrefix) },
		"end of newest segment": func(r *rig) { r.refuse(pageSize, slices.Max(r.files(segmentPrefix))) },
	} {
		t.Run(name, func(t *testing.T) {
			r := trimmedRig(t)
			r.crash(200, false)
			before := r.contents()
			refuse(r)
			r.mem.PowerCut()
			if found := r.open(); !found.Damaged || found.Meta.Whole {
				t.Fatalf("opening found no damage: %+v", found)
			}
			must(r.MendMeta())
			check(t, errors.Join(r.MakeRoom(1, 0), r.Trim(100), r.Retry()))
			r.refuse(0)
			if err := r.Retry(); !errors.Is(err, vsr.ErrReopen) {
				t.Errorf("once the errors had passed, trying again gave %v", err)
			}
			check(t, r.Close())
			maps.DeleteFunc(before, func(name string, _ []byte) bool { return strings.HasPrefix(name, sparePrefix) })
			if !maps.EqualFunc(before, r.contents(), bytes.Equal) {
				t.Errorf("files were changed, and these are left: %q", r.files(""))
			}
			if found := r.crash(200, false); !found.Meta.Whole || found.Checkpoint.Op != 170 {
				t.Errorf("the next opening found %+v", found)
			}
			r.holds(42, 200)
		})
	}
}

func TestUnreadableEntriesDoNotReturnOnceTheLogHasGoneOnWithoutThem(t *testing.T) {
	r := trimmedRig(t)
	r.refuse(pageSize, slices.Max(r.files(segmentPrefix)))
	r.crash(184, true)
	r.add(1)
	r.refuse(0)
	check(t, r.Retry())
	if r.crash(185, false).Meta.Whole {
		t.Error("the damage was forgotten")
	}
}

func TestAnOldLogThatCanBeReadAgainReturns(t *testing.T) {
	for _, offset := range []int64{0, pageSize} {
		for _, restarts := range []bool{false, true} {
			r := trimmedRig(t)
			names := r.files(segmentPrefix)
			r.refuse(offset, names[:len(names)-1]...)
			if restarts {
				r.crash(200, false)
			}
			r.tryAll()
			r.add(1)
			r.checkpoint(201, "state")
			check(t, errors.Join(r.Trim(80), r.MakeRoom(1, 0), r.Retry()))
			if !r.Unreadable() {
				t.Error("the errors hid nothing")
			}
			r.refuse(0)
			check(t, r.Retry())
			r.holds(80, 201)
			r.crash(201, false)
			r.holds(80, 201)
		}
	}
}

func TestASummarisedLogThatCanBeReadAgainReturns(t *testing.T) {
	r := summarisedRig(t)
	r.crash(42, false)
	r.refuse(0, segmentPrefix)
	r.lacks(1, 42)
	r.refuse(0)
	check(t, r.Retry())
	r.holds(1, 42)
}

func TestAnUnreadableSegmentGoesOnceItHasBeenReplaced(t *testing.T) {
	r := trimmedRig(t)
	name := r.files(segmentPrefix)[1]
	r.refuse(0, name)
	r.crash(200, false)
	check(t, r.Trim(42))
	for _, through := range []int{122, 123} {
		check(t, errors.Join(r.Fill(r.want[83:through+1]), r.MakeRoom(1, 0)))
		if kept := len(r.files(name)) > 0; kept != (through < 123) {
			t.Errorf("with its entries replaced through op %d, the segment is kept: %v", through, kept)
		}
	}
	r.holds(42, 200)
}

func TestATruncationCutsNoEntryThatIsOnlyUnreadable(t *testing.T) {
	r := trimmedRig(t)
	r.refuse(pageSize, segmentPrefix)
	if err := r.Truncate(r.want[195].Header); !errors.Is(err, vsr.ErrReopen) {
		t.Errorf("truncating among unreadable entries gave %v", err)
	}
	r.refuse(0)
	r.crash(200, false)

	r.mem.RefuseReads(func(name string, from, _ int64) bool {
		return from < pageSize && strings.HasPrefix(name, segmentPrefix)
	})
	check(t, r.Truncate(r.want[185].Header)) // the next entry can be read
	r.refuse(0)
	r.crash(185, false)
	r.holds(42, 185)
}

func TestATruncationFindsItsPlaceOnceReadErrorsHavePassed(t *testing.T) {
	for _, head := range []vsr.Op{195, 205, 206} { // op 205 ends a segment
		r := trimmedRig(t)
		r.add(60)
		r.refuse(0, segmentPrefix)
		r.tryAll()
		r.refuse(0)
		check(t, errors.Join(r.Truncate(r.want[head].Header), r.Retry()))
		r.holds(42, head)
		r.crash(head, false)
		r.holds(42, head)
	}
}

func TestADiskWithoutRoomReplacesUnreadableSegmentsOneByOne(t *testing.T) {
	for _, offset := range []int64{0, pageSize} {
		for _, restarts := range []bool{false, true} {
			r := trimmedRig(t)
			old := r.files(segmentPrefix)[:3]
			r.refuse(offset, old...)
			if restarts {
				r.crash(200, false)
			}
			r.tryAll()
			check(t, r.Trim(42))
			for op, _, lacking := r.Hole(42, 200); lacking; op, _, lacking = r.Hole(42, 200) {
				if len(r.files(old[(op-42)/41])) == 0 {
					t.Fatalf("unreadable from %d, restarted %v: op %d was deleted before it had been replaced", offset, restarts, op)
				}
				if op == 164 && len(r.files(old[0])) > 0 {
					t.Errorf("unreadable from %d, restarted %v: the first segment waits for the last", offset, restarts)
				}
				check(t, errors.Join(r.Fill(r.want[op:op+1]), r.PresumeReplaced(1, 0), r.MakeRoom(1, 0)))
			}
			r.crash(200, false)
			r.holds(42, 200)
		}
	}
}

func TestReadErrorsThatBeginDuringAStartAskForAnother(t *testing.T) {
	r, asked := trimmedRig(t), false
	for sound := range 15 {
		r.mem.RefuseReads(func(name string, _, _ int64) bool {
			sound--
			return sound < 0 && strings.HasPrefix(name, segmentPrefix)
		})
		r.mem.PowerCut()
		if _, _, err := Open(r.fs, testID, r.opts); errors.Is(err, vsr.ErrReopen) {
			asked = true
		} else {
			check(t, err)
		}
		r.refuse(0)
		r.crash(200, false)
	}
	if !asked {
		t.Error("no error came between two reads of an entry")
	}
}

// leftRig has ops 1 to 13 in a segment that gave read errors, and that the log has therefore left.
func leftRig(t *testing.T, checkpoint vsr.Op) *rig {
	r := newRig(t, vfs.NewMem(1), 1, Options{SegmentSize: 1 << 16, CacheSize: -1})
	r.add(13)
	r.checkpoint(checkpoint, "state")
	r.refuse(0, r.files(segmentPrefix)...)
	r.tryAll()
	check(t, r.SaveMeta(vsr.Meta{Whole: true}))
	return r
}

// expectEndReplaced restarts, appends another entry after the head, ends the read errors, and requires that no old one returns.
func (r *rig) expectEndReplaced(head vsr.Op) {
	r.t.Helper()
	r.mem.PowerCut()
	r.open()
	r.want, r.view = r.want[:head+1], r.view+1
	r.add(1)
	r.refuse(0)
	r.crash(head+1, false)
}

func TestAnUnreadableEntryDoesNotReturnAfterATruncationThatFailed(t *testing.T) {
	r := leftRig(t, 12)
	if err := r.Truncate(r.want[12].Header); !errors.Is(err, vsr.ErrReopen) {
		t.Fatalf("truncating among unreadable entries gave %v", err)
	}
	r.expectEndReplaced(12)
}

func TestAnUnreadableEntryDoesNotReturnAfterACrashBeforeItsCut(t *testing.T) {
	r := leftRig(t, 10)
	r.crash(10, true)
	check(t, r.SaveMeta(vsr.Meta{}))
	r.expectEndReplaced(10)
}

func TestDamageAtTheEndOfTheLogCostsNoOldSegmentThatIsOnlyUnreadable(t *testing.T) {
	r := trimmedRig(t)
	r.flip(190, 150)
	r.refuse(0, r.files(segmentPrefix)[1])
	r.crash(189, true)
	r.add(1)
	check(t, errors.Join(r.Trim(42), r.MakeRoom(1, 0)))
	r.refuse(0)
	check(t, r.Retry())
	r.holds(42, 190)
	r.crash(190, false)
}

// A rebuilt disk has its newer entries in its older segments, so the bytes that repair has fetched stand for the wrong ones.
func TestARebuiltDiskWithoutRoomKeepsUnreadableEntriesUnlessPeersHoldThem(t *testing.T) {
	for _, peersHoldThem := range []bool{false, true} {
		r := trimmedRig(t)
		check(t, errors.Join(r.fs.Remove(r.files(segmentPrefix)[0]), r.fs.SyncDir()))
		r.crash(200, false)
		check(t, r.Fill(r.want[42:83]))
		names := r.files(segmentPrefix)
		r.add(1)
		r.refuse(0, names[0], names[len(names)-1]) // ops 83 to 123, and 42 to 82
		r.crash(201, false)
		check(t, r.Fill(r.want[1:83]))
		if peersHoldThem {
			check(t, r.PresumeReplaced(1, 0))
		}
		check(t, r.MakeRoom(1, 0))
		if kept := len(r.files(names[0])) > 0; kept == peersHoldThem {
			t.Fatalf("peers hold the log: %v, and the segment is kept: %v", peersHoldThem, kept)
		}
		if peersHoldThem {
			check(t, r.Fill(r.want[83:124]))
		}
		r.refuse(0)
		check(t, r.Retry())
		r.holds(1, 201)
		r.crash(201, false)
		r.holds(1, 201)
	}
}
