package edgeserver

import (
	"log/slog"
	"sync"
	"time"
)

// logInterval is the least time between two lines with the same message.
const logInterval = time.Second

// A sparseLog reports what clients can cause at will, without letting them fill
// the disk.
type sparseLog struct {
	log      *slog.Logger
	mu       sync.Mutex
	messages map[string]repeats
}

type repeats struct {
	last    time.Time
	skipped int
}

func newSparseLog(log *slog.Logger) *sparseLog {
	return &sparseLog{log: log, messages: make(map[string]repeats)}
}

// warn takes a constant message.
func (l *sparseLog) warn(message string, args ...any) {
	l.mu.Lock()
	r := l.messages[message]
	if time.Since(r.last) < logInterval {
		r.skipped++
		l.messages[message] = r
		l.mu.Unlock()
		return
	}
	l.messages[message] = repeats{last: time.Now()}
	l.mu.Unlock()
	l.log.Warn(message, append(args, "skipped", r.skipped)...)
}
