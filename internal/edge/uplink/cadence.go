package uplink

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A write that waits at its edge for a batch, and at the primary for an entry, has waited twice for company.
// So an edge with a steady flow of patient writes sends them in turns, one for each entry, and the primary waits
// for every such edge's turn. It tells those that came early, which put their next turns off, until all come
// together and no write waits at the primary. See journal/cadence.md.
const (
	// Turns are turnPeriod apart, and up to mostShift more.
	turnPeriod, mostShift = wire.MaxPatience - mostShift, 3 * wire.MaxPatience / 16
	// A door brings what it has gathered when the turn is due, or up to doorLeeway sooner. The turn waits for it for as long.
	doorLeeway = wire.MaxPatience / 16
	// An edge takes turns if they would hold leastTurn commands, so that hardly any is empty,
	// and goes on while they hold half as many. Beyond mostTurnBytes, larger batches save nothing.
	leastTurn, mostTurnBytes = 12, 128 << 10
)

// A cadence times an edge's turns.
type cadence struct {
	keeps    bool
	due      time.Duration // the next turn
	gathered bool          // a door has brought its writes for that
	shift    time.Duration // of the turn after it

	time, commands, bytes float64 // of the latest sendings: sums that fade
}

// sendAt returns when the next turn is to be taken.
func (c *cadence) sendAt() time.Duration {
	if c.gathered {
		return 0
	}
	return c.due + doorLeeway
}

// following returns when the turn after the next is due.
func (c *cadence) following(now time.Duration) time.Duration {
	return max(c.due, now-turnPeriod/4) + turnPeriod + c.shift
}

// told takes the primary's word on the last turn. The next is too near to move, and will be as early, so each makes up for half.
func (c *cadence) told(m *wire.Turn) { c.shift = min(m.Early/2, mostShift) }

// sent takes a sending of batches, so long after the last. It reports whether that was a turn.
func (c *cadence) sent(now, interval time.Duration, commands, bytes, grant int, patient bool) (turn bool) {
	const fading = 7.0 / 8
	c.time, c.commands, c.bytes = c.time*fading+float64(interval), c.commands*fading+float64(commands), c.bytes*fading+float64(bytes)
	share, least := float64(turnPeriod)/max(c.time, 1), leastTurn
	if c.keeps {
		least /= 2
	}
	switch {
	case !patient || c.commands*share < float64(least) || c.bytes*share > float64(min(mostTurnBytes, grant/2)):
		c.keeps, c.gathered = false, false
		return false
	case !c.keeps:
		c.due, c.shift = now, 0
	case now < c.due-doorLeeway:
		return false
	}
	c.keeps, c.due, c.gathered, c.shift = true, c.following(now), false, 0
	return true
}
