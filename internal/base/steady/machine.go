package steady

import "time"

// This returns the machine that the program runs on.
func This() Machine { return machine{time.Now()} }

type machine struct{ born time.Time }

func (m machine) Now() (running, wall time.Duration) {
	now := time.Now()
	return now.Sub(m.born), time.Duration(now.UnixNano())
}

func (m machine) Uptime() (time.Duration, Boot, bool) {
	if m.simulated() {
		return 0, Boot{}, false
	}
	return uptime()
}

// simulated reports that the program runs under testing/synctest. Times then have no
// monotonic reading, and the kernel's clocks have nothing to do with them.
func (m machine) simulated() bool {
	return m.born == m.born.Round(0) //nolint:staticcheck // == also compares the monotonic readings
}
