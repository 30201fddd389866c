package wire

import "time"

// The limits of deadlines, which are times on the cluster's clock in milliseconds.
const (
	// Overdue and lower values are no times. With them a client says that the deadline has passed.
	Overdue = 2
	// MaxDeadline is how far off a deadline may be.
	MaxDeadline = 7 * 24 * time.Hour
	// MaxGrace is how long after its deadline a write may be committed by the primary that ordered it.
	MaxGrace = time.Second
	// ClockJump is added to the cluster's clock when no node has kept counting it, and so ends every earlier deadline.
	ClockJump = 10 * 24 * time.Hour
	// LongestBegunJump is the most of a ClockJump that seams make. The rest is still longer than any deadline.
	// The seam of an older survivor is dated so long before the time of the machine that makes it.
	LongestBegunJump = 48 * time.Hour
	// LastJump, in the year 2200, is when the clock stops jumping, so that clients can still count it in nanoseconds.
	// That takes over 6,000 jumps. No deadline is accepted from then on.
	LastJump = 7_258_118_400_000
)

// BegunJump returns the part of a ClockJump that a seam has made and no primary has yet completed, given the sum of the clock's jumps.
func BegunJump(skipped time.Duration) time.Duration { return skipped % ClockJump }

// TypeClock goes from an edge to a replica.
const TypeClock Type = 90

// A Clock is an edge's own count of the cluster's clock. It lets that clock run
// on rightly through a time in which every replica was down.
//
//	| clock 8 | skipped 8, unless that is 0 |
type Clock struct {
	Millis  uint64
	Skipped uint64 `format:"5"` // see State.Skipped
}

// Append appends the frame.
func (m *Clock) Append(b []byte) []byte {
	out := le.AppendUint64(Begin(b, TypeClock), m.Millis)
	if m.Skipped != 0 {
		out = le.AppendUint64(out, m.Skipped)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Clock) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Clock{Millis: c.U64()}
	if c.Len() > 0 {
		m.Skipped = c.U64()
	}
	return c.Finish("clock")
}
