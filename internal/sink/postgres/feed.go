package postgres

import (
	"context"
	"errors"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/ops/consuming"
)

// A feed reads batches, and keeps the error that ends them.
type feed struct {
	consumer *client.Consumer
	tell     func(string)
	silences consuming.Silences
	losses   consuming.Losses
	pace     *pace
	rest     client.Batch // of one that was too large
	err      error
}

// next returns a batch that is no larger than a transaction should be. It reports false if none comes in time.
func (f *feed) next(ctx context.Context, patience time.Duration) (client.Batch, bool) {
	batch, ok := f.rest, true
	if f.rest = (client.Batch{}); len(batch.Records) == 0 {
		batch, ok = f.read(ctx, patience)
	}
	if most := f.pace.rows; len(batch.Records) > most {
		f.rest = batch
		batch.Records, f.rest.Records = batch.Records[:most], batch.Records[most:]
		batch.Cursor, batch.CaughtUp = batch.CursorAt(&batch.Records[most-1]), false
	}
	return batch, ok
}

func (f *feed) read(ctx context.Context, patience time.Duration) (client.Batch, bool) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	asked := time.Now()
	batch, err := f.consumer.Next(waiting)
	f.silences.Wait(time.Since(asked))
	if err != nil {
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			f.err = err
		}
		return batch, false
	}
	f.silences.Hear(batch.ServedBy)
	if notice := f.losses.Notice(&batch, time.Now()); notice != "" {
		f.tell(notice)
	}
	if batch.Hint != "" {
		f.tell("no records: " + batch.Hint)
	}
	return batch, true
}

// isSilent reports, of what next has returned, whether the cluster or one of its groups has stopped answering.
func (f *feed) isSilent(batch *client.Batch, ok bool, timeout time.Duration) bool {
	if !ok {
		return len(f.consumer.Receiving(timeout)) == 0
	}
	return f.silences.Stopped(f.consumer, batch.Awaited, timeout)
}
