package consume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/ops/consuming"
)

// commitPeriod is how often consume stores a named position while it writes to a file.
const commitPeriod = time.Second

// A namedPosition stores a consumer's position in the cluster. One without a consumer stores nothing.
type namedPosition struct {
	consumer *client.Consumer
	timeout  time.Duration
	patient  bool // it outlasts any outage
	stored   client.Cursor
}

// store moves the position. The end of ctx leaves it one more timeout to do that.
func (p *namedPosition) store(ctx context.Context, cursor client.Cursor) error {
	for p.consumer != nil && cursor != p.stored {
		err := p.call(ctx, func(ctx context.Context) error { return p.consumer.CommitCursor(ctx, cursor) })
		switch {
		case err == nil:
			p.stored = cursor
		case errors.Is(err, client.ErrUnread):
			return fmt.Errorf("the position has not moved: %w. Read them without --since, or give them up with --discard", err)
		case !p.patient || !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil:
			return fmt.Errorf("store position %s: %w", cursor, err)
		}
	}
	return nil
}

// call waits for as long as answers are arriving, since its own lies behind those, or until one timeout after the end of ctx.
func (p *namedPosition) call(ctx context.Context, call func(context.Context) error) error {
	return consuming.UnlessSilent(ctx, p.consumer, p.timeout, func(attempt context.Context) error {
		deadline, _ := attempt.Deadline()
		attempt, cancel := context.WithDeadline(context.WithoutCancel(attempt), deadline)
		defer cancel()
		return call(attempt)
	})
}

// flush waits for any group whose commit store did not wait for.
func (p *namedPosition) flush(ctx context.Context) error {
	if p.consumer == nil {
		return nil
	}
	if err := p.call(ctx, p.consumer.Flush); err != nil {
		return fmt.Errorf("store position %s: %w", p.stored, err)
	}
	return nil
}

// A positionKeeper is a destination that moves a named position over what has been written,
// which for a file means over what has reached its disk.
type positionKeeper struct {
	io.Writer
	position *namedPosition
	written  atomic.Pointer[client.Cursor] // nil once it has been taken for storing
}

func (k *positionKeeper) endBatch(through client.Cursor, _ bool) error {
	k.written.Store(&through)
	return nil
}

func (*positionKeeper) due() time.Time { return time.Time{} }

// run stores the position now and then, until the reading ends. After an error the keeper must not be
// used again, since a second sync could succeed for data that is lost.
func (k *positionKeeper) run(ctx context.Context, reading <-chan struct{}) error {
	ticker := time.NewTicker(commitPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-reading:
			return nil
		case <-ticker.C:
		}
		if err := k.store(ctx); err != nil {
			return err
		}
	}
}

func (k *positionKeeper) store(ctx context.Context) error {
	cursor := k.written.Swap(nil)
	if cursor == nil || *cursor == k.position.stored {
		return nil
	}
	if file, ok := k.Writer.(*outputFile); ok {
		if err := file.secure(); err != nil {
			return err
		}
	}
	return k.position.store(ctx, *cursor)
}

// finish stores the last position in every group.
func (k *positionKeeper) finish(ctx context.Context) error {
	if err := k.store(ctx); err != nil {
		return err
	}
	return k.position.flush(ctx)
}
