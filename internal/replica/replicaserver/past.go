package replicaserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/replica/past"
)

// pastRetry is the pause after a file of package past could not be saved.
const pastRetry = time.Second

// pastKeeper marks the data folder as the original, once it is known to be current.
type pastKeeper struct {
	marking sync.Mutex
	earlier bool // the data folder was of an earlier stay when this run began
	current chan struct{}
	known   bool // to be current; guarded by the node's lock
}

// openPast reports whether the data folder is a copy.
func (s *server) openPast() (copied bool) {
	s.past.current = make(chan struct{})
	const meanwhile = "it counts as a damaged disk until this replica has rejoined, or an operator confirms it"
	switch s.past.earlier = s.onEarlierData(); {
	case s.past.earlier:
		s.log.Warn("the data folder is from an earlier stay on this host; " + meanwhile)
		if err := past.MarkStay(s.config.DataDir(), 0); err != nil { // so that the next run does not take it for an earlier version's own
			s.log.Warn("the data folder cannot be marked as that of an earlier stay", "error", err)
		}
	case past.IsCopy(s.config.Dir, s.config.DataDir()):
		s.log.Warn("the data folder is a copy; " + meanwhile)
	default:
		_ = s.markOriginal() // so that even the earliest copy is known for one; savePast tries again, and reports a failure
		return false
	}
	return true
}

// onEarlierData reports whether the data folder was left on this host before the replica was moved or replaced.
func (s *server) onEarlierData() bool {
	own := s.config.Residence().Since
	settled := s.config.Made.At == 0 && own == s.book.Residence(s.config.Index).Since
	return past.IsOfEarlierStay(s.config.DataDir(), s.config.Stay(), settled)
}

// mayBeCarried reports whether a moving replica's data was current on the machine that it is to leave.
// What an earlier stay has left here is older than that machine's, so no operator may start from it.
func (s *server) mayBeCarried() bool {
	made := s.config.Made
	return s.config.Seat == nil && made.At != 0 && !past.IsOfEarlierStay(s.config.DataDir(), made.Follows, false)
}

func (s *server) markOriginal() error {
	s.past.marking.Lock()
	defer s.past.marking.Unlock()
	return errors.Join(past.MarkStay(s.config.DataDir(), s.config.Stay()), past.MarkOriginal(s.config.DataDir()))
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
