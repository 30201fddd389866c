package steady

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestUptimeCountsSuspendsButNotSlewsOrANamespacesOffset(t *testing.T) {
	const raw, slewed, slept, monotonicOffset, uptimeOffset = time.Hour, 5 * time.Minute, 7 * time.Second, time.Minute, -2500 * time.Millisecond
	clocks := map[int32]time.Duration{
		unix.CLOCK_MONOTONIC_RAW: raw + monotonicOffset,
		unix.CLOCK_MONOTONIC:     raw + slewed + monotonicOffset,
		unix.CLOCK_BOOTTIME:      raw + slewed + slept + uptimeOffset,
	}
	m := unslewed{
		read:   func(clock int32) time.Duration { return clocks[clock] },
		offset: parseUptimeOffset("monotonic          60         0\nboottime           -3 500000000\n"),
	}
	running, _ := m.Now()
	if uptime, _, _ := m.Uptime(); uptime != raw+slept || running != raw+monotonicOffset {
		t.Errorf("the uptime is %v, and the running time %v", uptime, running)
	}
}
