// Package eventqueue orders the events of a simulation.
package eventqueue

import "time"

// A Queue holds values until their times. Those with the same time leave in the order
// in which they came. The zero value is empty.
//
// It is a heap of its own, because container/heap would allocate for each value, and
// that is most of what a simulation does.
type Queue[T any] struct {
	events []event[T]
	pushed uint64
}

type event[T any] struct {
	at    time.Duration
	seq   uint64
	value T
}

func (e *event[T]) before(o *event[T]) bool { return e.at < o.at || e.at == o.at && e.seq < o.seq }

// Push adds a value that is due at a time.
func (q *Queue[T]) Push(at time.Duration, value T) {
	q.pushed++
	e := event[T]{at, q.pushed, value}
	q.events = append(q.events, e)
	i := len(q.events) - 1
	for ; i > 0 && e.before(&q.events[(i-1)/2]); i = (i - 1) / 2 {
		q.events[i] = q.events[(i-1)/2]
	}
	q.events[i] = e
}

// Due reports whether any value's time is at or before the given one.
func (q *Queue[T]) Due(by time.Duration) bool { return len(q.events) > 0 && q.events[0].at <= by }

// Pop removes the earliest value. The queue must not be empty.
func (q *Queue[T]) Pop() (at time.Duration, value T) {
	n := len(q.events) - 1
	first, last := q.events[0], q.events[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && q.events[child+1].before(&q.events[child]) {
			child++
		}
		if !q.events[child].before(&last) {
			break
		}
		q.events[i], i = q.events[child], child
	}
	q.events[i] = last
	q.events[n] = event[T]{}
	q.events = q.events[:n]
	return first.at, first.value
}
