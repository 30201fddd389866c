package mqttdoor

import (
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/internal/base/acked"
)

// closure is what the end of a client's socket shows: see mqttconn.Config.ReadAll.
type closure struct {
	closing     atomic.Bool
	writing     sync.Mutex  // is held during a write, which never waits for the peer
	readAll     atomic.Bool // the peer had read all that the kernel had been given
	writeFailed atomic.Bool
}

func (c *closure) hasReadAll() bool { return c.readAll.Load() && !c.writeFailed.Load() }

func (c *client) closeSocket() {
	if acked.AllRead(c.socket) {
		c.writing.Lock()
		defer c.writing.Unlock()
		c.readAll.Store(!c.socket.Backlogged() && acked.AllRead(c.socket))
	}
	_ = c.accepted.Close()
}
