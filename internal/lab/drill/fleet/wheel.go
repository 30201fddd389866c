package fleet

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/lab/drill/link"
)

const (
	// wheelSlots is how many link.Grains have a slot each. A later time waits for its slot's next turn.
	wheelSlots = 1 << 16
	// LongestWarmRun bounds the duration and drain of a warm run, whose times are kept in 32 bits.
	LongestWarmRun = math.MaxUint32 / 2 * link.Grain
)

// A wheel holds at most one time for each of many gateways, in 8 bytes for each.
type wheel struct {
	slots   [wheelSlots]uint32 // one more than the first gateway in each, or 0
	entries []struct{ grain, next uint32 }
	grain   uint32 // the next to be taken
}

func newWheel(gateways int) *wheel {
	return &wheel{entries: make([]struct{ grain, next uint32 }, gateways)}
}

// set takes a gateway that has no time in the wheel.
func (w *wheel) set(gateway uint32, at time.Duration) {
	e := &w.entries[gateway]
	e.grain = max(uint32((at+link.Grain-1)/link.Grain), w.grain)
	e.next, w.slots[e.grain%wheelSlots] = w.slots[e.grain%wheelSlots], gateway+1
}

// take removes the gateways whose times have come, and gives each to f, which may set it again.
func (w *wheel) take(now time.Duration, f func(gateway uint32)) {
	for time.Duration(w.grain)*link.Grain <= now {
		slot := &w.slots[w.grain%wheelSlots]
		next := *slot
		*slot, w.grain = 0, w.grain+1
		for next != 0 {
			gateway, e := next-1, &w.entries[next-1]
			if next = e.next; e.grain < w.grain {
				f(gateway)
			} else {
				e.next, *slot = *slot, gateway+1
			}
		}
	}
}
