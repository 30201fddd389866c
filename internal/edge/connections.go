package edge

// Connections returns how many there are, counting each gateway that has lately sent a datagram.
func (c *Core) Connections() int {
	v := &c.commands.visits
	return c.stats.Connections + max(0, v.traces.recent()-v.open)
}
