package telemetry

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLog is how many bytes of lines may wait for a log's reader.
	maxQueuedLog = 1 << 20
	// flushPatience is how long a process that is ending waits for that reader.
	flushPatience = time.Second
)

// droppedLines counts the lines that this process could not write.
var droppedLines atomic.Uint64

// A LogQueue is a writer that never waits and never fails, so that a log's reader cannot hold up
// the work that is logged. Each Write is one line. A line that finds no room, or that the
// destination refuses, is dropped and counted.
type LogQueue struct {
	to io.Writer

	mu    sync.Mutex
	lines [][]byte
	bytes int           // in lines, and in the one being written
	empty chan struct{} // is closed when the writing goroutine ends; nil while there is none
}

// NewLogQueue returns a queue in front of w.
func NewLogQueue(w io.Writer) *LogQueue { return &LogQueue{to: w} }

func (q *LogQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes+len(line) > maxQueuedLog {
		droppedLines.Add(1)
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, append([]byte(nil), line...)), q.bytes+len(line)
	if q.empty == nil {
		q.empty = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *LogQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines = q.lines[1:]
		q.mu.Unlock()
		if _, err := q.to.Write(line); err != nil {
			droppedLines.Add(1)
		}
		q.mu.Lock()
		q.bytes -= len(line)
	}
	close(q.empty)
	q.lines, q.empty = nil, nil
}

// Flush waits until the queue is empty, but for at most flushPatience.
func (q *LogQueue) Flush() {
	q.mu.Lock()
	empty := q.empty
	q.mu.Unlock()
	if empty != nil {
		select {
		case <-empty:
		case <-time.After(flushPatience):
		}
	}
}
