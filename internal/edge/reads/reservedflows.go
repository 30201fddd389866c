package reads

import (
	"container/heap"
	"time"
)

// A reserve's flows take turns, as they do in a wakeQueue. While one is overdue it goes first,
// and the others' turns come only as often as the reserve's wake-ups are needed.
type reserve struct {
	flows map[uint64]*reservedFlow
	byDue flowsByDue
	// A flow rests while none of it may leave. One that has ended is dropped from these when it comes first.
	ready, resting fifo[*reservedFlow]
	count          int
	turns          float64 // that its oldest are owed
	readyTurns     float64 // that the overdue owe the ready
}

type reservedFlow struct {
	lines [ranks - 1]fifo[heldWakeUp]
	count int
	due   time.Duration // when it is overdue
	place int           // in byDue
}

func (r *reserve) add(h heldWakeUp) {
	f := r.flows[h.flow]
	if f == nil {
		if f = new(reservedFlow); r.flows == nil {
			r.flows = map[uint64]*reservedFlow{}
		}
		r.flows[h.flow] = f
		r.resting.push(f)
		heap.Push(&r.byDue, f)
	}
	f.lines[max(h.listener.rank(), 1)-1].push(h)
	h.listener.reservedIn = h.flow
	r.recount(h.flow, f, 1)
}

// recount follows each change of a flow's lines.
func (r *reserve) recount(key uint64, f *reservedFlow, by int) {
	r.count += by
	if f.count += by; f.count == 0 {
		delete(r.flows, key)
		heap.Remove(&r.byDue, f.place)
		return
	}
	f.due = never
	for i, line := range f.lines {
		if len(line) > 0 {
			f.due = min(f.due, line[0].since+longestReserve[i])
		}
	}
	heap.Fix(&r.byDue, f.place)
}

func (r *reserve) length(flow uint64) int {
	if f := r.flows[flow]; f != nil {
		return f.count
	}
	return 0
}

// isShortCut reports whether a flow is under half as long as the one in which a listener waits. So that is in at most a few.
func (r *reserve) isShortCut(flow uint64, l *registered) bool {
	return 2*r.length(flow) < r.length(l.reservedIn)
}

func (r *reserve) isOverdue(now time.Duration) bool { return len(r.byDue) > 0 && r.byDue[0].due <= now }

// nextReserved returns the flow that is to be served, if any may be, and whether that is out of turn.
func (c *Core) nextReserved() (f *reservedFlow, outOfTurn bool) {
	r := &c.reserve
	for len(r.resting) > 0 && (r.resting[0].count == 0 || c.oldestLine(r.resting[0]) != nil) {
		r.ready.push(r.resting.pop())
	}
	for len(r.ready) > 0 && c.oldestLine(r.ready[0]) == nil {
		if f := r.ready.pop(); f.count > 0 {
			r.resting.push(f)
		}
	}
	switch {
	case r.isOverdue(c.now) && (r.readyTurns < 1 || len(r.ready) == 0):
		return r.byDue[0], true
	case len(r.ready) > 0:
		return r.ready[0], false
	default:
		return nil, false
	}
}

// takeReserved takes a wake-up from one end of a line, which is of the flow that nextReserved returns.
func (c *Core) takeReserved(line *fifo[heldWakeUp], from source) (h heldWakeUp) {
	r := &c.reserve
	f, outOfTurn := c.nextReserved()
	if outOfTurn {
		r.readyTurns = min(r.readyTurns, 1) + c.uses.reserveShare()
	} else {
		r.readyTurns = max(0, r.readyTurns-1)
		r.ready.push(r.ready.pop())
	}
	if from == fromOldest {
		h = line.pop()
	} else {
		h = line.popLast()
	}
	r.recount(h.flow, f, -1)
	return h
}

// flowsByDue implements heap.Interface.
type flowsByDue []*reservedFlow

func (h flowsByDue) Len() int           { return len(h) }
func (h flowsByDue) Less(i, j int) bool { return h[i].due < h[j].due }

func (h flowsByDue) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *flowsByDue) Push(x any) {
	f := x.(*reservedFlow)
	f.place, *h = len(*h), append(*h, f)
}

func (h *flowsByDue) Pop() any { return (*fifo[*reservedFlow])(h).popLast() }
