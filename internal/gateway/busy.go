package gateway

import "time"

// TurnedAway takes the place of Disconnected when an edge has said that it has no time for a handshake.
func (c *Core) TurnedAway(now time.Duration, edge int) { c.route.TurnedAway(now, edge) }
