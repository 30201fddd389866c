package store

import (
	"errors"
	"io"

	"corvale.example/harrowgate/internal/base/vfs"
)

// probeEvery is after how many unreadable blocks a read looks whether any part of the file can be read. If none can, the device
// has failed as a whole, perhaps only for a while. The read then fails, and so stops the replica before it replaces files that may be sound.
const probeEvery = 16

// readAt fills buf from off, at most piece bytes at a time, and returns the part of it that the file covers.
// A block that the device cannot read is given as zeros, so that checksums find it like any other damage.
func readAt(f vfs.File, buf []byte, off int64, piece int) ([]byte, error) {
	data, _, err := readAround(f, buf, off, piece)
	return data, err
}

// readAround is readAt, and also returns the offset after the last unreadable block, or 0.
func readAround(f vfs.File, buf []byte, off int64, piece int) (_ []byte, unreadableEnd int64, _ error) {
	size, err := f.Size()
	if err != nil {
		return nil, 0, err
	}
	want, n := int(min(max(size-off, 0), int64(len(buf)))), 0
	for unreadable, byPages := 0, false; n < want; {
		if byPages {
			piece = pageSize - int((off+int64(n))%pageSize)
		}
		part := buf[n:min(n+piece, len(buf))]
		got, err := f.ReadAt(part, off+int64(n))
		switch {
		// After a short read at the end of the file, ReadAt asks again from
		// an unaligned offset, which some file systems refuse.
		case errors.Is(err, io.EOF) || n+got >= want:
			return buf[:n+got], unreadableEnd, nil
		case err == nil:
			n += got
		case !vfs.IsUnreadable(err) || (unreadable+1)%probeEvery == 0 && !readsAnywhere(f, size):
			return nil, 0, err
		case !byPages:
			byPages = true
		default:
			clear(part)
			n, unreadable = min(n+len(part), want), unreadable+1
			unreadableEnd = off + int64(n)
		}
	}
	return buf[:n], unreadableEnd, nil
}

// readsAnywhere tries a few blocks, from a file's first to its last.
func readsAnywhere(f vfs.File, size int64) bool {
	const steps = 8
	block := vfs.Aligned(pageSize, pageSize)
	for step := range int64(steps + 1) {
		if n, _ := f.ReadAt(block, roundDown((size-1)*step/steps, pageSize)); n > 0 {
			return true
		}
	}
	return false
}
