package store

import (
	"errors"
	"io/fs"
)

// leanShare: checkpoints are kept in two files, and not three, once three would
// take this share of the budget.
const leanShare = 3

// MakeRoom gives up the files that only save time, so far as they would take the
// folder into the last tenth of its budget or leave Free below so many bytes.
// It may be called from any one goroutine.
func (s *Store) MakeRoom(budget, wantFree int64) error {
	s.mu.Lock()
	s.budget = budget
	s.mu.Unlock()
	budget -= budget / 10
	for {
		free, err := s.Free()
		if err != nil {
			return err
		}
		usage := s.Usage()
		var surplus spare
		s.mu.Lock()
		size := s.current().size
		s.lean = free < wantFree || s.scratchSize == 0 && usage.Used()+size > budget || (keptCheckpoints+1)*size > budget/leanShare
		if len(s.spares) > 0 && (free < wantFree || usage.Used()+usage.Spare > budget) {
			surplus, s.spares = s.spares[0], s.spares[1:]
		}
		s.mu.Unlock()
		if surplus.name == "" {
			return nil
		}
		if err := s.fs.Remove(surplus.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
}

// reuseOlderCheckpoint has the next checkpoint overwrite the one before the
// current one, if space is short.
func (s *Store) reuseOlderCheckpoint() error {
	s.publishing.Lock()
	defer s.publishing.Unlock()
	s.mu.Lock()
	if !s.lean || len(s.checkpoints) < keptCheckpoints {
		s.mu.Unlock()
		return nil
	}
	older := s.checkpoints[1]
	s.checkpoints, s.scratchSize = s.checkpoints[:1:1], older.size
	s.mu.Unlock()
	if err := s.fs.Rename(checkpointName(older.at.Op), scratchName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.fs.SyncDir()
}

// makeRoomForIncoming deletes the checkpoint before the current one, if space is short.
func (s *Store) makeRoomForIncoming() error {
	if err := s.reuseOlderCheckpoint(); err != nil {
		return err
	}
	s.mu.Lock()
	surplus := s.lean && s.scratchSize > 0
	if surplus {
		s.scratchSize = 0
	}
	s.mu.Unlock()
	if !surplus {
		return nil
	}
	if err := s.fs.Remove(scratchName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
