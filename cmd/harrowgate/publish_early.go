package main

import (
	"io"
	"sync/atomic"
	"time"
)

// At most earlyChunks reads of earlyChunkSize bytes are made before the clients have connected.
const (
	earlyChunks    = 64
	earlyChunkSize = 1 << 10
)

// An earlyInput begins to read while the clients are still connecting, and notes when
// each part arrived. So a line's deadline counts the time spent connecting.
type earlyInput struct {
	input  io.Reader
	chunks chan chunk // closed once reading ahead has ended
	wanted atomic.Bool
	last   chunk // what is left of the latest one; zero once they are used up
}

type chunk struct {
	data []byte
	err  error
	at   time.Time
}

// readEarly leaves a goroutine behind if the input stays silent, since a read of it cannot be interrupted.
func readEarly(input io.Reader) *earlyInput {
	e := &earlyInput{input: input, chunks: make(chan chunk, earlyChunks)}
	go func() {
		defer close(e.chunks)
		for range earlyChunks {
			data := make([]byte, earlyChunkSize)
			n, err := input.Read(data)
			e.chunks <- chunk{data[:n], err, time.Now()}
			if err != nil || e.wanted.Load() {
				return
			}
		}
	}()
	return e
}

func (e *earlyInput) Read(b []byte) (int, error) {
	e.wanted.Store(true)
	if len(e.last.data) == 0 && e.last.err == nil {
		e.last = <-e.chunks
	}
	if e.last.at.IsZero() {
		return e.input.Read(b)
	}
	n := copy(b, e.last.data)
	e.last.data = e.last.data[n:]
	if len(e.last.data) > 0 {
		return n, nil
	}
	return n, e.last.err
}

// readAt returns when the line that was last taken from an input was read.
func readAt(input io.Reader) time.Time {
	if early, is := input.(*earlyInput); is && !early.last.at.IsZero() {
		return early.last.at
	}
	return time.Now()
}
