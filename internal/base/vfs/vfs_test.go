package vfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contents(d FS, name string) string {
	f := must(d.Open(name, 0))
	b := make([]byte, must(f.Size()))
	must(f.ReadAt(b, 0))
	return string(b)
}

func writeSynced(t *testing.T, d FS, name, data string) File {
	t.Helper()
	f := must(d.Open(name, Create))
	must(f.WriteAt([]byte(data), 0))
	check(t, errors.Join(f.Sync(), d.SyncDir()))
	return f
}

func TestMemBehavesLikeOS(t *testing.T) {
	for name, d := range map[string]FS{"os": OS(filepath.Join(t.TempDir(), "a", "b")), "mem": NewMem(1)} {
		t.Run(name, func(t *testing.T) {
			lock := must(d.Lock())
			if _, err := d.Lock(); !errors.Is(err, ErrLocked) {
				t.Fatalf("second lock: %v", err)
			}
			check(t, lock.Close())
			check(t, must(d.Lock()).Close())

			if _, err := d.Open("x", 0); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("open a missing file: %v", err)
			}
			old := writeSynced(t, d, "x", "old")
			f := writeSynced(t, d, "y", "newer")
			check(t, errors.Join(f.Truncate(3), f.Truncate(4), d.Rename("y", "x")))
			if got := contents(d, "x"); got != "new\x00" {
				t.Fatalf("x holds %q", got)
			}
			b := make([]byte, 8)
			if n, err := old.ReadAt(b, 0); string(b[:n]) != "old" || !errors.Is(err, io.EOF) {
				t.Fatalf("the replaced file reads %q, %v", b[:n], err)
			}

			block := d.BlockSize()
			direct := must(d.Open("x", Direct))
			b = Aligned(2*block, block)
			if n, err := direct.ReadAt(b, 0); n != 4 || !errors.Is(err, io.EOF) {
				t.Fatalf("direct read past the end: %d, %v", n, err)
			}
			must(direct.WriteAt(b, int64(block)))
			if got := must(f.Size()); got != 3*int64(block) {
				t.Fatalf("size %d", got)
			}
			check(t, d.Remove("x"))
			if names := must(d.List()); len(names) != 0 || must(d.Free()) <= 0 {
				t.Fatalf("left %q with %d bytes free", names, must(d.Free()))
			}
		})
	}
}

func TestMemRefusesUnalignedDirectIO(t *testing.T) {
	f := must(NewMem(1).Open("x", Create|Direct))
	b := Aligned(2*memBlockSize, memBlockSize)
	for _, bad := range [][]byte{b[:10], b[1 : 1+memBlockSize]} {
		if _, err := f.WriteAt(bad, 0); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("got %v", err)
		}
	}
}

func TestPowerCutDropsTearsAndReordersOnlyUnsyncedWrites(t *testing.T) {
	const sector = memSectorSize
	outcome := func(seed uint64) string {
		m := NewMem(seed)
		f := writeSynced(t, m, "x", strings.Repeat("s", 4*sector))
		must(f.WriteAt(bytes.Repeat([]byte("a"), 2*sector), sector))
		must(f.WriteAt(bytes.Repeat([]byte("b"), sector), 3*sector))
		m.PowerCut()
		if err := f.Sync(); !errors.Is(err, fs.ErrClosed) {
			t.Fatalf("a file outlived the power cut: %v", err)
		}
		s := contents(m, "x")
		return string([]byte{s[0], s[sector], s[2*sector], s[3*sector]})
	}
	var seen []string
	for seed := range uint64(1000) {
		got := outcome(seed)
		if got != outcome(seed) {
			t.Fatalf("seed %d has two outcomes", seed)
		}
		seen = append(seen, got)
	}
	slices.Sort(seen)
	if got, want := strings.Join(slices.Compact(seen), " "), "saab saas sasb sass ssab ssas sssb ssss"; got != want {
		t.Fatalf("outcomes %s, want %s", got, want)
	}
}

func TestPowerCutReordersFolderChanges(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		m := NewMem(seed)
		writeSynced(t, m, "a", "1")
		writeSynced(t, m, "b", "2")
		check(t, errors.Join(m.Rename("a", "c"), m.Remove("b")))
		m.Kill() // makes nothing durable
		m.PowerCut()
		seen[strings.Join(must(m.List()), "")] = true
	}
	if len(seen) != 4 || !seen["ab"] || !seen["a"] || !seen["bc"] || !seen["c"] {
		t.Fatalf("outcomes %v", seen)
	}
}

func TestFailedSyncLeavesUnwrittenDataInTheCache(t *testing.T) {
	lost := 0
	for seed := range uint64(20) {
		m := NewMem(seed)
		f := writeSynced(t, m, "x", "old")
		must(f.WriteAt([]byte("new"), 0))
		m.FailNextSync()
		if f.Sync() == nil || f.Sync() != nil || contents(m, "x") != "new" {
			t.Fatal("want one failure, then success, and the write still cached")
		}
		onDisk := contents(m.Clone(0), "x")
		must(m.Open("x", Direct))
		if got := contents(m, "x"); got != onDisk {
			t.Fatalf("direct I/O shows %q, the disk holds %q", got, onDisk)
		}
		if onDisk == "old" {
			lost++
		}
	}
	if lost == 0 {
		t.Fatal("no write was ever lost")
	}
}

func TestCloneFlipFillAndHalt(t *testing.T) {
	m := NewMem(1)
	f := writeSynced(t, m, "x", "abc")
	old := m.Clone(2)
	if !m.FlipBit("x", 9) || contents(m, "x") != "a`c" || contents(old, "x") != "abc" {
		t.Fatalf("flipped %q, clone %q", contents(m, "x"), contents(old, "x"))
	}
	if old.FlipRandomBit() != "x" || contents(old, "x") == "abc" {
		t.Fatal("no bit flipped")
	}
	m.SetCapacity(5)
	if n, err := f.WriteAt([]byte("defg"), 3); n != 2 || !errors.Is(err, syscall.ENOSPC) || must(m.Free()) != 0 {
		t.Fatalf("overfull write: %d, %v", n, err)
	}
	m.HaltAfter(1)
	check(t, f.Sync())
	if !errors.Is(m.Remove("x"), ErrHalted) || !errors.Is(f.Sync(), ErrHalted) {
		t.Fatal("did not halt")
	}
	m.Kill()
	check(t, m.Remove("x"))
}
