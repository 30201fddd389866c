package client

import (
	"context"
	"time"
)

// knockTimeout ends a knock before the next is due.
const knockTimeout = 5 * time.Second

// A knocker is a transport that can tell whether an edge listens, without a handshake.
type knocker interface {
	knock(ctx context.Context, addr string) error
}

func (t *TLSTransport) knock(ctx context.Context, addr string) error {
	dial := t.DialContext
	if dial == nil {
		dial = hostNames.Dial
	}
	raw, err := dial(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	return raw.Close()
}

// knock tells the core if an edge listens.
func (c *Client) knock(transport knocker, addr string) {
	ctx, cancel := context.WithTimeout(context.Background(), knockTimeout)
	defer cancel()
	if transport.knock(ctx, addr) != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.core.Knocked(c.now())
	c.kick()
}
