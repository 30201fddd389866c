package uplink

import "time"

// A reading that is more than lateReading behind may have waited in a socket while
// the edge was frozen. It is believed only once readings have been so for setBackAfter.
const (
	lateReading  = time.Second
	setBackAfter = 3 * time.Second
)

// A clock follows the cluster's time.
type clock struct {
	origin    time.Time // the cluster's time when the host's clock was 0
	late      bool
	lateSince time.Duration
}

func (c *clock) read(now time.Duration, reading time.Time) {
	origin := reading.Add(-now)
	switch {
	case c.origin.Sub(origin) <= lateReading || c.late && now-c.lateSince >= setBackAfter:
		*c = clock{origin: origin}
	case !c.late:
		c.late, c.lateSince = true, now
	}
}

// Clock returns the cluster's time in Unix milliseconds, less its way here. It is
// 0 until a serving replica has been heard.
func (u *Uplink) Clock(now time.Duration) uint64 {
	origin := u.cluster.clock.origin
	if origin.IsZero() {
		return 0
	}
	return uint64(origin.Add(now).UnixMilli())
}
