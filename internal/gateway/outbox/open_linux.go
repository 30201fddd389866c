package outbox

import (
	"os"

	"golang.org/x/sys/unix"
)

// Sync leaves out timestamps, which would cost the flash a write to the file
// system's journal for every commit.
func (f lockedFile) Sync() error {
	return os.NewSyscallError("fdatasync", unix.Fdatasync(int(f.Fd())))
}

// cacheByPage turns off reading ahead, which would cache the roots in one unit
// with their neighbours. It is only a hint, so a refusal does not matter.
func (f lockedFile) cacheByPage() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

// uncache has the next read of some synced bytes go to the disk.
func (f lockedFile) uncache(at, size int64) {
	_ = unix.Fadvise(int(f.Fd()), at, size, unix.FADV_DONTNEED)
}
