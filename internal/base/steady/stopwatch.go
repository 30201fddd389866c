package steady

import (
	"time"
	_ "unsafe" // for go:linkname
)

// A Stopwatch is time.Since that no setting of the wall clock can move. From March 2157 on, time.Now
// has no monotonic reading, and a failed hardware clock can show such a date.
type Stopwatch struct {
	began     time.Time
	monotonic int64 // nanotime at that moment, if began is too late to hold it, or else 0
}

// monotonicEnds is a little before the first date at which time.Now has no monotonic reading.
var monotonicEnds = time.Date(2157, time.January, 1, 0, 0, 0, 0, time.UTC)

// nanotime is Go's monotonic clock. Package time has no way to read it that works at every date.
//
//go:linkname nanotime runtime.nanotime
func nanotime() int64

// NewStopwatch returns one that stands at 0.
func NewStopwatch() Stopwatch { return stopwatchAt(time.Now()) }

func stopwatchAt(now time.Time) Stopwatch {
	if now.Before(monotonicEnds) {
		return Stopwatch{began: now}
	}
	return Stopwatch{now, nanotime()}
}

// simulated reports that the program runs under testing/synctest. Times then have no
// monotonic reading, and the machine's clocks have nothing to do with them.
func (w Stopwatch) simulated() bool {
	return w.monotonic == 0 && w.began == w.began.Round(0) //nolint:staticcheck // == also compares the monotonic readings
}

// Elapsed returns the time since the stopwatch was made, suspends left out.
func (w Stopwatch) Elapsed() time.Duration {
	if w.monotonic == 0 {
		return time.Since(w.began) // which does not read the wall clock
	}
	return time.Duration(nanotime() - w.monotonic)
}

var age = NewStopwatch()

// UntilNext returns the time until the process's age is a multiple of period. Regular work that keeps to such times shares its wake-ups.
func UntilNext(period time.Duration) time.Duration {
	return period - (age.Elapsed()%period+period)%period // the age is negative under testing/synctest
}
