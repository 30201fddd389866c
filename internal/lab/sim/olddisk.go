package sim

import (
	"errors"
	"io"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/vfs"
)

// segments lists the log's files, oldest first.
func (m *machine) segments() []string {
	names, _ := m.fs.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "log-") })
}

// wipe leaves a stopped machine an empty disk, the folder that init made, or its own without the newest segment.
func (w *World) wipe(m *machine) {
	names := m.segments()
	switch choice := w.rand.IntN(4); {
	case choice == 0 && m.lineupNumber() == 0: // no later lineup's folders are formatted
		m.formatDisk()
	case choice == 1 && len(names) > 0:
		if err := errors.Join(m.fs.Remove(names[len(names)-1]), m.fs.SyncDir()); err != nil {
			w.failf("a segment cannot be removed: %v", err)
		}
		w.count("newest segment lost", 1)
	default:
		m.fs = vfs.NewMem(w.rand.Uint64())
	}
}

// rollBack gives a stopped machine an earlier copy of its disk.
func (w *World) rollBack(m *machine) {
	if len(m.copies) > 0 {
		m.fs = pick(w.rand, m.copies...).Clone(w.rand.Uint64())
	}
}

// copyBack is rollBack, or at times lays the copy's files over the newer ones.
func (w *World) copyBack(m *machine) {
	if len(m.copies) == 0 || w.chance(0.5) {
		w.rollBack(m)
		return
	}
	w.overlay(m, pick(w.rand, m.copies...).Clone(w.rand.Uint64()))
}

// overlay copies old files into a stopped machine's folder, without emptying it first.
func (w *World) overlay(m *machine, old *vfs.Mem) {
	m.fs.SetCapacity(roomyDisk)
	names, err := old.List()
	for _, name := range names {
		if failure := copyFile(m.fs, old, name); !vfs.IsUnreadable(failure) { // such a file is cut short, as by cp
			err = errors.Join(err, failure)
		}
	}
	if err := errors.Join(err, m.fs.SyncDir()); err != nil {
		w.failf("a copy cannot be put back: %v", err)
	}
	w.count("old files laid over newer ones", 1)
}

func copyFile(to, from vfs.FS, name string) error {
	source, err := from.Open(name, 0)
	if err != nil {
		return err
	}
	target, err := to.Open(name, vfs.Create)
	if err != nil {
		return err
	}
	size, sizeErr := source.Size()
	_, err = io.Copy(io.NewOffsetWriter(target, 0), io.NewSectionReader(source, 0, size))
	return errors.Join(sizeErr, err, target.Sync(), target.Close(), source.Close())
}
