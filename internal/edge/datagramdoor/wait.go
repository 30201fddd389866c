package datagramdoor

import (
	"time"

	"golang.org/x/sys/unix"
)

// A waiter is a reader's way to pass the time.
type waiter interface {
	// await is unix.Poll, and reports whether any descriptor is ready.
	await(polled []unix.PollFd, timeout int) bool
	nap(time.Duration)
}

// blocking waits in system calls. Each holds one of Go's processors, for which the links' readers and writers may then wait.
type blocking struct{}

func (blocking) await(polled []unix.PollFd, timeout int) bool {
	ready, _ := unix.Poll(polled, timeout)
	return ready > 0
}

// nap prefers Go's timers, which cost less than a system call that blocks.
func (blocking) nap(d time.Duration) {
	if d >= timerStep/2 {
		time.Sleep(d)
		return
	}
	timeout := unix.NsecToTimeval(d.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout)
}
