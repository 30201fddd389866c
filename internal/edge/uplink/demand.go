package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// demandEvery is how often a demand that stands is repeated. The primary forgets one that is not.
const demandEvery = 250 * time.Millisecond

// An Applicant is the first of the registrations that wait for a slot. It is zero if none waits.
type Applicant struct {
	Waits    bool
	Priority bool
	Since    time.Duration
}

// A demand tells the primary of the first applicant, so that a scarce slot goes to the edge whose turn it is.
type demand struct {
	first  Applicant
	due    bool
	sentAt time.Duration
}

// Demand says who waits first for a slot. The caller repeats it whenever the primary is heard.
func (u *Uplink) Demand(now time.Duration, first Applicant) {
	c := &u.demand
	if first != c.first || first.Waits && now-c.sentAt >= demandEvery {
		c.first, c.due = first, true
	}
}

func (c *demand) appendDue(now time.Duration, frames []byte) []byte {
	if !c.due {
		return frames
	}
	c.due, c.sentAt = false, now
	m := wire.Demand{Priority: c.first.Priority}
	if c.first.Waits {
		m.Waited = uint32(max(1, (now - c.first.Since).Milliseconds()))
	}
	return m.Append(frames)
}
