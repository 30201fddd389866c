package consume

import (
	"io"
	"sync"
	"sync/atomic"

	"corvale.example/harrowgate/client"
)

// queuedPieces of about cli.WriteBytes may wait to be written.
const queuedPieces = 4

// A writeBehind gives a destination its lines on a goroutine of its own, so that the next are made meanwhile.
// The destination gets the same calls in the same order, and none after one has failed. It must hold no records back.
type writeBehind struct {
	to      destination
	queue   chan piece
	spare   chan []byte
	pending sync.WaitGroup
	failure atomic.Pointer[error]
}

// A piece is lines, or else the end of a batch.
type piece struct {
	lines   []byte
	through client.Cursor
	urgent  bool
}

// newWriteBehind returns one that must be closed. It calls failed as soon as the destination fails.
func newWriteBehind(to destination, failed func()) *writeBehind {
	w := &writeBehind{to: to, queue: make(chan piece, queuedPieces), spare: make(chan []byte, queuedPieces+2)}
	go func() {
		for p := range w.queue {
			if w.err() == nil {
				if err := w.give(p); err != nil {
					w.failure.Store(&err)
					failed()
				}
			}
			w.pending.Done()
		}
	}()
	return w
}

func (w *writeBehind) give(p piece) error {
	if p.lines == nil {
		return w.to.endBatch(p.through, p.urgent)
	}
	_, err := w.to.Write(p.lines)
	w.spare <- p.lines[:0]
	return err
}

func (w *writeBehind) err() error {
	if err := w.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (w *writeBehind) add(p piece) {
	w.pending.Add(1)
	w.queue <- p
}

// take keeps the lines, and returns memory for the next. Its error may be that of earlier ones.
func (w *writeBehind) take(lines []byte) (next []byte, _ error) {
	w.add(piece{lines: lines})
	select {
	case next = <-w.spare:
	default:
	}
	return next, w.err()
}

// endBatch waits for all that has been taken, if it is urgent.
func (w *writeBehind) endBatch(through client.Cursor, urgent bool) error {
	if w.add(piece{through: through, urgent: urgent}); urgent {
		w.pending.Wait()
	}
	return w.err()
}

// A noteWriter writes once the lines before it have been written, since the two may go to one pipe.
type noteWriter struct {
	lines *writeBehind
	to    io.Writer
}

func (n noteWriter) Write(note []byte) (int, error) {
	n.lines.pending.Wait()
	return n.to.Write(note)
}

// close waits for all that has been taken.
func (w *writeBehind) close() error {
	close(w.queue)
	w.pending.Wait()
	return w.err()
}
