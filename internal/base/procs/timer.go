//go:build unix

package procs

import (
	"math"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
)

// A Timer is a time.Timer for work that comes many times a second.
//
// One of Go's timers wakes an idle process four times: its poller sleeps whole milliseconds and then once more, and
// its monitoring thread wakes at the same time and naps again. So while the process is Alone, a Timer waits in the kernel,
// which wakes one thread. Otherwise it is Go's: passing the kernel's ring on would wake a second, and busy processors seldom ask the kernel.
type Timer struct {
	C <-chan time.Time

	timer *time.Timer
	// Guarded by kernel.mu.
	waits bool
	due   time.Duration
}

// NewTimer is like time.NewTimer.
func NewTimer(d time.Duration) *Timer {
	t := &Timer{timer: time.NewTimer(math.MaxInt64)}
	t.C = t.timer.C
	t.Reset(d)
	return t
}

// Reset is like that of a time.Timer.
func (t *Timer) Reset(d time.Duration) {
	k := &kernel
	k.mu.Lock()
	defer k.mu.Unlock()
	if !Alone() || k.set == nil {
		k.remove(t)
		t.timer.Reset(d)
		return
	}
	t.timer.Stop()
	if !t.waits {
		t.waits, k.timers = true, append(k.timers, t)
	}
	if t.due = k.age.Elapsed() + d; t.due < k.rings-together {
		k.rings = t.due
		k.set(d)
	}
}

// Stop is like that of a time.Timer.
func (t *Timer) Stop() {
	kernel.mu.Lock()
	defer kernel.mu.Unlock()
	kernel.remove(t)
	t.timer.Stop()
}

// A timer may be late by together, to share the ring of another.
const together = 100 * time.Microsecond

// kernelTimers share one of the kernel's. They are few: a handful for each of a server's links.
type kernelTimers struct {
	mu     sync.Mutex
	age    steady.Stopwatch
	set    func(after time.Duration) // nil unless the kernel's timer is open
	rings  time.Duration             // when it next does
	timers []*Timer
}

var kernel = kernelTimers{age: steady.NewStopwatch()}

func (k *kernelTimers) remove(t *Timer) {
	if t.waits {
		t.waits, k.timers = false, slices.DeleteFunc(k.timers, func(other *Timer) bool { return other == t })
	}
}

// use begins to use a timer of the kernel's. With nil, it gives the waiting timers back to Go.
func (k *kernelTimers) use(set func(after time.Duration)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, t := range k.timers {
		t.waits = false
		t.timer.Reset(t.due - k.age.Elapsed())
	}
	k.set, k.rings, k.timers = set, math.MaxInt64, nil
}

// ring fires the timers that are due.
func (k *kernelTimers) ring() {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.age.Elapsed()
	k.rings = math.MaxInt64
	k.timers = slices.DeleteFunc(k.timers, func(t *Timer) bool {
		if t.waits = t.due > now; t.waits {
			k.rings = min(k.rings, t.due)
		} else {
			t.timer.Reset(0)
		}
		return !t.waits
	})
	if len(k.timers) > 0 {
		k.set(k.rings - now)
	}
}
