package coldlog

import "slices"

// A lane has the requests to one store, so one that hangs holds up no other. Narrow readers go first.
// Neither they nor wide ones may take more than three quarters of it, so neither waits for the other's requests to end.
type lane struct{ narrow, wide turns }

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
