package publishing

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/stdio"
)

// outputTimeouts is how many times --timeout the output may wait with nothing taken.
const outputTimeouts = 360

// outputChunk is the least that a reader must take to show that it is still reading,
// after a signal or where unreadBytes cannot tell.
const outputChunk = 4 << 10

var errOutputUnread = errors.New("the output is not being read, so some outcomes were not printed")

// An impatientWriter fails once its output has taken nothing for patience, if that is not 0, or
// for interruptGrace after a signal. It leaves that write behind, which may yet happen.
type impatientWriter struct {
	out      io.Writer
	signal   context.Context
	patience time.Duration
}

// outcomeWriter waits long for a reader. --timeout is meant for the cluster,
// and a reader that fills a buffer, or a pager, takes nothing for far longer.
func outcomeWriter(signal context.Context, out io.Writer, timeout time.Duration) impatientWriter {
	return impatientWriter{out, signal, min(timeout, math.MaxInt64/outputTimeouts) * outputTimeouts}
}

func (w impatientWriter) Write(b []byte) (n int, err error) {
	for chunk := range slices.Chunk(b, outputChunk) {
		if err := w.write(slices.Clone(chunk)); err != nil {
			return n, err
		}
		n += len(chunk)
	}
	return n, nil
}

func (w impatientWriter) write(chunk []byte) error {
	written, unread := make(chan error, 1), stdio.Unread(w.out)
	go func() {
		_, err := w.out.Write(chunk)
		written <- err
	}()
	var overdue <-chan time.Time
	if w.patience > 0 {
		overdue = time.After(w.patience)
	}
	for signalled := w.signal.Done(); ; {
		select {
		case err := <-written:
			return err
		case <-signalled:
			signalled, overdue = nil, time.After(interruptGrace)
		case <-overdue:
			before := unread
			if unread = stdio.Unread(w.out); unread == before || w.signal.Err() != nil {
				return errOutputUnread
			}
			overdue = time.After(w.patience)
		}
	}
}
