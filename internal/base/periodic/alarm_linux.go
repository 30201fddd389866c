package periodic

import (
	"context"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An alarm is a timerfd in Go's poller. Its calls cannot block, so they are kept from the scheduler, which would wake its monitoring thread.
type alarm struct {
	file   *os.File
	raw    syscall.RawConn
	detach func() bool           // from the context
	try    func(fd uintptr) bool // kept, so that a wait allocates nothing

	unset time.Duration // what the timer has yet to be set to, or 0
	errno syscall.Errno
}

// newAlarm returns nil if the process can open no more files. The alarm closes when ctx ends.
func newAlarm(ctx context.Context) *alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.raw, _ = a.file.SyscallConn() // which fails only for a nil file
	a.try, a.detach = a.setOrRead, context.AfterFunc(ctx, func() { _ = a.file.Close() })
	return a
}

func (a *alarm) close() {
	a.detach()
	_ = a.file.Close()
}

// wait reports whether it has waited for d, which must be positive.
func (a *alarm) wait(d time.Duration) bool {
	a.unset = d
	return a.raw.Read(a.try) == nil && a.errno == 0
}

func (a *alarm) setOrRead(fd uintptr) (done bool) {
	if a.unset > 0 {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(a.unset))}
		_, _, a.errno = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		a.unset = 0
		return a.errno != 0
	}
	var expiries uint64
	_, _, a.errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expiries)), unsafe.Sizeof(expiries))
	return a.errno != unix.EAGAIN
}
