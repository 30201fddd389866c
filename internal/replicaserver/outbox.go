package replicaserver

import "sync"

// An outbox holds the bytes that wait for one connection's writer, so that no
// sender ever waits for the network.
type outbox struct {
	limit int
	wake  chan struct{}
	sent  func(part []byte) // if set, it is given each part that has been written

	mu    sync.Mutex
	parts [][]byte
	bytes int // queued or being written
}

func newOutbox(limit int) *outbox { return &outbox{limit: limit, wake: make(chan struct{}, 1)} }

// put queues all the parts, which must not change afterwards, or none of them
// if the outbox has reached its limit.
func (o *outbox) put(parts ...[]byte) bool {
	o.mu.Lock()
	room := o.bytes < o.limit
	if room {
		o.parts = append(o.parts, parts...)
		o.bytes += totalSize(parts)
	}
	o.mu.Unlock()
	signal(o.wake)
	return room
}

// drain writes what is queued, as it comes, until a write fails or done closes.
func (o *outbox) drain(c *conn, done <-chan struct{}) error {
	var parts [][]byte
	written := 0
	for {
		o.mu.Lock()
		parts, o.parts = o.parts, parts[:0]
		o.bytes -= written
		o.mu.Unlock()
		if written = totalSize(parts); written > 0 {
			if err := c.send(parts...); err != nil {
				return err
			}
			for i := 0; o.sent != nil && i < len(parts); i++ {
				o.sent(parts[i])
			}
			clear(parts)
			continue
		}
		select {
		case <-done:
			return nil
		case <-o.wake:
		}
	}
}

func totalSize(parts [][]byte) (size int) {
	for _, p := range parts {
		size += len(p)
	}
	return size
}
