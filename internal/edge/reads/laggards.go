package reads

import "time"

// laggardsEvery is how often laggards are looked at while the feed stays behind.
const laggardsEvery = 500 * time.Millisecond

// laggards are the gateways whose collects found no record in a feed that is far behind, and so cannot be told that they have
// caught up. There may be tens of thousands. Looking at each after every answer and barrier would keep the feed from catching up.
type laggards struct {
	readers []*reader
	due     time.Duration
}

func (l *laggards) add(r *reader) {
	if !r.lagging {
		r.lagging, l.readers = true, append(l.readers, r)
	}
}

func (c *Core) stepLaggards() {
	l := &c.laggards
	if c.feed.behind && c.now < l.due {
		return
	}
	readers := l.readers
	l.readers, l.due = nil, c.now+laggardsEvery
	for _, r := range readers {
		r.lagging = false
	}
	c.stepAll(readers)
}
