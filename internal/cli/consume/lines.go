package consume

import (
	"context"
	"io"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/cli"
)

// A destination takes records as lines.
type destination interface {
	io.Writer
	// endBatch says that it has been given every record up to a place, and whether it must not wait for more.
	endBatch(through client.Cursor, urgent bool) error
	// due returns when an urgent endBatch must come if no further batch has, or zero if it holds no records back.
	due() time.Time
}

// A plainOutput is a destination that moves no position.
type plainOutput struct{ io.Writer }

func (plainOutput) endBatch(client.Cursor, bool) error { return nil }
func (plainOutput) due() time.Time                     { return time.Time{} }

// A lineWriter writes records as lines.
type lineWriter struct {
	to      destination
	stdout  io.Writer // where the destination writes to; nil for --exec
	stderr  io.Writer
	gateway bool
	behind  *writeBehind  // if set, the destination gets everything through it
	lines   []byte        // those that have yet to be written
	through client.Cursor // where the last batch ended
}

// write takes the first records of a batch. The caller then ends the batch.
func (w *lineWriter) write(ctx context.Context, batch *client.Batch, records []client.Record, format recordFormat) (err error) {
	for i := 0; i < len(records) && err == nil; i++ {
		if w.gateway && !records[i].Expires.IsZero() {
			err = w.writeAlone(ctx, batch, i, format)
		} else if w.lines = format(w.lines, &records[i]); len(w.lines) >= cli.WriteBytes {
			err = w.flush()
		}
	}
	return err
}

// writeAlone hands over a command that will expire. It is judged once all earlier
// records have been taken, so that it cannot expire while it waits behind them.
func (w *lineWriter) writeAlone(ctx context.Context, batch *client.Batch, i int, format recordFormat) error {
	r, before := &batch.Records[i], w.through
	if i > 0 {
		before = batch.CursorAt(&batch.Records[i-1])
	}
	if before != "" {
		if err := w.endBatch(before, true); err != nil {
			return err
		}
	}
	line := format(nil, r)
	if err := awaitReader(ctx, w.stdout, len(line), r.Stale); err != nil {
		return err
	}
	if r.Stale() {
		tellExpired(w.stderr, r)
		return nil
	}
	w.lines = append(w.lines, line...)
	return w.endBatch(batch.CursorAt(r), true)
}

func (w *lineWriter) flush() (err error) {
	if len(w.lines) > 0 && w.behind != nil {
		w.lines, err = w.behind.take(w.lines)
	} else if len(w.lines) > 0 {
		_, err = w.to.Write(w.lines)
	}
	w.lines = w.lines[:0]
	return err
}

func (w *lineWriter) endBatch(through client.Cursor, urgent bool) error {
	if err := w.flush(); err != nil {
		return err
	}
	if w.through = through; w.behind != nil {
		return w.behind.endBatch(through, urgent)
	}
	return w.to.endBatch(through, urgent)
}
