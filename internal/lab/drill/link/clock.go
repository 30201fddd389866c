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

// A slot with more than fewCalls takes the memory of an earlier such slot.
const fewCalls = 4

// Clock runs functions at times of a run, all on one goroutine: a timer each would spend more on
// waking threads than on the messages themselves. So the functions should not block.
type Clock struct {
	Start time.Time // set before the first call

	mu      sync.Mutex
	wheel   [wheelSize][]call // oldest first
	next    int64             // the Grain whose calls are taken next
	pending int               // the goroutine lasts while there are any
	spare   [][]call
}

type call struct {
	f       func()
	message *message // in place of f
	grain   int64
}

// Now is the time since the start.
func (c *Clock) Now() time.Duration { return time.Since(c.Start) }

// At runs f at the first whole Grain that is not before t, after what was set for it earlier.
func (c *Clock) At(t time.Duration, f func()) { c.set(t, call{f: f}) }

func (c *Clock) set(t time.Duration, k call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pending++
	if c.pending == 1 {
		c.next = max(0, int64(c.Now()/Grain))
		go c.run()
	}
	k.grain = max(int64((t+Grain-1)/Grain), c.next)
	slot := &c.wheel[k.grain%wheelSize]
	if last := len(c.spare) - 1; len(*slot) == fewCalls && last >= 0 {
		*slot, c.spare = append(c.spare[last], *slot...), c.spare[:last]
	}
	*slot = append(*slot, k)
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

// fetchAhead is how many calls before its turn one's memory is fetched.
const fetchAhead = 2

// runGrain lets go of the lock meanwhile.
func (c *Clock) runGrain() {
	slot, grain := &c.wheel[c.next%wheelSize], c.next
	calls := *slot
	*slot, c.next = nil, grain+1
	if calls == nil {
		return
	}
	due := calls[:0]
	for _, k := range calls {
		if k.grain > grain {
			*slot = append(*slot, k)
		} else {
			due = append(due, k)
		}
	}
	c.mu.Unlock()
	for i := range due {
		if ahead := i + fetchAhead; ahead < len(due) && due[ahead].message != nil {
			due[ahead].message.fetch()
		}
		if k := &due[i]; k.message != nil {
			k.message.end()
		} else {
			k.f()
		}
	}
	clear(calls)
	c.mu.Lock()
	if c.pending -= len(due); len(calls) > fewCalls {
		c.spare = append(c.spare, calls[:0])
	}
}
