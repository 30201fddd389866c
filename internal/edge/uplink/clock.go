package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A reading that is more than lateReading behind may have waited in a socket while
// the edge was frozen. It is believed only once readings have been so for setBackAfter.
const (
	lateReading  = 100 * time.Millisecond
	setBackAfter = 3 * time.Second
)

// A clock follows the cluster's time.
type clock struct {
	origin    time.Time // the cluster's time when the host's clock was 0
	late      bool
	lateSince time.Duration

	lead      int64 // of the clock over the date, in milliseconds
	confirmed bool  // by a primary, and not only guessed by a backup
}

func (c *clock) read(now time.Duration, reading time.Time) {
	origin := reading.Add(-now)
	switch {
	case c.origin.Sub(origin) <= lateReading || c.late && now-c.lateSince >= setBackAfter:
		c.origin, c.late = origin, false
	case !c.late:
		c.late, c.lateSince = true, now
	}
}

// take reads a replica's State. A backup's serves only until a primary's comes.
func (c *clock) take(now time.Duration, m *wire.State, fromPrimary bool) {
	if m.Clock == 0 || !fromPrimary && !c.origin.IsZero() {
		return
	}
	if !c.confirmed {
		c.origin = time.Time{}
	}
	c.read(now, time.UnixMilli(int64(m.Clock)))
	c.lead, c.confirmed = m.Lead, fromPrimary
}

// Date returns the cluster's date in Unix milliseconds, by which certificates and
// tickets end. It is 0 until a serving replica has been heard.
func (u *Uplink) Date(now time.Duration) uint64 {
	clock := u.Clock(now)
	if clock == 0 {
		return 0
	}
	return uint64(max(1, int64(clock)-u.cluster.clock.lead))
}

// AppendClock appends the edge's own count of the clock, if a replica can use it.
// It goes first on every link.
func (u *Uplink) AppendClock(now time.Duration, frames []byte) []byte {
	if u.cluster.format < wire.Format3 || !u.cluster.clock.confirmed {
		return frames
	}
	return (&wire.Clock{Millis: u.Clock(now)}).Append(frames)
}

// Clock returns the time by which deadlines are judged, in milliseconds, less its way
// here. It is 0 until a serving replica has been heard.
func (u *Uplink) Clock(now time.Duration) uint64 {
	origin := u.cluster.clock.origin
	if origin.IsZero() {
		return 0
	}
	return uint64(origin.Add(now).UnixMilli())
}
