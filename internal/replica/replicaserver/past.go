package replicaserver

import (
	"context"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/replica/past"
)

// pastRetry is the pause after a file of package past could not be saved.
const pastRetry = time.Second

// pastKeeper marks the data folder as the original, once it is known to be current.
type pastKeeper struct {
	marking sync.Mutex
	current chan struct{}
	known   bool // to be current; guarded by the node's lock
}

// openPast reports whether the data folder is a copy.
func (s *server) openPast() (copied bool) {
	s.past.current = make(chan struct{})
	if copied = past.IsCopy(s.config.Dir, s.config.DataDir()); copied {
		s.log.Warn("the data folder is a copy; it counts as a damaged disk until this replica has rejoined, or an operator confirms it")
	} else {
		_ = s.markOriginal() // so that even the earliest copy is known for one; savePast tries again, and reports a failure
	}
	return copied
}

func (s *server) markOriginal() error {
	s.past.marking.Lock()
	defer s.past.marking.Unlock()
	return past.MarkOriginal(s.config.DataDir())
}

// watchPast follows each event.
func (s *server) watchPast() {
	if !s.past.known && !s.node.History().OnCopy() {
		s.past.known = true
		close(s.past.current)
	}
}

// savePast marks the data folder when that is due, unless ctx ends first.
func (s *server) savePast(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-s.past.current:
	}
	for first := true; ; first = false {
		err := s.markOriginal()
		if err == nil {
			return
		}
		if first {
			s.log.Warn("the data folder cannot be marked as the original", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pastRetry):
		}
	}
}
