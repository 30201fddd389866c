package budget

// Spare returns how much log that no reader needs may be kept. It leaves room for the lag of releasing and trimming, so
// that no write is rationed for that log. It changes in steps, since each change is logged.
func (g *Gauge) Spare() int64 {
	step := max(1, g.Budget/32)
	return (g.Space(0).Capacity - g.Checkpoints) / 8 * 5 / step * step
}
