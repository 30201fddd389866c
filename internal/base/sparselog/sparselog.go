// Package sparselog reports what strangers can cause at will, without letting
// them fill the disk.
package sparselog

import (
	"log/slog"
	"sync"
	"time"
)

// logInterval is the least time between two lines with the same message.
const logInterval = time.Second

// A Log writes each message at most once a second, with a count of those skipped.
type Log struct {
	log      *slog.Logger
	mu       sync.Mutex
	messages map[string]repeats
}

type repeats struct {
	last    time.Time
	skipped int
}

// New returns a Log that writes to log.
func New(log *slog.Logger) *Log {
	return &Log{log: log, messages: make(map[string]repeats)}
}

// Warn takes a constant message.
func (l *Log) Warn(message string, args ...any) {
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

// WarnAlways is for the few lines that must not be skipped, such as the only record of a loss.
func (l *Log) WarnAlways(message string, args ...any) { l.log.Warn(message, args...) }
