package gateway

import "time"

// TurnedAway takes the place of Disconnected when an edge has said that it has no time for a handshake.
func (c *Core) TurnedAway(now time.Duration, edge int) { c.route.TurnedAway(now, edge) }

// FallsBack reports whether a dial that begins now is to offer wire.Fallback.
func (c *Core) FallsBack() bool { return c.route.FallsBack() }
