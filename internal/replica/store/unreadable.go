package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/base/vfs"
)

// ErrDeviceFailed follows a read error that the store cannot work around.
var ErrDeviceFailed = errors.New("no other file of the folder can be read")

// probeEvery is after how many unreadable blocks a read looks whether any part of the file can be read.
const probeEvery = 16

// readAt fills buf from off, at most piece bytes at a time, and returns the part of it that the file covers.
// A block that the device cannot read is given as zeros, so that checksums find it like any other damage.
//
// But if nothing can be read of the whole folder, the device has failed. The read then fails, and so stops the replica.
func readAt(folder vfs.FS, f vfs.File, buf []byte, off int64, piece int) ([]byte, error) {
	data, _, err := readAround(folder, f, buf, off, piece)
	return data, err
}

// readAround is readAt, and also returns the offset after the last unreadable block, or 0.
func readAround(folder vfs.FS, f vfs.File, buf []byte, off int64, piece int) (_ []byte, unreadableEnd int64, _ error) {
	size, err := f.Size()
	if err != nil {
		return nil, 0, err
	}
	want, n := int(min(max(size-off, 0), int64(len(buf)))), 0
	var refusal error // the first, after which it reads block by block
	for unreadable := 0; n < want; {
		if refusal != nil {
			piece = pageSize - int((off+int64(n))%pageSize)
		}
		part := buf[n:min(n+piece, len(buf))]
		got, err := f.ReadAt(part, off+int64(n))
		switch {
		// After a short read at the end of the file, ReadAt asks again from
		// an unaligned offset, which some file systems refuse.
		case errors.Is(err, io.EOF) || n+got >= want:
			n, want = n+got, n+got
		case err == nil:
			n += got
		case !vfs.IsUnreadable(err):
			return nil, 0, err
		case refusal == nil:
			refusal = err
			if err := checkDevice(folder, refusal); err != nil {
				return nil, 0, err
			}
		default:
			if (unreadable+1)%probeEvery == 0 && !readsAnywhere(f, size) {
				part = buf[n:] // a device can take seconds over each block that it refuses
			}
			clear(part)
			n, unreadable = min(n+len(part), want), unreadable+1
			unreadableEnd = off + int64(n)
		}
	}
	if unreadableEnd > 0 { // the device must work both before and after the blocks that are given up
		if err := checkDevice(folder, refusal); err != nil {
			return nil, 0, err
		}
	}
	return buf[:n], unreadableEnd, nil
}

// checkDevice follows a read that was refused. It returns nil if some of the store's data can be read, or there is none to lose.
func checkDevice(folder vfs.FS, refusal error) error {
	reads := func(name string) (ok bool) {
		_ = withSizedFile(folder, name, func(f vfs.File, size int64) error { ok = readsAnywhere(f, size); return nil }) // one that does not open shows nothing
		return ok
	}
	if slices.ContainsFunc(metaNames[:], reads) {
		return nil
	}
	names, err := folder.List()
	if err != nil {
		return errors.Join(refusal, err)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, segmentPrefix) && parseCheckpointName(name) == 0
	})
	if len(names) == 0 || slices.ContainsFunc(names, reads) {
		return nil
	}
	return fmt.Errorf("%w, and %w", refusal, ErrDeviceFailed)
}

// readsAnywhere tries a few blocks, from a file's first to its last.
func readsAnywhere(f vfs.File, size int64) bool {
	const mostTries = 9
	blocks := roundUp(size, pageSize) / pageSize
	tries := min(blocks, mostTries)
	for try := range tries {
		if readsBlock(f, (blocks-1)*try/max(1, tries-1)*pageSize) {
			return true
		}
	}
	return false
}

func readsBlock(f vfs.File, offset int64) bool {
	n, _ := f.ReadAt(vfs.Aligned(pageSize, pageSize), offset)
	return n > 0
}
