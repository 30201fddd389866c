package procs

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// processorTime keeps its call from Go's scheduler, which would wake its monitoring thread for each.
func processorTime() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0) // every kernel has that clock
	return time.Duration(t.Nano())
}
