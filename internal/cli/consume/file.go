package consume

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/stdio"
)

// An outputFile is standard output, when that is a regular file. It holds only whole records.
type outputFile struct {
	file  *os.File
	again *os.File // the same, for reading; nil if it may not be read
	notes io.Writer
	alias string // a path that leads to the open file, whatever its name
	name  string // as it was at first; empty where the system does not tell
	// linked says that it had a name at first. One that had none may be a temporary file or a deleted one.
	linked bool
	synced int // writes, at the last sync

	mu     sync.Mutex
	writes int
	end    int64  // the offset after the last write
	tail   []byte // the last bytes of that write
	cut    bool   // a write has been seen to be gone
}

// tailBytes is how much of its last write an outputFile looks for again.
const tailBytes = 4 << 10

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
	f.end, f.linked = info.Size(), isLinked(info)
	f.name, _ = os.Readlink(f.alias)
	f.again, _ = os.Open(f.alias)
	// Other shares may have inherited the same open file, and with it the offset that tells where a write went.
	if own, err := os.OpenFile(f.alias, os.O_WRONLY|os.O_APPEND, 0); err == nil {
		f.file = own
	}
	if f.tellOfTornLine(f.end) {
		_, err = f.appendWhole([]byte{'\n'})
	}
	return f, err
}

func isLinked(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 0 }

// readBefore returns the bytes that end at an offset.
func (f *outputFile) readBefore(offset int64, size int) ([]byte, error) {
	found := make([]byte, size)
	_, err := f.again.ReadAt(found, offset-int64(size))
	return found, err
}

// tellOfTornLine reports whether an unfinished line ends at this offset. It reports false if the file may not be read.
func (f *outputFile) tellOfTornLine(offset int64) bool {
	if last, err := f.readBefore(offset, 1); err != nil || last[0] == '\n' {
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
		if !f.tellOfTornLine(f.end - int64(n)) {
			return n, nil
		}
	}
}

// appendWhole takes back a write that is cut short, as by a full disk, unless another program has written since.
func (f *outputFile) appendWhole(records []byte) (int, error) {
	n, failure := f.file.Write(records)
	if n == 0 {
		return 0, failure
	} else if failure == nil {
		return n, f.noteWrite(records)
	}
	info, statErr := f.file.Stat()
	end, seekErr := f.file.Seek(0, io.SeekCurrent)
	if statErr != nil || seekErr != nil || info.Size() != end {
		return n, failure
	}
	_, seekErr = f.file.Seek(-int64(n), io.SeekCurrent)
	return 0, errors.Join(failure, seekErr, f.file.Truncate(end-int64(n)))
}

// noteWrite follows a write that has succeeded. A cut that takes any earlier record takes the end of the
// write before it, so it is enough to look for each write once the next is made.
func (f *outputFile) noteWrite(records []byte) error {
	end, err := f.file.Seek(0, io.SeekCurrent)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cut = f.cut || end-int64(len(records)) < f.end || f.lacksLastWrite()
	f.writes, f.end, f.tail = f.writes+1, end, append(f.tail[:0], records[max(0, len(records)-tailBytes):]...)
	return err
}

// lacksLastWrite compares the bytes if the file may be read, since other shares can have filled it again. The caller holds f.mu.
func (f *outputFile) lacksLastWrite() bool {
	if info, err := f.file.Stat(); err == nil && info.Size() < f.end {
		return true
	}
	found, err := f.readBefore(f.end, len(f.tail))
	return errors.Is(err, io.EOF) || err == nil && !bytes.Equal(found, f.tail)
}

// progress returns the number of writes so far, and whether any of them is gone.
func (f *outputFile) progress() (writes int, cut bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.writes, f.cut || f.lacksLastWrite()
}

// secure makes what has been written durable, and fails if whoever reads the file may not find them.
// A file that is rotated is renamed first, and may then be compressed and deleted at any moment.
func (f *outputFile) secure() error {
	writes, _ := f.progress()
	if writes == f.synced {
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
	switch _, cut := f.progress(); {
	case f.linked && !isLinked(info):
		fate = "deleted"
	case name != f.name:
		fate = "renamed"
	case cut:
		fate = "cut short"
	default:
		f.synced = writes
		return nil
	}
	return fmt.Errorf("the output file has been %s, so the position stays before the last records; run this again with a new file", fate)
}
