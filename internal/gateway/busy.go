package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// TurnedAway takes the place of Disconnected when an edge has said that it has no time for a handshake.
func (c *Core) TurnedAway(now time.Duration, edge int) { c.route.TurnedAway(now, edge) }

// Motive returns the protocol name that a dial which begins now is to offer: wire.Fallback, wire.Bulk or none.
func (c *Core) Motive() string {
	switch {
	case c.route.FallsBack():
		return wire.Fallback
	case c.route.Relieves():
		return wire.Bulk
	}
	return ""
}

// MotiveKey is the key under which a host puts the result of [Core.Motive] in a dial's context, for its transport to find.
type MotiveKey struct{}
