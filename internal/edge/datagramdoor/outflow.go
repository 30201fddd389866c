package datagramdoor

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Each batchesPerSender batches that wait justify one more goroutine. One sends so many in about 10 ms.
	batchesPerSender = 32
	// Beyond maxWaitingBatches, whoever brings a batch sends it.
	maxWaitingBatches = 4096
	// A smooth outflow sends at the rate at which the replies that wait would take smoothTime, and at least leastRate a second.
	smoothTime = 20 * time.Millisecond
	leastRate  = 10_000
	// It does not sleep for less than leastPause.
	leastPause = 500 * time.Microsecond
	// Only a wall clock that is corrected from beyond 2157 reaches longestPause: see steady.Stopwatch.
	longestPause = time.Second
)

// An outflow sends batches of replies in order, on as few goroutines as keep up. Replies come by the
// thousand, and all processors together would send those faster than a virtual network interface takes them.
type outflow struct {
	spawn  func(func())
	smooth atomic.Bool // the interface has dropped some all the same, so bursts are spread out

	mu      sync.Mutex
	waiting []outgoing
	replies int // in those
	senders int
	freeAt  time.Time // when a smooth outflow may send its next batch
}

type outgoing struct {
	replies int
	send    func()
}

func (o *outflow) add(replies int, send func()) {
	o.mu.Lock()
	if len(o.waiting) >= maxWaitingBatches {
		o.mu.Unlock()
		send()
		return
	}
	o.waiting, o.replies = append(o.waiting, outgoing{replies, send}), o.replies+replies
	short := len(o.waiting) > o.senders*batchesPerSender && (o.senders == 0 || o.senders < runtime.GOMAXPROCS(0))
	if short {
		o.senders++
	}
	o.mu.Unlock()
	if short {
		o.spawn(o.drain)
	}
}

func (o *outflow) drain() {
	for send, pause := o.next(); send != nil; send, pause = o.next() {
		if pause >= leastPause {
			time.Sleep(pause)
		}
		send()
	}
}

// next returns nil once the other senders have little enough to do without the caller.
func (o *outflow) next() (send func(), pause time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) <= (o.senders-1)*batchesPerSender/2 {
		o.senders--
		return nil, 0
	}
	first := o.waiting[0]
	if o.smooth.Load() {
		now, each := time.Now(), min(smoothTime/time.Duration(o.replies), time.Second/leastRate)
		pause = min(max(o.freeAt.Sub(now), -timerStep), longestPause) // it makes up for a sleep that was too long
		o.freeAt = now.Add(pause + each*time.Duration(first.replies))
	}
	o.waiting[0], o.waiting, o.replies = outgoing{}, o.waiting[1:], o.replies-first.replies
	return first.send, pause
}
