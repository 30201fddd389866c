package client

import (
	"cmp"
	"context"
	"fmt"
)

// LastAppliedTag asks the cluster for the Tag of this credential's latest record
// that has one, and returns 0 if there is none. It first waits, as [Client.Flush]
// does, for every write that is queued or in the outbox. Neither those nor any write
// from an earlier client can take effect after it has returned. So a gateway that
// may have lost its outbox calls it first, and then publishes what follows that tag.
//
// It waits a few seconds if the credential's last session was active just now.
func (c *Client) LastAppliedTag(ctx context.Context) (uint64, error) {
	if err := c.Flush(ctx); err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closing {
		return 0, cmp.Or(c.cause, ErrClosed)
	}
	c.core.AskTag()
	c.kick()
	err := c.await(ctx, func() bool { _, done := c.core.LastTag(); return done })
	switch last, _ := c.core.LastTag(); {
	case err != nil:
		return 0, err
	case last.Forgotten:
		return 0, fmt.Errorf("the last tag: %w", ErrUnknown)
	default:
		return last.Tag, nil
	}
}
