package steady

import "time"

// This returns the machine that the program runs on.
func This() Machine { return machine{NewStopwatch()} }

type machine struct{ Stopwatch }

// Now reads again if the program was held up between the two clocks. Without an uptime, that would pass for a suspend.
func (m machine) Now() (running, wall time.Duration) {
	for range maxReadings {
		running, wall = m.Elapsed(), time.Duration(time.Now().UnixNano())
		if m.Elapsed()-running <= closeEnough {
			break
		}
	}
	return running, wall
}

func (m machine) Uptime() (time.Duration, Boot, bool) {
	if m.Simulated() {
		return 0, Boot{}, false
	}
	return uptime()
}
