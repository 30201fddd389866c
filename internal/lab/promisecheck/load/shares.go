package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

const shares = 3

// A worker reads a named share.
type worker struct {
	history.Shift
	consumer *client.Consumer
	cursor   client.Cursor
	through  uint64
}

func (r *run) sharesName() string { return r.name + "-shares" }

// workShare reads a share until ctx ends, with one worker after another. Each is still
// running when the next begins, and tries a last commit once that one has a batch.
func (r *run) workShare(ctx context.Context, share int, f *follower) error {
	var last *worker
	for ctx.Err() == nil {
		consumer, err := r.newConsumer(client.ConsumerConfig{
			Edges: r.cluster.Edges, Prefix: r.header.Prefix + ownTopics, Name: r.sharesName(), Share: client.Share{Index: share, Count: shares},
		})
		if err != nil {
			return err
		}
		w := &worker{Shift: history.Shift{Share: share, Prefix: ownTopics}, consumer: consumer}
		err = r.takeBatch(ctx, w, f)
		if last != nil {
			r.dismiss(ctx, last, err == nil && last.through > last.Tried)
		}
		last = w
		for end := time.Now().Add(rand.N(3 * time.Second)); err == nil && time.Now().Before(end); {
			if rand.IntN(20) == 0 {
				err = w.commit(ctx)
			}
			err = errors.Join(err, r.takeBatch(ctx, w, f))
		}
		if err != nil && ctx.Err() == nil {
			r.dismiss(ctx, last, false)
			return err
		}
	}
	if last != nil {
		r.dismiss(ctx, last, false)
	}
	return nil
}

// takeBatch reads up to the next batch of the run's group.
func (r *run) takeBatch(ctx context.Context, w *worker, f *follower) error {
	for {
		batch, err := w.consumer.Next(ctx)
		if err != nil {
			return err
		}
		if batch.ServedBy == max(0, batch.Groups-1) {
			reading := history.Reading{Records: w.Records}
			r.extend(&reading, batch)
			w.Records, w.cursor, w.through = reading.Records, batch.Cursor, batch.Through
			f.reached.Store(max(f.reached.Load(), batch.Through))
			return nil
		}
	}
}

func (w *worker) commit(ctx context.Context) error {
	w.Tried = w.through
	err := errors.Join(w.consumer.CommitCursor(ctx, w.cursor), w.consumer.Flush(ctx))
	if err == nil {
		w.Committed = w.through
	}
	return err
}

func (r *run) dismiss(ctx context.Context, w *worker, replaced bool) {
	if replaced {
		tried, committed := w.Tried, w.Committed
		err := w.commit(ctx)
		w.Tried, w.Committed = tried, committed // it must have no effect
		w.Outlived, w.Fenced = ctx.Err() == nil, errors.Is(err, client.ErrFenced)
	}
	_ = w.consumer.Close()
	r.log.Add(history.Event{Shift: &w.Shift})
}

func (r *run) deleteShares(ctx context.Context) error {
	return r.cluster.Command(ctx, nil, "consumers", "delete", r.sharesName(), "--timeout", r.Settle.String())
}
