package polled

import (
	"sync"
	"sync/atomic"
)

// reservedShare is the part of each turn that is kept for the backlogs.
const reservedShare = 8

// ready holds the clients that have input and await a reader. When the edge's own
// processors are the limit, this is where requests queue.
type ready[C Client] struct {
	mu     sync.Mutex
	queues [classCount][]C
	count  atomic.Int32
}

func (r *ready[C]) len() int { return int(r.count.Load()) }

// add takes a claimed client. The caller holds r.mu.
func (r *ready[C]) add(c C) {
	class := c.Class()
	r.queues[class] = append(r.queues[class], c)
	r.count.Add(1)
}

// take appends one reader's next turn, which is empty if no client is ready.
func (r *ready[C]) take(turn []C) []C {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := r.len()
	if size >= clientsPerReader+clientsPerReader/2 {
		size = clientsPerReader
	}
	reserved := min(len(r.queues[Backlog]), size/reservedShare)
	for class, queue := range r.queues {
		if class == int(Backlog) {
			reserved = 0
		}
		n := min(len(queue), size-reserved-len(turn))
		turn = append(turn, queue[:n]...)
		clear(queue[:n])
		if n < len(queue) {
			r.queues[class] = queue[n:]
		} else {
			r.queues[class] = queue[:0]
		}
	}
	r.count.Add(int32(-len(turn)))
	return turn
}
