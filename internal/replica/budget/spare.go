package budget

// Spare returns how much log that no reader needs may be kept. It leaves room for the lag of releasing and trimming, so
// that no write is rationed for that log. It changes in steps, since each change is logged.
func (g *Gauge) Spare() int64 {
	step := max(1, g.Budget/32)
	return (g.Space(0).Capacity - g.Checkpoints) / 8 * 5 / step * step
}

// Pace returns the most log that may be written during a pass of the sweep, or 0 while the disk has half its room. Read records are
// freed two passes late, so that is a quarter to an eighth of the room, down to a 128th of the budget. Each change is logged, so it
// stays at the last one while that is near.
func (g *Gauge) Pace(last int64, short bool) int64 {
	s := g.Space(0)
	pace := max(s.Room/4, g.Budget/128, 1)
	switch {
	case short:
		return max(g.Budget/128, 1)
	case s.Room > s.Capacity/2 && (last == 0 || s.Room > s.Capacity/8*5):
		return 0
	case last <= pace && 2*last >= pace:
		return last
	}
	return max(pace/4*3, g.Budget/128, 1)
}
