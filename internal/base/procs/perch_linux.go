package procs

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const canSleep = true

// FUTEX_WAIT_PRIVATE and FUTEX_WAKE_PRIVATE: see futex(2).
const futexWait, futexWake = 128, 129

// sleep waits while word is 1, for at most so long. It may end early.
func sleep(word *atomic.Uint32, longest time.Duration) {
	timeout := unix.NsecToTimespec(int64(longest))
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, 1, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

func rouse(word *atomic.Uint32) {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, 1)
}
