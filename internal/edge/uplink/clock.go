package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Delay only lowers a reading, and one may have waited in a socket while the edge was frozen.
// Replicas that have all restarted take the clock from the edges, so time that an edge's count
// loses would be added to every deadline.
const (
	// The count falls by at most a driftShare of the time that passes.
	driftShare = 1000
	// Readings that have waited are all taken at once. So the count is passed on only after they have come for vouchAfter.
	vouchAfter = 20 * time.Millisecond
)

// A clock follows the cluster's time.
type clock struct {
	missed time.Duration // see Correct; the other times here include it
	origin time.Time     // the cluster's time when the host's clock was 0
	readAt time.Duration

	lead        int64  // of the clock over the date, in milliseconds
	skipped     uint64 // see wire.State.Skipped
	confirmed   bool   // by a primary, and not only by a backup
	confirmedAt time.Duration
}

func (c *clock) read(now time.Duration, reading time.Time) {
	origin, gap := reading.Add(-now), now-c.readAt
	c.readAt = now
	if behind := c.origin.Sub(origin); behind > 0 {
		origin = c.origin.Add(-min(behind, gap/driftShare))
	}
	c.origin = origin
}

// take reads a replica's State. A backup's serves only until a primary's comes.
// A primary that has missed a jump learns of it from this edge.
func (c *clock) take(now time.Duration, m *wire.State, fromPrimary bool) {
	if m.Clock == 0 || !fromPrimary && !c.origin.IsZero() || c.confirmed && m.Skipped < c.skipped {
		return
	}
	now += c.missed
	if !c.confirmed {
		c.origin, c.confirmedAt = time.Time{}, now
	}
	c.read(now, time.UnixMilli(int64(m.Clock)))
	c.lead, c.skipped, c.confirmed = m.Lead, m.Skipped, c.confirmed || fromPrimary
}

func (c *clock) isVouchedFor() bool { return c.confirmed && c.readAt-c.confirmedAt >= vouchAfter }

// Correct says how far the host's clock has fallen behind real time, by suspends and slews.
// Only the count of the cluster's clock goes by that.
func (u *Uplink) Correct(missed time.Duration) { u.cluster.clock.missed = missed }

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
	if !u.cluster.clock.isVouchedFor() {
		return frames
	}
	return (&wire.Clock{Millis: u.Clock(now), Skipped: u.cluster.clock.skipped}).Append(frames)
}

// Clock returns the time by which deadlines are judged, in milliseconds. It is behind by the
// time that the reading took to arrive. It is 0 until a serving replica has been heard.
func (u *Uplink) Clock(now time.Duration) uint64 {
	origin := u.cluster.clock.origin
	if origin.IsZero() {
		return 0
	}
	return uint64(origin.Add(now + u.cluster.clock.missed).UnixMilli())
}

// ExpiryClock returns the time by which expiries are judged, in milliseconds, less its way here.
// That is Clock without its jumps. It is 0 until a serving replica has been heard.
func (u *Uplink) ExpiryClock(now time.Duration) uint64 {
	clock := u.Clock(now)
	return clock - min(clock, u.cluster.clock.skipped)
}
