package gateway

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

// RefusedOldFormat is the Outcome.Reason of a write with headers or an expiry that was
// not sent, because the cluster has yet to turn to format 5.
const RefusedOldFormat = math.MaxUint64

// A write with headers or an expiry gets a number only once the cluster is known to take it: an
// edge of an earlier version would end the connection, and the write could then never be finished.
type support uint8

const (
	supportUnknown support = iota // a ping will tell
	supported
	unsupported // so said a connection's last pong, while such a write waited
)

// canStampExtras reports whether a write's headers and expiry are ready to be sent.
func (c *Core) canStampExtras(now time.Duration, w *Write) bool {
	switch {
	case !w.HasExtras():
		return true
	case w.ExpiresAt == 0:
		return c.extras == supported || c.voucher.holds(now) // only format 5 gives vouchers
	}
	return c.extras == supported && c.clock.knowsExpiries && c.clock.serves(now, w.ExpiresAt)
}

// stampExtras sets a write's Expiry from its ExpiresAt, and reports whether the write may be sent.
// A reading is never ahead of the cluster's clock, so no copy gets a longer life than its writer meant.
func (c *Core) stampExtras(now time.Duration, w *Write) bool {
	if !c.canStampExtras(now, w) {
		return false
	}
	if w.ExpiresAt != 0 {
		w.Expiry = uint64(max(Expired, (c.clock.originAt(now) - c.clock.skipped + w.ExpiresAt).Milliseconds()))
		c.clock.used = true
	}
	return true
}

// nextAwaitsExtras reports whether the next write to get a number needs a pong for its headers or expiry.
func (c *Core) nextAwaitsExtras(now time.Duration) bool {
	next := c.state.Numbered
	return next < c.queue.len() && !c.canStampExtras(now, &c.queue.at(next).Write)
}

// noteSupport follows the reading of a pong's clocks.
func (c *Core) noteSupport(now time.Duration, from route.Path, p *wire.Pong) {
	switch {
	case p.ExpiryClock != 0:
		c.extras = supported
	case from.Datagram && (c.nextAwaitsExtras(now) || c.recoveredExtras()):
		c.route.DropTicket() // one from an edge of an earlier version brings no expiry clock
	case c.nextAwaitsExtras(now):
		c.extras = unsupported
	}
}

// recoveredExtras reports whether a write with headers or an expiry that was in flight at a restart awaits a reading.
func (c *Core) recoveredExtras() bool {
	for i := 0; c.visit.unstamped && i < c.state.Numbered; i++ {
		if c.queue.at(i).HasExtras() {
			return true
		}
	}
	return false
}

// oldestIsUnsupported reports whether the oldest write has no number, and needs a later format than the cluster's.
func (c *Core) oldestIsUnsupported() bool {
	return c.extras == unsupported && c.state.Numbered == 0 && c.queue.len() > 0 && c.queue.at(0).HasExtras()
}
