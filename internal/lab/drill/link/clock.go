package link

import (
	"runtime"
	"sync"
	"time"
)

// Grain is the precision of a Clock.
const Grain = time.Millisecond

// wheelSize is how many Grains have a slot each. A later call waits for its slot's next turn.
const wheelSize = 1 << 15

// Clock runs functions at times of a run, all on one goroutine: a timer each would spend more on
// waking threads than on the messages themselves. So the functions should not block.
type Clock struct {
	Start time.Time // set before the first call

	mu      sync.Mutex
	wheel   [wheelSize]*call // newest first
	next    int64            // the Grain whose calls are taken next
	pending int              // the goroutine lasts while there are any
	spare   *call
}

type call struct {
	f     func()
	grain int64
	next  *call
}

// Now is the time since the start.
func (c *Clock) Now() time.Duration { return time.Since(c.Start) }

// At runs f at the first whole Grain that is not before t, after what was set for it earlier.
// It allocates nothing, once the run is under way.
func (c *Clock) At(t time.Duration, f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pending++
	if c.pending == 1 {
		c.next = max(0, int64(c.Now()/Grain))
		go c.run()
	}
	k := c.spare
	if k == nil {
		k = new(call)
	}
	c.spare = k.next
	k.f, k.grain = f, max(int64((t+Grain-1)/Grain), c.next)
	slot := &c.wheel[k.grain%wheelSize]
	k.next, *slot = *slot, k
}

// After runs f at the whole Grain nearest to d from now.
func (c *Clock) After(d time.Duration, f func()) { c.At(c.Now()+d-Grain/2, f) }

func (c *Clock) run() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.pending > 0 {
		wait := time.Duration(c.next)*Grain - c.Now()
		c.mu.Unlock()
		if wait > 0 {
			time.Sleep(wait)
		} else {
			runtime.Gosched()
		}
		c.mu.Lock()
		// It makes up all lost time at once: its next turn may come after hundreds of other goroutines.
		for now := int64(c.Now() / Grain); c.next <= now; {
			c.runGrain()
		}
	}
}

// runGrain lets go of the lock meanwhile.
func (c *Clock) runGrain() {
	var first, last *call
	count := 0
	for link := &c.wheel[c.next%wheelSize]; *link != nil; {
		k := *link
		if k.grain > c.next {
			link = &k.next
			continue
		}
		count++
		if last == nil {
			last = k
		}
		*link, k.next, first = k.next, first, k
	}
	c.next++
	if count == 0 {
		return
	}
	c.mu.Unlock()
	for k := first; k != nil; k = k.next {
		k.f()
		k.f = nil
	}
	c.mu.Lock()
	last.next, c.spare = c.spare, first
	c.pending -= count
}
