package clock

import "time"

const (
	// Two counts confirm each other if they were made at least confirmSpan apart,
	// and the times that they took to arrive differ by at most confirmError.
	confirmSpan  = 150 * time.Millisecond
	confirmError = 30 * time.Millisecond
	// rumourLife is how long a count waits for its confirmation. A node that is in reach sends several a second.
	rumourLife = 500 * time.Millisecond
)

// A rumour is what a node that does not know the clock has heard of it.
//
// A single count may have waited in a socket while the node was frozen, and its sender may have died since.
// Counts that have waited are all read at once, however far apart they were made. So a count is believed
// only when a later one has taken just as long to arrive.
type rumour struct {
	first, origin time.Duration // the count that awaits confirmation, and the clock's origin by it
	// Delay only lowers a count, so the highest of all is the best.
	highest, skipped time.Duration
}

// confirms takes a count, with the origin that it gives, and reports whether the clock is now known.
func (r *rumour) confirms(c Count, origin time.Duration) bool {
	if r.first == 0 {
		r.highest = origin
	}
	r.highest, r.skipped = max(r.highest, origin), max(r.skipped, c.Skipped)
	age := c.Clock - origin - (r.first - r.origin)
	switch {
	case r.first != 0 && (origin-r.origin).Abs() <= confirmError:
		return c.Clock-r.first >= confirmSpan
	case r.first == 0 || origin > r.origin || age > rumourLife:
		r.first, r.origin = c.Clock, origin
	}
	return false
}
