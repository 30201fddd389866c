package replicaserver

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/past"
)

const (
	// namesPause is the least time between two saves of the names.
	namesPause = 100 * time.Millisecond
	// pausePerName makes that longer for very many names, since writes wait while they are listed.
	pausePerName = 10 * time.Microsecond
	// namesRefresh is how often names that have not changed are saved with the log's last commit number.
	// That shows a salvage that they are newer than its data.
	namesRefresh = time.Minute
)

// namesKeeper keeps the replica's past.Names up to date.
type namesKeeper struct {
	saved   atomic.Pointer[past.Names]
	unsaved chan struct{}
	failure saveFailure
	seen    broker.Naming // guarded by the node's lock
	// joinedAt is where the log ended when the replica first served. Until it has applied that, its state may be of an earlier history.
	joinedAt wire.Commit
}

func (s *server) openNames() {
	names, err := past.ReadNames(s.config.Dir)
	if err != nil {
		s.log.Warn("the record of consumers' names cannot be read, and begins anew", "error", err)
	}
	s.names.saved.Store(&names)
	s.names.unsaved = make(chan struct{}, 1)
}

// watchNames follows each event.
func (s *server) watchNames() {
	if naming := s.node.History().Naming(); naming != s.names.seen {
		s.names.seen = naming
		signal(s.names.unsaved)
	}
}

// saveNames saves the names whenever they have changed, until ctx ends.
func (s *server) saveNames(ctx context.Context) {
	for !s.hasOwnNames() {
		s.doubtNames()
		select {
		case <-ctx.Done():
			return
		case <-s.names.unsaved:
		case <-time.After(namesPause / 5):
		}
	}
	for signal(s.names.unsaved); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.names.unsaved:
		case <-time.After(namesRefresh):
		}
		s.doubtNames()
		next, due := s.unsavedNames()
		if !due {
			continue
		}
		own := next.Lists()[len(next.Unfinished)]
		if own.LeftOut != 0 && s.warnings.Allow() {
			s.log.Error("there are too many consumers' names to record, so a restore of old data cannot bring back the oldest", "most", len(own.List))
		}
		pause := max(namesPause, time.Duration(len(own.List))*pausePerName)
		err := next.Save(s.config.Dir)
		s.names.failure.note(err)
		if err == nil {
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

// doubtNames marks the saved names if the disks are proved to be old, unless the file itself is from the lost time.
func (s *server) doubtNames() {
	saved, proof := *s.names.saved.Load(), backend{s}.status().PutBack
	if proof.Seen == 0 || saved.Doubted || saved.Reach() == 0 {
		return
	}
	_, err := backend{s}.query(func(state *broker.Broker) { saved.Doubted = !state.Skips().Holds(saved.Reach()) })
	if err != nil || !saved.Doubted {
		return
	}
	if err := saved.Save(s.config.Dir); err == nil {
		s.names.saved.Store(&saved)
	} else {
		s.warn("the record of consumers' names cannot be saved", "error", err)
	}
}

// hasOwnNames reports whether the state has come as far as the replica's own history.
func (s *server) hasOwnNames() bool {
	status := backend{s}.status()
	if s.names.joinedAt == 0 && status.Serving {
		s.names.joinedAt = status.LastNumber
	}
	return s.names.joinedAt != 0 && status.Number >= s.names.joinedAt
}

// unsavedNames returns what is to take the place of the saved names, if anything. Those of a restored log are older at first.
// Until the restore is finished, the names that it has gained are saved beside those of the lost time.
func (s *server) unsavedNames() (next past.Names, due bool) {
	var lineage broker.Lineage
	status, err := backend{s}.query(func(state *broker.Broker) {
		lineage = state.Lineage()
		if due = !state.Naming().Unsure || lineage.Unfinished && lineage.History.Began != 0 && lineage.PutBack.Seen == 0; due {
			next.List, next.Commit = state.Names()
			next.Facts, next.Skips = state.Shared().Directory.Facts(), state.Skips()
			if m := state.Splits().Map; m.Version() > 0 {
				next.Map = m.Append(nil)
			}
			for _, f := range next.Facts {
				next.Commit = max(next.Commit, f.Commit)
			}
		}
	})
	if err != nil || !due {
		return next, false
	}
	next.History, next.Through, next.Rehearsal = s.config.History(), status.Number, s.config.Made.Rehearsal
	if !lineage.Unfinished {
		return next.Trimmed().After(*s.names.saved.Load())
	}
	saved, err := past.ReadNames(s.config.Dir) // an operator may have just put it there
	if err != nil {
		return next, false // or be doing that
	}
	if !saved.IsOf(next.History, lineage.History.Parent) {
		saved = saved.AsHearsay()
	}
	next.List = slices.DeleteFunc(next.List, func(n broker.MadeName) bool { return n.Made <= lineage.History.Shared })
	return next.Trimmed().Beside(saved)
}
