package replicaserver

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/past"
)

// namesPause is the least time between two saves of the names.
const namesPause = 100 * time.Millisecond

// namesKeeper keeps the replica's past.Names up to date.
type namesKeeper struct {
	saved   atomic.Pointer[past.Names]
	unsaved chan struct{}
	seen    broker.Naming // guarded by the node's lock
}

func (s *server) openNames() {
	names, err := past.ReadNames(s.config.Dir)
	if err != nil {
		s.log.Warn("the record of consumers' names cannot be read, and begins anew", "error", err)
	}
	s.names.saved.Store(&names)
	s.names.unsaved = make(chan struct{}, 1)
	signal(s.names.unsaved)
}

// watchNames follows each event.
func (s *server) watchNames() {
	if naming := s.node.Naming(); naming != s.names.seen {
		s.names.seen = naming
		signal(s.names.unsaved)
	}
}

// saveNames saves the names whenever they have changed, until ctx ends.
func (s *server) saveNames(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.names.unsaved:
		}
		next, due := s.unsavedNames()
		if !due {
			continue
		}
		pause := namesPause
		if err := next.Save(s.config.Dir); err == nil {
			s.names.saved.Store(&next)
		} else {
			if s.warnings.Allow() {
				s.log.Warn("the record of consumers' names cannot be saved", "error", err)
			}
			pause = pastRetry
			signal(s.names.unsaved)
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// unsavedNames returns the log's names, if they are to take the place of the saved ones.
// Those of a restored log are older at first, and then unsure until the restore is finished.
func (s *server) unsavedNames() (next past.Names, due bool) {
	_, err := backend{s}.query(func(state *broker.Broker) {
		if !state.Naming().Unsure {
			next.List, next.Commit = state.Names(past.MaxNames)
			next.Facts = state.Shared().Directory.Facts()
			for _, f := range next.Facts {
				next.Commit = max(next.Commit, f.Commit)
			}
		}
	})
	if err != nil {
		return next, false
	}
	slices.SortFunc(next.List, func(a, b broker.MadeName) int { return strings.Compare(a.Name.Name, b.Name.Name) })
	saved := s.names.saved.Load()
	return next, next.Commit > saved.Commit && (!slices.Equal(next.List, saved.List) || !slices.Equal(next.Facts, saved.Facts))
}
