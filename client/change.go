package client

import (
	"context"
	"sync"
)

// A change is a condition variable whose wait also ends with a context. Its
// methods are called with its owner's lock held.
type change struct {
	next chan struct{} // closed at the next broadcast; nil while nobody waits
}

// wait releases mu until the next broadcast, or the end of ctx.
func (c *change) wait(ctx context.Context, mu sync.Locker) {
	if c.next == nil {
		c.next = make(chan struct{})
	}
	next := c.next
	mu.Unlock()
	defer mu.Lock()
	select {
	case <-next:
	case <-ctx.Done():
	}
}

func (c *change) broadcast() {
	if c.next != nil {
		close(c.next)
		c.next = nil
	}
}
