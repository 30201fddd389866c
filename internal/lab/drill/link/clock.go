package link

import (
	"sync"
	"time"
)

// Grain is the precision of a Clock.
const Grain = time.Millisecond

// Clock runs functions at times of a run. All that fall in one Grain share a timer and a
// goroutine: a timer each would spend more on waking threads than on the messages themselves.
// So the functions should not block.
type Clock struct {
	Start time.Time // set before the first call

	mu    sync.Mutex
	slots map[time.Duration]*[]func()
}

// Now is the time since the start.
func (c *Clock) Now() time.Duration { return time.Since(c.Start) }

// At runs f at the first whole Grain that is not before t.
func (c *Clock) At(t time.Duration, f func()) {
	t = (t + Grain - 1).Truncate(Grain)
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := c.slots[t]
	if slot == nil {
		if slot = new([]func()); c.slots == nil {
			c.slots = map[time.Duration]*[]func(){}
		}
		c.slots[t] = slot
		time.AfterFunc(t-c.Now(), func() {
			c.mu.Lock()
			delete(c.slots, t)
			c.mu.Unlock()
			for _, f := range *slot {
				f()
			}
		})
	}
	*slot = append(*slot, f)
}

// After runs f at the whole Grain nearest to d from now.
func (c *Clock) After(d time.Duration, f func()) { c.At(c.Now()+d-Grain/2, f) }
