package steady

import "time"

// UnslewedCheaply is [Unslewed] for a caller that reads it in bursts. It is not safe for concurrent use.
func UnslewedCheaply() Machine {
	m := Unslewed()
	if _, cheap := m.(machine); cheap {
		return m
	}
	return &spared{exact: m, slewed: NewStopwatch().Elapsed}
}

// sparedFor covers the readings that one request or reply takes. They are then at most 12 µs behind.
const sparedFor = 50 * time.Microsecond

// A spared machine saves most system calls for the unslewed clock, by counting on from the last with Go's.
type spared struct {
	exact  Machine
	slewed func() time.Duration

	known   bool
	running time.Duration // just before the slewed clock stood at readAt
	readAt  time.Duration
}

func (m *spared) Now() (running, wall time.Duration) {
	// A slew is at most a tenth, so this count is never ahead, and the next exact reading is not behind it.
	if since := m.slewed() - m.readAt; m.known && since >= 0 && since < sparedFor {
		return m.running + since - since/8, time.Duration(time.Now().UnixNano())
	}
	m.running, wall = m.exact.Now()
	m.readAt, m.known = m.slewed(), true
	return m.running, wall
}

// Uptime is compared with the next reading, so that will be exact.
func (m *spared) Uptime() (time.Duration, Boot, bool) {
	m.known = false
	return m.exact.Uptime()
}
