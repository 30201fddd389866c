package reads

import (
	"container/heap"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Each command wakes a listener and has it register again. Neither moves it in the heap,
// which would miss the cache at each of twenty levels: see registered.due and listeners.repeats.

// A repeat is the next copy of a wake-up. It is void unless its time is still the listener's repeatAt.
type repeat struct {
	listener *registered
	at       time.Duration
}

func (c *Core) repeatLater(l *registered) {
	l.repeatAt = c.now + wakeGaps[l.copies]
	c.listeners.repeats[l.copies].push(repeat{l, l.repeatAt})
	l.copies, l.news.MayBeQuiet = l.copies+1, false
}

// runListenerTimers repeats wake-ups, and ends the registrations whose time is up.
func (c *Core) runListenerTimers() {
	ls := &c.listeners
	for i := range ls.repeats {
		for list := &ls.repeats[i]; len(*list) > 0 && (*list)[0].at <= c.now; {
			if r := list.pop(); r.listener.repeatAt == r.at {
				c.repeatNews(r.listener)
			}
		}
	}
	for len(ls.timers) > 0 && ls.timers[0].due <= c.now {
		switch l := ls.timers[0]; {
		case l.stem == nil: // it ends with its last wake-up
			ls.setDue(l, c.now+wire.MaxListen)
		case c.now < l.ends:
			ls.setDue(l, l.ends)
		default:
			l.waker.Tell(wire.News{Result: wire.OK})
			ls.remove(l)
		}
	}
}

func (ls *listeners) setDue(l *registered, due time.Duration) {
	l.due = due
	heap.Fix(&ls.timers, int(l.timer))
}

// listenerTimers is a heap by when each listener is next due.
type listenerTimers []*registered

func (t listenerTimers) Len() int           { return len(t) }
func (t listenerTimers) Less(i, j int) bool { return t[i].due < t[j].due }

func (t listenerTimers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].timer, t[j].timer = int32(i), int32(j)
}

func (t *listenerTimers) Push(x any) {
	l := x.(*registered)
	l.timer, *t = int32(len(*t)), append(*t, l)
}

func (t *listenerTimers) Pop() any {
	last := len(*t) - 1
	(*t)[last], *t = nil, (*t)[:last]
	return nil
}
