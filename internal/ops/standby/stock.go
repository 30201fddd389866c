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
	// A look may list millions of objects. So one that took longer than cheapLook is not repeated within lookRest times its length,
	// or within its own length if something was wrong.
	cheapLook = stockPatience
	lookRest  = 100

	unchecked = "looking for its archived records in the backup"
)

// A stocktaker finds out whether the backup that a replica follows has the archived records of that replica's state.
// Its answer also holds for the volumes that the state gains afterwards, since the replica reads their entries from the same store.
type stocktaker struct {
	wake chan struct{} // holds a wish for a look

	mu      sync.Mutex
	archive *backup.Archive // nil while the replica has no whole copy
	state   broker.Archiving
	copies  int // counts the times that the replica has lost its copy
	looked  bool
	lacks   backup.Lacks
	err     error
	next    chan struct{} // is closed at the end of the next look that begins
	resting bool
}

func newStocktaker() *stocktaker {
	return &stocktaker{wake: make(chan struct{}, 1), next: make(chan struct{})}
}

// note takes the replica's present state, or with no archive that it has none.
func (s *stocktaker) note(archive *backup.Archive, state broker.Archiving) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if archive == nil && s.archive != nil {
		s.copies, s.looked = s.copies+1, false
	}
	if s.archive, s.state = archive, state; archive != nil && len(state.Proved()) == 0 {
		s.looked, s.lacks, s.err = true, nil, nil
	} else if archive != nil && s.problemLocked() != "" {
		s.ask()
	}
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
	next, needless := s.next, s.resting || len(s.state.Proved()) == 0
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
		began := time.Now()
		whole := s.look(ctx)
		switch took := time.Since(began); {
		case took <= cheapLook:
		case whole:
			s.rest(ctx, min(lookRest*took, stockPeriod))
		default:
			s.rest(ctx, took)
		}
	}
}

// look reports whether the store has everything.
func (s *stocktaker) look(ctx context.Context) (whole bool) {
	s.mu.Lock()
	archive, state, copies, done := s.archive, s.state, s.copies, s.next
	s.next = make(chan struct{})
	s.mu.Unlock()
	defer close(done)
	if archive == nil {
		return false
	}
	lacks, err := archive.Lacks(ctx, state.Proved(), state.Spent)
	s.mu.Lock()
	defer s.mu.Unlock()
	if copies == s.copies {
		if s.looked, s.err = true, err; err == nil { // a store that falls silent still lacks what it lacked
			s.lacks = lacks
		}
	}
	return err == nil && len(lacks) == 0
}

func (s *stocktaker) rest(ctx context.Context, d time.Duration) {
	set := func(resting bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.resting = resting
	}
	set(true)
	defer set(false)
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
