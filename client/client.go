package client

import (
	"context"
	"errors"
)

// A Client publishes under one credential. It is safe for concurrent use.
type Client struct{}

// New returns a client at once, and connects in the background.
func New(cfg Config) (*Client, error) { return nil, errors.ErrUnsupported }

// Dial is [New], and then waits until an edge has greeted the client.
func Dial(ctx context.Context, cfg Config) (*Client, error) { return nil, errors.ErrUnsupported }

// Publish appends one record and waits for its acknowledgement.
func (c *Client) Publish(ctx context.Context, topic string, payload []byte) (Result, error) {
	return Result{}, errors.ErrUnsupported
}

// PublishAsync queues a write, waiting only while the queue is full. If it
// returns nil, done is called once with the outcome. The payload must not
// change until then. Callbacks run one at a time, in the order of the writes,
// never inside PublishAsync; they may call PublishAsync but must not block.
// PublishAsync and LinkUp never call the Transport on the caller's goroutine.
func (c *Client) PublishAsync(ctx context.Context, w Write, done func(Result, error)) error {
	return errors.ErrUnsupported
}

// Register asks for a session without writing, and returns at the first grant
// or refusal (ErrBusy). Publishing does not need it.
func (c *Client) Register(ctx context.Context) (session uint64, err error) {
	return 0, errors.ErrUnsupported
}

// Sync waits until every write queued so far is in the outbox.
func (c *Client) Sync(ctx context.Context) error { return errors.ErrUnsupported }

// Flush waits until every write queued so far has finished.
func (c *Client) Flush(ctx context.Context) error { return errors.ErrUnsupported }

// LastTag returns the Tag of the newest write that the outbox has stored.
func (c *Client) LastTag() uint64 { return 0 }

// LinkUp tells the client that the network is back. It replaces its connection
// at once and forgets its back-off.
func (c *Client) LinkUp() {}

// Stats returns the client's counters. It also works after Close or Kill.
func (c *Client) Stats() Stats { return Stats{} }

// Close waits for queued writes, gives up the session and disconnects.
func (c *Client) Close(ctx context.Context) error { return errors.ErrUnsupported }

// Kill stops the client with no goodbye: it sends nothing more and closes its
// Conn. It waits for a running callback, so do not call it from one, or under a
// lock that one takes. Afterwards each queued write has either had its callback
// or is in the outbox, never both, and no callback follows.
func (c *Client) Kill() {}
