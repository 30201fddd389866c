// Package steady measures real time on a machine that may be suspended, and whose
// wall clock may be set. Go's own monotonic clock stands still in a suspend.
package steady

import "time"

// A Boot names one start of a machine. The zero Boot is an unknown one.
type Boot [16]byte

// A Machine has the clocks that a Clock reads.
type Machine interface {
	// Now returns how long the program has run, suspends left out, and the wall
	// clock's time since 1970.
	Now() (running, wall time.Duration)
	// Uptime returns the time since the machine started, suspends included, if it
	// can tell. It may be slower than Now.
	Uptime() (uptime time.Duration, boot Boot, known bool)
}

// A Start is what the machine's clocks said at a Clock's time 0.
type Start struct {
	Wall   time.Duration // since 1970
	Boot   Boot
	Uptime time.Duration
}

// noise is how far two clocks that are read one after the other may seem to move apart.
// Where the uptime can tell a suspend from that, it is read from leastSuspend on.
const noise, leastSuspend = 10 * time.Millisecond, time.Millisecond

// A Clock counts real time from when it was made. It is not safe for concurrent use.
type Clock struct {
	machine Machine
	start   Start
	began   time.Duration // the running time at time 0
	gap     time.Duration // the wall clock less the running time, when last compared
	ignored time.Duration // the gap may change by this much unnoticed
	slept   time.Duration
}

// New returns a clock that stands at 0.
func New(m Machine) Clock {
	c := Clock{machine: m, ignored: noise}
	var known bool
	c.began, c.start.Wall = m.Now()
	c.start.Uptime, c.start.Boot, known = m.Uptime()
	if known {
		c.ignored = leastSuspend
	}
	c.gap = c.start.Wall - c.began
	return c
}

// Start returns what the machine's clocks said at time 0.
func (c *Clock) Start() Start { return c.start }

// Now returns the time, which never goes back.
func (c *Clock) Now() time.Duration {
	now, _ := c.Read()
	return now
}

// Read returns the time, and the wall clock's time since 1970.
func (c *Clock) Read() (now, wall time.Duration) {
	running, wall := c.machine.Now()
	// Every suspend moves the wall clock away from the running time, so the uptime
	// need be read only then.
	if moved := wall - running - c.gap; moved.Abs() > c.ignored {
		c.gap += moved
		uptime, _, known := c.machine.Uptime()
		if known {
			running, wall = c.machine.Now() // or a pause before the uptime was read would count twice
			c.slept = max(c.slept, uptime-c.start.Uptime-(running-c.began))
		} else {
			c.slept += max(moved, 0) // it may only have been set, but a deadline must not be stretched
		}
	}
	return running - c.began + c.slept, wall
}

// Until is time.Until, less any suspend since t was taken from time.Now.
func (c *Clock) Until(t time.Time) time.Duration {
	const furthest = 100 * 365 * 24 * time.Hour
	c.Read()
	now := time.Now()
	byRunning := min(max(t.Sub(now), -furthest), furthest)
	byWall := min(max(t.Round(0).Sub(now), -furthest), furthest)
	return byRunning - min(max(byRunning-byWall, 0), c.slept)
}

// Slept returns how long the machine had been suspended when the clock was last read.
func (c *Clock) Slept() time.Duration { return c.slept }
