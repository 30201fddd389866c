// Package periodic runs work at regular times, and wakes few threads to do so.
//
// Waking costs an idle node far more than its work does. One of Go's timers wakes a sleeping process about four times: the
// poller sleeps whole milliseconds and then once more, the monitoring thread wakes too, and so does a thread that looks
// for work. A timer of the kernel's wakes the poller alone. See journal/quiet-nodes.md.
package periodic

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
)

const (
	// A process whose processors are all busy polls rarely, but runs Go's timers on time, and they cost it nothing.
	// So those are used for busyFor after a turn has come more than lateAfter late.
	lateAfter = 2 * time.Millisecond
	busyFor   = 5 * time.Second
)

var age = steady.NewStopwatch()

// UntilNext returns the time until the process's age is a multiple of period. Work that keeps to such times shares its wake-ups.
func UntilNext(period time.Duration) time.Duration {
	return period - (age.Elapsed()%period+period)%period // the age is negative under testing/synctest
}

// Every calls do at each multiple of period, until ctx ends. It leaves out the turns that pass meanwhile.
func Every(ctx context.Context, period time.Duration, do func()) {
	Run(ctx, period, func() time.Duration { do(); return period })
}

// Run is Every for work that returns its next period.
func Run(ctx context.Context, period time.Duration, do func() (next time.Duration)) {
	s := newSleeper(ctx)
	defer s.close()
	for s.sleep(UntilNext(period)) {
		period = do()
	}
}

// A sleeper chooses between the kernel's timer and Go's.
type sleeper struct {
	ctx       context.Context
	alarm     *alarm // nil if there is none to be had
	timer     *time.Timer
	watch     steady.Stopwatch
	busyUntil time.Duration
}

func newSleeper(ctx context.Context) *sleeper {
	s := &sleeper{ctx: ctx, timer: time.NewTimer(time.Hour), watch: steady.NewStopwatch()}
	if !s.watch.Simulated() {
		s.alarm = newAlarm(ctx)
	}
	return s
}

func (s *sleeper) close() {
	if s.timer.Stop(); s.alarm != nil {
		s.alarm.close()
	}
}

// sleep reports whether ctx goes on.
func (s *sleeper) sleep(d time.Duration) bool {
	if began := s.watch.Elapsed(); s.alarm != nil && began >= s.busyUntil && s.alarm.wait(d) {
		if now := s.watch.Elapsed(); now > began+d+lateAfter {
			s.busyUntil = now + busyFor
		}
		return s.ctx.Err() == nil
	}
	s.timer.Reset(d)
	select {
	case <-s.ctx.Done():
	case <-s.timer.C:
	}
	return s.ctx.Err() == nil
}
