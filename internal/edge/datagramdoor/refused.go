package datagramdoor

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge/datagrams"
)

// Replies that a full interface refuses are offered again, the newest first, and priority credentials' before those.
// In the order of their age every reply would be late, so every gateway would repeat its request. This way most come in time.
const (
	offerEvery = time.Millisecond
	// One is dropped after refusedLife, or when maxRefused of its class are newer. Its gateway has asked again by then.
	refusedLife = 4 * time.Second
	maxRefused  = 1 << 16
)

// A letter is a sealed reply.
type letter struct {
	datagram []byte
	route    datagrams.Route
	since    time.Duration // its first refusal, or 0
}

// refused holds the replies that wait for the interface.
type refused struct {
	spawn func(func())
	// offer sends up to batchSize, and returns how many the interface has not refused.
	offer func([]letter) int

	count  atomic.Uint64 // of all that have had to wait
	urgent atomic.Bool   // a priority credential's waits

	mu       sync.Mutex
	watch    steady.Stopwatch
	stacks   [2][]letter // priority credentials', and the rest; the oldest first
	offering bool
}

// send sends replies now or later, and keeps none of their memory.
func (r *refused) send(letters []letter) {
	if !r.urgent.Load() {
		letters = letters[r.offer(letters):]
	}
	if len(letters) == 0 {
		return
	}
	r.count.Add(uint64(len(letters)))
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.offering {
		r.offering, r.watch = true, steady.NewStopwatch()
		r.spawn(r.run)
	}
	now := r.watch.Elapsed()
	for _, l := range letters {
		l.datagram, l.since = slices.Clone(l.datagram), now
		r.push(l)
	}
}

func (r *refused) push(l letter) {
	stack := &r.stacks[1]
	if l.route.Priority {
		stack = &r.stacks[0]
		r.urgent.Store(true)
	}
	*stack = append((*stack)[max(0, len(*stack)+1-maxRefused):], l)
}

// run offers them until none is left.
func (r *refused) run() {
	for more := true; more; {
		time.Sleep(offerEvery)
		for full := false; more && !full; {
			more, full = r.offerNewest()
		}
	}
}

// offerNewest holds the lock through its system call, which does not block. So no reply that is refused meanwhile gets buried.
func (r *refused) offerNewest() (more, full bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for class, now := 0, r.watch.Elapsed(); class < len(r.stacks); class++ {
		stack := r.stacks[class]
		for len(stack) > 0 && now-stack[0].since > refusedLife {
			stack[0], stack = letter{}, stack[1:]
		}
		newest := stack[max(0, len(stack)-batchSize):]
		slices.Reverse(newest)
		sent := r.offer(newest)
		slices.Reverse(newest)
		clear(stack[len(stack)-sent:])
		r.stacks[class] = stack[:len(stack)-sent]
		if r.urgent.Store(len(r.stacks[0]) > 0); len(newest) > 0 {
			return true, sent < len(newest)
		}
	}
	r.stacks, r.offering = [2][]letter{}, false
	return false, false
}
