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
