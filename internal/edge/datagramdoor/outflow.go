package datagramdoor

import (
	"runtime"
	"sync"
)

const (
	// Each batchesPerSender batches that wait justify one more goroutine. One sends so many in about 10 ms.
	batchesPerSender = 32
	// Beyond maxWaitingBatches, whoever brings a batch sends it.
	maxWaitingBatches = 4096
)

// An outflow sends batches of replies in order, on as few goroutines as keep up. Replies come by the
// thousand, and all processors together would send those faster than a virtual network interface takes them.
type outflow struct {
	spawn func(func())

	mu      sync.Mutex
	waiting []func()
	senders int
}

func (o *outflow) add(send func()) {
	o.mu.Lock()
	if len(o.waiting) >= maxWaitingBatches {
		o.mu.Unlock()
		send()
		return
	}
	o.waiting = append(o.waiting, send)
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
	for send := o.next(); send != nil; send = o.next() {
		send()
	}
}

// next returns nil once the other senders have little enough to do without the caller.
func (o *outflow) next() (send func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) <= (o.senders-1)*batchesPerSender/2 {
		o.senders--
		return nil
	}
	send, o.waiting[0], o.waiting = o.waiting[0], nil, o.waiting[1:]
	return send
}
