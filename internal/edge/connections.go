package edge

// Connections returns how many there are, counting each gateway that has lately sent a datagram.
func (c *Core) Connections() int { return c.stats.Connections }
