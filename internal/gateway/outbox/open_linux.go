package outbox

import (
	"os"
	"syscall"
)

// Sync leaves out timestamps, which would cost the flash a write to the file
// system's journal for every commit.
func (f lockedFile) Sync() error {
	return os.NewSyscallError("fdatasync", syscall.Fdatasync(int(f.Fd())))
}
