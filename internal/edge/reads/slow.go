package reads

import (
	"container/list"
	"time"

	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/wire"
)

// While readers wait for room, an answer may have its room for dropAfter. If its bytes are still moving
// then, it goes to a room of its own, and stays until it has stalled as an upload does. So slow readers
// finish, as many as fit, and a crowd of them keeps no quick one waiting.
const (
	dropAfter = 2 * time.Second
	maxSlow   = 64 << 20
)

type slowRoom struct {
	answers list.List // of *Answer, in the order in which they are looked at
	bytes   int
}

func (c *Core) lacksRoom() bool { return len(c.queued) > 0 && c.held-c.leaving > wire.MaxFetchRoom*3/4 }

// dropStalled makes room for those who wait.
func (c *Core) dropStalled() {
	for c.lacksRoom() && c.untaken.Len() > 0 {
		a := c.untaken.Front().Value.(*Answer)
		if c.now-a.since < dropAfter {
			return
		}
		c.untaken.Remove(a.untaken)
		if a.Small() || !c.moves(a) || !c.findSlowRoom(a.bytes) {
			c.leaving += a.bytes
			c.drop(a)
			continue
		}
		c.held, c.slow.bytes = c.held-a.bytes, c.slow.bytes+a.bytes
		a.slow, a.untaken = true, c.slow.answers.PushBack(a)
	}
}

// findSlowRoom reports whether so many bytes fit. If not, it drops an answer that has stalled, for the next to ask.
func (c *Core) findSlowRoom(bytes int) bool {
	if c.slow.bytes+bytes <= maxSlow {
		return true
	}
	if next := c.slow.answers.Front(); next != nil {
		if a := next.Value.(*Answer); c.moves(a) {
			c.slow.answers.MoveToBack(next)
		} else {
			c.slow.answers.Remove(next)
			c.drop(a)
		}
	}
	return false
}

// moves reports whether an answer's bytes are leaving fast enough.
func (c *Core) moves(a *Answer) bool {
	acked := max(a.acked, a.client.sink.Acked())
	a.until, a.acked = c.now+upload.Patience(a.until-c.now, int(acked-a.acked)), acked
	return a.until >= c.now
}

func (c *Core) drop(a *Answer) {
	a.untaken = nil
	c.stats.Dropped++
	a.client.sink.Drop()
}
