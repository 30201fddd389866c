package client

import (
	"context"
	"errors"

	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/proto/cursor"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Commit raises the named position to through, a [Batch.Through] or a
// [Record.Commit]. It never lowers it. After an error the position may or may
// not have moved, and repeating the call is safe.
func (c *Consumer) Commit(ctx context.Context, through uint64) error {
	return c.operate(ctx, &consumer.Operation{Op: wire.PositionAdvance, Commit: wire.Commit(through)})
}

// CommitCursor is Commit, for a [Batch.Cursor] or the result of [Batch.CursorAt].
func (c *Consumer) CommitCursor(ctx context.Context, through Cursor) error {
	place, err := cursor.Parse(string(through))
	if err != nil || len(place.After) == 0 {
		return err
	}
	return c.Commit(ctx, uint64(place.After[0]))
}

// DeletePosition removes the named position, which then holds back retention
// no more.
func (c *Consumer) DeletePosition(ctx context.Context) error {
	return c.operate(ctx, &consumer.Operation{Op: wire.PositionDelete})
}

func (c *Consumer) operate(ctx context.Context, op *consumer.Operation) error {
	if c.cfg.Name == "" {
		return errors.New("the consumer has no named position")
	}
	err := c.await(ctx, func() { c.core.Operate(op) }, func() (bool, error) { return op.Done, op.Err })
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.core.Abandon(op); !c.closed {
			c.drive()
		}
	}
	return err
}
