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
	Wall time.Duration // since 1970
	Boot Boot
	// The program can be held up between two clocks, so the uptime was at least Uptime, and at most Doubt more.
	Uptime, Doubt time.Duration
}

// LatestUptime returns the most that the uptime can have been.
func (s Start) LatestUptime() time.Duration { return s.Uptime + s.Doubt }

// The clocks are read up to maxReadings times, until their readings lie within closeEnough.
const maxReadings, closeEnough = 4, 100 * time.Microsecond

// readAll returns what all the clocks say at one running time, and whether the uptime is known.
func readAll(m Machine) (running time.Duration, s Start, known bool) {
	running, s.Wall = m.Now()
	for range maxReadings {
		runningBefore, wallBefore := running, s.Wall
		s.Uptime, s.Boot, known = m.Uptime()
		running, s.Wall = m.Now()
		// Only the wall clock shows a suspend.
		if s.Doubt = max(running-runningBefore, s.Wall-wallBefore); s.Doubt <= closeEnough {
			break
		}
	}
	return running, s, known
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
	if c.began, c.start, known = readAll(m); known {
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
		if at, read, known := readAll(c.machine); known {
			running, wall = at, read.Wall
			c.slept = max(c.slept, read.Uptime-c.start.LatestUptime()-(running-c.began)) // the least, so that no pause counts twice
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
