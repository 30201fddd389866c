package moving

import (
	"time"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A node may at first take mostLag to reach what the primary had. Writes would wait as long at the fork.
// One that comes no closer is allowed more, up to longestLag, or a saturated group could never be given more machines.
const (
	mostLag    = 200 * time.Millisecond
	longestLag = 2 * time.Second
)

// A lag judges whether a node is close enough to the primary for a fork.
type lag struct {
	close  bool
	wanted vsr.Op // the primary had applied this much, or 0 if nothing is being timed
	since  time.Time
	extra  time.Duration // beyond mostLag
	least  vsr.Op        // the fewest entries by which it has missed, or 0
}

// aim times the node's way to an op, unless it is still on its way to an earlier one.
func (l *lag) aim(now time.Time, applied vsr.Op) {
	if applied == 0 {
		l.close, l.wanted = false, 0 // the primary did not answer
	} else if l.wanted == 0 {
		l.wanted, l.since = applied, now
	}
}

// judge takes how far the node has got. It returns the op that it has failed to reach in time, or 0.
func (l *lag) judge(now time.Time, done vsr.Op) (missed vsr.Op) {
	switch {
	case l.wanted == 0:
	case done >= l.wanted:
		l.close, l.wanted = true, 0
	case now.Sub(l.since) >= mostLag+l.extra:
		missed, l.close, l.wanted = l.wanted, false, 0
		if by := missed - done; l.least == 0 || by < l.least {
			l.least = by
		} else {
			l.extra = min(l.extra+(mostLag+l.extra)/16, longestLag-mostLag)
		}
	}
	return missed
}
