package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/stdio"
)

// relayPause is how long the next batch waits for the output of the last to be taken.
const relayPause = 250 * time.Millisecond

// A relayedPosition is the position of --exec. Its command may only pass the records on into a pipe, so
// the position moves once that pipe is empty. Later batches wait for that only once the timeout has passed, and while the pipe is being read.
type relayedPosition struct {
	position *namedPosition
	out      io.Writer
	owed     client.Cursor // the command has succeeded through here, but its output has not been taken
	since    time.Time
}

var errPutOff = errors.New("the output has yet to be taken")

// store follows a run of the command that has succeeded. After errPutOff it must be called again.
func (r *relayedPosition) store(ctx context.Context, through client.Cursor) error {
	if r.owed == "" {
		r.since = time.Now()
	}
	r.owed = through
	overdue, waitsFrom, unread := time.Since(r.since) > r.position.timeout, r.since, int64(math.MaxInt64)
	err := r.settle(ctx, func() bool {
		if left := stdio.Unread(r.out); overdue && left < unread {
			waitsFrom, unread = time.Now(), left
		}
		return ctx.Err() != nil || time.Since(waitsFrom) > relayPause
	})
	if err == nil && r.owed != "" {
		return errPutOff
	}
	return err
}

// settle stores what is owed, unless it gives up before the pipe is empty.
func (r *relayedPosition) settle(ctx context.Context, givesUp func() bool) error {
	if r.position.consumer != nil && stdio.Unread(r.out) > 0 {
		if err := awaitReader(context.WithoutCancel(ctx), r.out, 0, givesUp); err != nil {
			return err
		}
		if stdio.Unread(r.out) > 0 {
			return nil
		}
	}
	through := r.owed
	r.owed = ""
	return r.position.store(ctx, through)
}

// flush stores the last position in every group.
func (r *relayedPosition) flush(ctx context.Context) error {
	if end := time.Now().Add(r.position.timeout); r.owed != "" {
		if err := r.settle(ctx, func() bool { return time.Now().After(end) }); err != nil {
			return err
		}
	}
	if r.owed != "" {
		return fmt.Errorf("nobody has read the last %d bytes that the command of --exec wrote to a pipe, so its records do not count as read; "+
			"put the whole pipeline inside --exec", stdio.Unread(r.out))
	}
	return r.position.flush(ctx)
}
