package streamdoor

import (
	"sync"
	"sync/atomic"
)

// The classes of streams, in the order in which they are read.
const (
	priorityClass = iota
	ordinaryClass
	backlogClass
	classCount
)

// reservedShare is the part of each turn that is kept for the backlogs.
const reservedShare = 8

// ready holds the streams that have input and await a reader. When the edge's own
// processors are the limit, this is where requests queue.
type ready struct {
	mu     sync.Mutex
	queues [classCount][]*stream
	count  atomic.Int32
}

func (r *ready) len() int { return int(r.count.Load()) }

// add takes a claimed stream. The caller holds r.mu.
func (r *ready) add(st *stream) {
	class := ordinaryClass
	if st.backlogged || st.partial.missing > 0 && !st.identity.Priority {
		class = backlogClass
	} else if st.identity.Priority {
		class = priorityClass
	}
	r.queues[class] = append(r.queues[class], st)
	r.count.Add(1)
}

// take appends one reader's next turn, which is empty if no stream is ready.
func (r *ready) take(turn []*stream) []*stream {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := r.len()
	if size >= streamsPerReader+streamsPerReader/2 {
		size = streamsPerReader
	}
	reserved := min(len(r.queues[backlogClass]), size/reservedShare)
	for class, queue := range r.queues {
		if class == backlogClass {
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
