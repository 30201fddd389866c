package publishing

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/stdio"
)

const (
	// A stream is read ahead by up to aheadBytes, in which each read counts for at least leastChunk.
	aheadBytes = 64 << 10
	leastChunk = 16
	// timedReadSize keeps the lines of a file from waiting long between their read and the queue.
	timedReadSize = 4 << 10
	// signalPoll is how often the wait for a silent pipe looks whether it is to end.
	signalPoll = 50 * time.Millisecond
	// A stream that is to end first takes the rest of its line. It gives up after
	// finishSilence without a byte, after finishTime in all, or after finishBytes.
	finishSilence = time.Second
	finishTime    = 10 * time.Second
	finishBytes   = 256 << 20
)

// A source is publish's input.
type source interface {
	io.Reader
	// arrived returns the time from which the deadlines of the bytes last read count.
	arrived() time.Time
}

func isRegularFile(input io.Reader) bool { return stdio.FileType(input) == 0 }

// A fileSource is a regular file. Its lines were all there while the clients
// connected, so that time counts for each.
type fileSource struct {
	file       io.Reader
	timed      bool
	connecting time.Duration
	readAt     time.Time
}

func (f *fileSource) Read(b []byte) (int, error) {
	if f.timed {
		b, f.readAt = b[:min(len(b), timedReadSize)], time.Now()
	}
	return f.file.Read(b)
}

func (f *fileSource) arrived() time.Time { return f.readAt.Add(-f.connecting) }

// A stream is a pipe or a terminal. A goroutine reads it, so that the time at which each part
// arrived is known even while the lines wait, and so that the wait for more can be interrupted.
type stream struct {
	ctx    context.Context
	pipe   bool // fill reads only what has arrived, so it can always end the stream itself
	chunks chan chunk
	ahead  atomic.Int64  // the weight of those
	taken  chan struct{} // signalled when that falls
	last   chunk         // what is left of the one being taken
	// torn says that it has ended within a line whose rest may still come. It is set before the last chunk is sent.
	torn bool
}

type chunk struct {
	data []byte
	err  error
	at   time.Time
}

func (c *chunk) weight() int64 { return int64(max(len(c.data), leastChunk)) }

// newStream begins to read at once. What has arrived already counts as having come at began.
// When ctx ends, the stream gives what it has read, and then fails
// with the cause. It leaves a goroutine behind if a terminal stays silent, since a read cannot be interrupted.
func newStream(ctx context.Context, input io.Reader, began time.Time) *stream {
	s := &stream{ctx: ctx, pipe: stdio.IsPipe(input), chunks: make(chan chunk, aheadBytes/leastChunk+2), taken: make(chan struct{}, 1)}
	go s.fill(input, began)
	return s
}

func (s *stream) fill(input io.Reader, began time.Time) {
	buf := make([]byte, readSize) // so that each read empties a pipe
	var stalled time.Duration
	if !isDrained(input, 0) {
		stalled = time.Since(began)
	}
	var line openLine
	lastAt := began
	for s.awaitInput(input) {
		n, err := input.Read(buf)
		// What came while nothing was read may have waited for all of that time.
		c := chunk{slices.Clone(buf[:n]), err, time.Now().Add(-stalled)}
		s.ahead.Add(c.weight())
		s.chunks <- c
		began := time.Now()
		if err != nil {
			return
		} else if n > 0 {
			line.add(c.data)
			lastAt = c.at
		}
		if !s.awaitRoom() {
			break
		}
		if stalled = time.Since(began); isDrained(input, 0) {
			stalled = 0
		}
	}
	s.torn = s.pipe && !s.finishLine(input, buf, line, lastAt)
	s.chunks <- chunk{err: context.Cause(s.ctx), at: lastAt}
}

// An openLine counts the bytes of an input since its last line end. As for a lineReader, a CR is one in a long input without an LF.
type openLine struct {
	size, total int
	sawLF       bool
}

func (l *openLine) add(data []byte) {
	end := bytes.LastIndexByte(data, '\n')
	l.sawLF, l.total = l.sawLF || end >= 0, min(l.total+len(data), maxRawLine)
	if !l.sawLF && l.total == maxRawLine {
		end = bytes.LastIndexByte(data, '\r')
	}
	if l.size += len(data); end >= 0 {
		l.size = len(data) - end - 1
	}
}

// finishLine reads a pipe up to a line end, so that its next reader does not take half a line for a record. It reports whether it got there.
// It takes single bytes, unless the line is too long for a record. Then it may take further lines too, which are owed an outcome like any other.
func (s *stream) finishLine(input io.Reader, buf []byte, line openLine, at time.Time) bool {
	var rest []byte
	pass := func() {
		s.chunks <- chunk{data: rest, at: at}
		rest = nil
	}
	defer pass()
	for began, heard, left := time.Now(), time.Now(), finishBytes; line.size > 0; {
		silent, size := isDrained(input, signalPoll), 1
		switch {
		case left <= 0 || time.Since(began) > finishTime || silent && time.Since(heard) > finishSilence:
			return false
		case silent:
			continue
		case line.size > maxRawLine:
			size = len(buf)
		}
		n, err := input.Read(buf[:size])
		if rest = append(rest, buf[:n]...); err != nil {
			break
		} else if len(rest) >= aheadBytes {
			pass()
		}
		line.add(buf[:n])
		heard, left = time.Now(), left-n
	}
	return true
}

// awaitInput reports whether to read. What is taken out of a pipe is owed an outcome,
// so no read of one may be under way when the stream ends.
func (s *stream) awaitInput(input io.Reader) bool {
	for s.pipe && isDrained(input, signalPoll) {
		if s.ctx.Err() != nil {
			return false
		}
	}
	return true
}

// isDrained reports that a read would have to wait, so that what it gives has not arrived yet. It waits up to patience for that to change.
func isDrained(input io.Reader, patience time.Duration) (drained bool) {
	file, isFile := input.(syscall.Conn)
	if !isFile {
		return false
	}
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(patience.Milliseconds()))
			drained = err == nil && ready == 0 || patience > 0 && errors.Is(err, unix.EINTR)
		})
	}
	return drained
}

func (s *stream) awaitRoom() bool {
	for s.ahead.Load() >= aheadBytes && s.ctx.Err() == nil {
		select {
		case <-s.taken:
		case <-s.ctx.Done():
		}
	}
	return s.ctx.Err() == nil
}

func (s *stream) take() (c chunk) {
	select {
	case c = <-s.chunks:
	case <-s.ctx.Done():
		if len(s.chunks) == 0 && !s.pipe {
			return chunk{err: context.Cause(s.ctx)}
		}
		c = <-s.chunks
	}
	s.ahead.Add(-c.weight())
	select {
	case s.taken <- struct{}{}:
	default:
	}
	return c
}

func (s *stream) Read(b []byte) (int, error) {
	if len(s.last.data) == 0 && s.last.err == nil {
		s.last = s.take()
	}
	n := copy(b, s.last.data)
	if s.last.data = s.last.data[n:]; len(s.last.data) > 0 {
		return n, nil
	}
	return n, s.last.err
}

func (s *stream) arrived() time.Time { return s.last.at }
