package standby

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/backup"
	"corvale.example/harrowgate/internal/replica/broker"
)

const (
	// A replica looks for its archived records once in stockPeriod, and when an operator asks. The operator waits stockPatience for that.
	stockPeriod   = 24 * time.Hour
	stockPatience = 3 * time.Second
	// A look may list millions of objects. So an operator's wish repeats one that took longer than stockPatience only after lookRest times its length.
	// While something is wrong the replica looks again by itself, after troubleRest times that length, and at least leastRest.
	lookRest, troubleRest = 100, 10
	leastRest             = 5 * time.Second

	unchecked = "looking for its archived records in the backup"
)

// A stocktaker finds out whether the backup that a replica follows has the archived records of that replica's state.
// Its answer also holds for the volumes that the state gains afterwards, since the replica reads their entries from the same store.
type stocktaker struct {
	wake chan struct{} // holds a wish for a look

	mu      sync.Mutex
	archive *backup.Archive // nil until the replica has a whole copy, and has opened the backup
	state   broker.Archiving
	copies  int // counts the times that the replica has lost its copy
	looked  bool
	lacks   backup.Lacks
	err     error
	next    chan struct{} // is closed at the end of the next look that begins
	// No look begins before cheap for an operator, or before retry because something is wrong.
	cheap, retry time.Time
}

func newStocktaker() *stocktaker {
	return &stocktaker{wake: make(chan struct{}, 1), next: make(chan struct{})}
}

// note takes the state of a replica that has a whole copy.
func (s *stocktaker) note(archive *backup.Archive, state broker.Archiving) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.archive, s.state = archive, state; len(state.Proved()) == 0 {
		s.looked, s.lacks, s.err = true, nil, nil
	} else if s.problemLocked() != "" && time.Now().After(s.retry) {
		s.ask()
	}
}

// forget follows the loss of the replica's copy. The next may be of another state.
func (s *stocktaker) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.archive, s.copies, s.looked, s.lacks, s.retry = nil, s.copies+1, false, nil, time.Time{}
}

func (s *stocktaker) ask() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// problem says why the store may not have the records, or is empty.
func (s *stocktaker) problem() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.problemLocked()
}

func (s *stocktaker) problemLocked() string {
	lacks := slices.DeleteFunc(slices.Clone(s.lacks), func(l backup.Lack) bool { return l.Commit <= s.state.Spent })
	switch {
	case !s.looked:
		return unchecked
	case len(lacks) > 0:
		return fmt.Sprintf("its backup LACKS archived records: %v", lacks)
	case s.err != nil:
		return fmt.Sprintf("its backup has not said whether it has the archived records: %v", s.err)
	}
	return ""
}

// refresh waits a while for a new look, unless the last was too costly to be repeated yet.
func (s *stocktaker) refresh(ctx context.Context) {
	s.mu.Lock()
	next, needless := s.next, time.Now().Before(s.cheap) || len(s.state.Proved()) == 0
	s.mu.Unlock()
	if needless {
		return
	}
	s.ask()
	select {
	case <-next:
	case <-ctx.Done():
	case <-time.After(stockPatience):
	}
}

func (s *stocktaker) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		case <-time.After(stockPeriod):
		}
		s.look(ctx)
	}
}

func (s *stocktaker) look(ctx context.Context) {
	s.mu.Lock()
	archive, state, copies, done := s.archive, s.state, s.copies, s.next
	if s.next = make(chan struct{}); archive != nil {
		s.cheap, s.retry = time.Time{}, time.Now().Add(stockPeriod) // until this look has ended
	}
	s.mu.Unlock()
	defer close(done)
	if archive == nil {
		return
	}
	began := time.Now()
	lacks, err := archive.Lacks(ctx, state.Proved(), state.Spent)
	took := time.Since(began)
	s.mu.Lock()
	defer s.mu.Unlock()
	if copies != s.copies {
		return
	}
	if s.looked, s.err, s.retry = true, err, time.Now().Add(leastRest); err != nil {
		return // a store that falls silent still lacks what it lacked
	}
	if s.lacks, s.retry = lacks, time.Now().Add(max(troubleRest*took, leastRest)); took > stockPatience {
		s.cheap = time.Now().Add(min(lookRest*took, stockPeriod))
	}
}
