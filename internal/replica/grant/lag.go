package grant

import "time"

// An edge can lag once writes have waited there for lagAfter without a break. Any other counts as at ease up to easeBelow.
const lagAfter, easeBelow = 100 * time.Millisecond, 25 * time.Millisecond

// Lags reports whether an edge's queue is of its own making, as when it is short of processor time or has a thin link.
//
// A full pipeline is shared evenly, so an edge that waits for it carries at least as much as any that does not.
// An edge lags if instead most bytes come from edges that are at ease, and that each carry more than it does.
func (c *Controller) Lags(s *Share) bool {
	if s.heard-s.since < lagAfter {
		return false
	}
	var all, better float64
	for _, other := range c.shares {
		if all += other.recent; other.heard-other.since <= easeBelow && other.recent > s.recent {
			better += other.recent
		}
	}
	return better > all/2
}
