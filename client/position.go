package client

import (
	"context"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Commit raises the named position to through, a [Batch.Through] or a
// [Record.Commit]. It never lowers it. After an error the position may or may
// not have moved, and repeating the call is safe.
func (c *Consumer) Commit(ctx context.Context, through uint64) error {
	return c.changePosition(ctx, wire.PositionAdvance, through)
}

// DeletePosition removes the named position, which then holds back retention
// no more.
func (c *Consumer) DeletePosition(ctx context.Context) error {
	return c.changePosition(ctx, wire.PositionDelete, 0)
}

func (c *Consumer) changePosition(ctx context.Context, op wire.PositionOp, commit uint64) error {
	if c.cfg.Name == "" {
		return errors.New("the consumer has no named position")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	c.positionsMu.Lock()
	defer c.positionsMu.Unlock()
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	if op == wire.PositionAdvance && !c.opened.Load() {
		if _, err := c.position(ctx, &c.positions, wire.PositionOpen, c.cfg.After); err != nil {
			return err
		}
	}
	_, err := c.position(ctx, &c.positions, op, commit)
	return err
}

// position performs one operation and returns the position after it.
func (c *Consumer) position(ctx context.Context, x *exchange, op wire.PositionOp, commit uint64) (uint64, error) {
	for refusals := 0; ; refusals++ {
		frame, err := x.ask(ctx, 0, wire.TypePositioned, func(id uint64) []byte {
			return (&wire.Position{ID: id, Op: op, Commit: commit, Name: []byte(c.cfg.Name), Prefix: []byte(c.cfg.Prefix)}).Append(nil)
		})
		if err != nil {
			return 0, err
		}
		var m wire.Positioned
		if err := m.Decode(wire.Frame(*frame).Body()); err != nil {
			return 0, err
		}
		if m.Result == wire.OK {
			c.opened.Store(true)
			return m.Commit, nil
		}
		if m.Result != wire.RetryLater {
			return 0, fmt.Errorf("position %q: %w", c.cfg.Name, positionError(m.Result, commit))
		}
		if err := x.backOff(ctx, refusals); err != nil {
			return 0, err
		}
	}
}

func positionError(result wire.Result, commit uint64) error {
	switch result {
	case wire.NotFound:
		return errors.New("it has been deleted")
	case wire.Conflict:
		return errors.New("it exists with another prefix")
	case wire.Invalid:
		return fmt.Errorf("the cluster has not reached commit number %d", commit)
	case wire.Truncated:
		return ErrTruncated
	case wire.Refused:
		return errors.New("the cluster holds as many positions as it may")
	}
	return fmt.Errorf("%w: %s", ErrRejected, result)
}
