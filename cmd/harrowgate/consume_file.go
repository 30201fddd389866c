package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/stdio"
)

// An outputFile is standard output, when that is a regular file. It holds only whole records.
type outputFile struct {
	file  *os.File
	notes io.Writer
	alias string // a path that leads to the open file, whatever its name
	name  string // as it was at first; empty where the system does not tell
	// linked says that it had a name at first. One that had none may be a temporary file or a deleted one.
	linked bool
	end    atomic.Int64 // the least size that it has if nothing was cut off
	synced int64        // end, at the last sync
}

// asOutput returns the writer that records go to. If an earlier run was killed
// in the middle of a line of that file, it ends the line.
//
// It has the file appended to, however that was opened. A write at an offset would overwrite
// an earlier run's records, or hide a truncation by filling the gap with zeros.
func asOutput(out, notes io.Writer) (io.Writer, error) {
	file, ok := out.(*os.File)
	if !ok || stdio.FileType(out) != 0 {
		return out, nil
	}
	f := &outputFile{file: file, notes: notes}
	err := stdio.Control(file, func(fd int) error {
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err != nil {
			return err
		}
		f.alias = fmt.Sprint("/dev/fd/", fd)
		_, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags|unix.O_APPEND)
		return err
	})
	info, statErr := file.Stat()
	if err = errors.Join(err, statErr); err != nil {
		return nil, err
	}
	f.synced = info.Size()
	f.end.Store(f.synced)
	f.linked = isLinked(info)
	f.name, _ = os.Readlink(f.alias)
	// Other shares may have inherited the same open file, and with it the offset that tells where a write went.
	if own, err := os.OpenFile(f.alias, os.O_WRONLY|os.O_APPEND, 0); err == nil {
		f.file = own
	}
	if f.tellOfTornLine(f.synced) {
		_, err = f.appendWhole([]byte{'\n'})
	}
	return f, err
}

func isLinked(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 0 }

// tellOfTornLine reports whether an unfinished line ends at this offset. It reports false if the file may not be read.
func (f *outputFile) tellOfTornLine(offset int64) bool {
	again, err := os.Open(f.alias)
	if err != nil {
		return false
	}
	defer func() { _ = again.Close() }()
	var last [1]byte
	if _, err = again.ReadAt(last[:], offset-1); err != nil || last[0] == '\n' {
		return false
	}
	fmt.Fprintln(f.notes, "harrowgate: the output file ended in the middle of a line, so that line may be only part of a record; going on in a new line")
	return true
}

// Write repeats records that have landed behind the unfinished line of a share that was killed.
func (f *outputFile) Write(records []byte) (int, error) {
	for {
		n, err := f.appendWhole(records)
		if err != nil || n == 0 {
			return n, err
		}
		if end, err := f.file.Seek(0, io.SeekCurrent); err != nil || !f.tellOfTornLine(end-int64(n)) {
			return n, err
		}
	}
}

// appendWhole takes back a write that is cut short, as by a full disk, unless another program has written since.
func (f *outputFile) appendWhole(records []byte) (int, error) {
	n, failure := f.file.Write(records)
	if failure == nil || n == 0 {
		f.end.Add(int64(n))
		return n, failure
	}
	info, statErr := f.file.Stat()
	end, seekErr := f.file.Seek(0, io.SeekCurrent)
	if statErr != nil || seekErr != nil || info.Size() != end {
		return n, failure
	}
	_, seekErr = f.file.Seek(-int64(n), io.SeekCurrent)
	return 0, errors.Join(failure, seekErr, f.file.Truncate(end-int64(n)))
}

// secure makes what has been written durable, and fails if whoever reads the file may not find them.
// A file that is rotated is renamed first, and may then be compressed and deleted at any moment.
func (f *outputFile) secure() error {
	end := f.end.Load()
	if end == f.synced {
		return nil
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	var fate string
	name, _ := os.Readlink(f.alias)
	switch {
	case f.linked && !isLinked(info):
		fate = "deleted"
	case name != f.name:
		fate = "renamed"
	case info.Size() < end:
		fate = "cut short"
	default:
		f.synced = end
		return nil
	}
	return fmt.Errorf("the output file has been %s, so the position stays before the last records; run this again with a new file", fate)
}
