package steady

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Unslewed is [This], on the one clock that a time daemon cannot run a tenth fast or slow.
// Its uptime is the host's, also in a container that has one of its own. That differs
// from the uptime of This, so it has another name for the boot.
func Unslewed() Machine {
	if m := (machine{NewStopwatch()}); m.Simulated() {
		return m
	}
	return unslewed{read: readClock, offset: uptimeOffset()}
}

type unslewed struct {
	read   func(clock int32) time.Duration
	offset time.Duration
}

func (m unslewed) Now() (running, wall time.Duration) {
	return m.read(unix.CLOCK_MONOTONIC_RAW), time.Duration(time.Now().UnixNano())
}

func (m unslewed) Uptime() (time.Duration, Boot, bool) {
	boot := thisBoot()
	if boot != (Boot{}) {
		boot[0] ^= 0xff
	}
	slept := m.read(unix.CLOCK_BOOTTIME) - m.read(unix.CLOCK_MONOTONIC)
	return m.read(unix.CLOCK_MONOTONIC_RAW) + slept - m.offset, boot, true
}

// readClock keeps the call from Go's scheduler, which would wake its monitoring thread for each.
func readClock(clock int32) time.Duration {
	var t unix.Timespec
	// Every kernel on which Go runs has these clocks.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

// uptimeOffset returns how far the process's time namespace is ahead of the host.
var uptimeOffset = sync.OnceValue(func() time.Duration {
	text, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel without that file has no such namespaces
	return parseUptimeOffset(string(text))
})

func parseUptimeOffset(text string) time.Duration {
	for line := range strings.Lines(text) {
		var clock string
		var seconds, nanoseconds int64
		if _, err := fmt.Sscan(line, &clock, &seconds, &nanoseconds); err == nil && (clock == "boottime" || clock == "7") {
			return time.Duration(seconds)*time.Second + time.Duration(nanoseconds)
		}
	}
	return 0
}
