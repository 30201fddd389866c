package consume

import (
	"context"
	"errors"
	"io"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/stdio"
)

const (
	// relayPause is how long the next batch waits for the output of the last to be taken.
	relayPause = 250 * time.Millisecond
	// Beyond maxOwed places, a new one replaces the last.
	maxOwed = 1024
)

// A relayedPosition is the position of --exec. Its command may only pass the records on into the journal's socket,
// so the position passes a batch once the socket has lost as many bytes as it held when the command ended.
type relayedPosition struct {
	position *namedPosition
	out      io.Writer
	owed     []owedPlace // oldest first
	unread   int64       // what the socket held at the last look
	taken    int64       // what it has been seen to lose, which is at most what its reader has taken
}

// An owedPlace is one through which the command has succeeded. It is due when so much has been taken.
type owedPlace struct {
	cursor client.Cursor
	taken  int64
}

var errPutOff = errors.New("the output has yet to be taken")

// store follows a run of the command that has succeeded. After errPutOff it must be called again.
func (r *relayedPosition) store(ctx context.Context, through client.Cursor) error {
	if r.position.consumer == nil {
		return nil
	}
	r.look()
	place, end := owedPlace{through, r.taken + r.unread}, time.Now().Add(relayPause)
	if last := len(r.owed) - 1; last >= 0 && r.owed[last].cursor == through {
		end = time.Time{}
	} else {
		r.owed = append(r.owed[:min(len(r.owed), maxOwed-1)], place)
	}
	err := r.settle(ctx, func() bool { return ctx.Err() != nil || time.Now().After(end) })
	if err == nil && len(r.owed) > 0 {
		return errPutOff
	}
	return err
}

func (r *relayedPosition) look() {
	unread := stdio.Unread(r.out)
	r.taken += max(r.unread-unread, 0)
	r.unread = unread
}

// settle waits until the socket is empty or it gives up, and stores the newest place that is due.
func (r *relayedPosition) settle(ctx context.Context, givesUp func() bool) error {
	if r.unread > 0 {
		if err := awaitReader(context.WithoutCancel(ctx), r.out, 0, func() bool { r.look(); return givesUp() }); err != nil {
			return err
		}
		r.look()
	}
	due := r.position.stored
	for ; len(r.owed) > 0 && r.owed[0].taken <= r.taken; r.owed = r.owed[1:] {
		due = r.owed[0].cursor
	}
	return r.position.store(ctx, due)
}

// flush stores the last position in every group.
func (r *relayedPosition) flush(ctx context.Context) error {
	if end := time.Now().Add(r.position.timeout); len(r.owed) > 0 {
		if err := r.settle(ctx, func() bool { return time.Now().After(end) }); err != nil {
			return err
		}
	}
	if len(r.owed) > 0 {
		return errors.New("nobody has read the last of what the command of --exec wrote to a socket, so its records do not count as read; " +
			"put the whole pipeline inside --exec")
	}
	return r.position.flush(ctx)
}
