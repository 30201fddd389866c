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

	told      map[[2]string]bool // the parties and messages of WarnAbout
	toldSince time.Time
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

// WarnAbout is Warn for what a known party causes, such as a credential. Others do not crowd out its line.
func (l *Log) WarnAbout(party, message string, args ...any) {
	l.mu.Lock()
	if time.Since(l.toldSince) >= logInterval {
		l.told, l.toldSince = map[[2]string]bool{}, time.Now()
	}
	again := l.told[[2]string{party, message}]
	l.told[[2]string{party, message}] = true
	l.mu.Unlock()
	if again {
		l.Warn(message, args...)
	} else {
		l.log.Warn(message, args...)
	}
}
