package coldlog

import (
	"fmt"
	"slices"
	"time"
)

// maxSilence is how long a store may owe a replica an answer before that replica's readers are sent to the others.
const maxSilence = 2 * time.Second

// A lane has the requests to one store, so one that hangs holds up no other. Narrow readers go first.
// Neither they nor wide ones may take more than three quarters of it, so neither waits for the other's requests to end.
type lane struct {
	narrow, wide turns
	owes         bool // the store has not answered since a request began
	since        time.Duration
}

func (l *lane) ask(now time.Duration) {
	if !l.owes {
		l.owes, l.since = true, now
	}
}

// hear follows a request that the store has answered.
func (l *lane) hear(now time.Duration) { l.owes, l.since = l.narrow.requests+l.wide.requests > 0, now }

// Silence returns an error if a Log lacks a part of a store that has long given this replica no answer. A request takes much longer to fail.
func (c *Cache) Silence(l *Log) error {
	for i := range l.needed {
		if lane := c.lanes[l.needed[i].store]; lane != nil && lane.owes && c.now()-lane.since >= maxSilence {
			return fmt.Errorf("the archive %s has not answered this replica for %v", l.needed[i].store, (c.now() - lane.since).Round(time.Second))
		}
	}
	return nil
}

// turns are the requests of one kind of reader.
type turns struct {
	queue           []job
	requests, bytes int // under way
}

func (l *lane) of(wide bool) *turns {
	if wide {
		return &l.wide
	}
	return &l.narrow
}

// add queues a request. One that goes first lets a read that has begun finish within its patience.
func (t *turns) add(j job, first bool) {
	at := len(t.queue)
	if first {
		at = 0
	}
	t.queue = slices.Insert(t.queue, at, j)
}

// next returns the turns whose first request may begin, or nil. All may take so many bytes.
func (l *lane) next(bytes int) *turns {
	if l.narrow.requests+l.wide.requests >= MaxRequests || l.narrow.bytes+l.wide.bytes >= bytes {
		return nil
	}
	for _, t := range [...]*turns{&l.narrow, &l.wide} {
		if len(t.queue) > 0 && t.requests < MaxRequests/4*3 && t.bytes < bytes/4*3 {
			return t
		}
	}
	return nil
}

func (c *Cache) laneTo(store string) *lane {
	if c.lanes[store] == nil {
		c.lanes[store] = new(lane)
	}
	return c.lanes[store]
}
