package accept

import (
	"hash/maphash"
	"math"
	"math/bits"
	"time"
)

const (
	// A device's rank is the number of binary digits in the count of its recent dials.
	ranks = 9
	// Dials are counted in periods of countFor, or of maxCounted devices if that is
	// sooner. The present period and the one before are recent.
	countFor   = 5 * time.Minute
	maxCounted = 1 << 17
)

// callers counts each device's recent dials.
type callers struct {
	present, before map[uint64]uint8
	began           time.Time // the present period
}

var seed = maphash.MakeSeed()

// rank counts a dial, and returns the device's rank before it.
func (c *callers) rank(device string) int {
	if age := time.Since(c.began); age >= countFor || len(c.present) >= maxCounted {
		c.present, c.before, c.began = make(map[uint64]uint8), c.present, time.Now()
		if age >= 2*countFor {
			c.before = nil
		}
	}
	key := maphash.String(seed, device)
	count := c.present[key]
	c.present[key] = min(count, math.MaxUint8-1) + 1
	return min(bits.Len(uint(count)+uint(c.before[key])), ranks-1)
}
