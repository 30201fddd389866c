package store

import (
	"errors"
	"io/fs"
	"slices"
)

// leanShare: checkpoints are kept in two files, and not three, once three would
// take this share of the budget, or the folder past four fifths of it.
const leanShare = 3

// MakeRoom gives up the files that only save time, so far as they would take the folder into the last tenth of its budget
// or leave Free below so many bytes. It also deletes the segments that damage has made useless.
// It may be called from any one goroutine.
func (s *Store) MakeRoom(budget, wantFree int64) error {
	s.mu.Lock()
	s.budget, s.replacing = budget, nil
	if i := slices.IndexFunc(s.segments, func(seg *segment) bool { return s.isDead(seg) && s.mayHide(seg) }); i >= 0 {
		s.replacing = s.segments[i]
	}
	s.mu.Unlock()
	if err := errors.Join(s.dropDead(budget, wantFree), s.makeWay(0)); err != nil {
		return err
	}
	budget -= budget / 10
	for {
		free, err := s.Free()
		if err != nil {
			return err
		}
		usage := s.Usage()
		s.mu.Lock()
		size, withThird := s.nextCheckpoint(), usage.Used()+s.nextCheckpoint()
		if len(s.checkpoints) == keptCheckpoints {
			withThird -= s.scratchSize
		}
		crowds := withThird > budget-budget/9
		if size < s.opts.SegmentSize { // the log is freed in larger steps, so one that exists may stay until half of the last tenth is used
			crowds = withThird > budget && (s.scratchSize == 0 || s.inFiles(usage) > budget+budget/18)
		}
		s.lean = free < wantFree || crowds || (keptCheckpoints+1)*size > budget/leanShare
		s.mu.Unlock()
		if dropped, err := s.dropThirdCheckpoint(); err != nil {
			return err
		} else if dropped {
			continue
		}
		if free >= wantFree {
			return nil
		}
		if dropped, err := s.dropSpare(); !dropped {
			return err
		}
	}
}

// dropDead deletes the segments that damage has left no entry. A salvage could still
// use parts of one, so while there is room it stays until its entries have been fetched again.
// One that gave read errors always stays until then: see mayHide.
func (s *Store) dropDead(budget, wantFree int64) error {
	short, err := s.isShort(budget, wantFree)
	if err != nil {
		return err
	}
	return s.dropSegments(func(seg *segment) bool {
		return s.isDead(seg) && (short || s.index.find(seg.last) != nil || s.refusals.has(seg.name))
	})
}

func (s *Store) isShort(budget, wantFree int64) (bool, error) {
	free, err := s.Free()
	return free < wantFree || s.Used() >= budget-budget/4, err
}

// isDead reports whether damage has left a segment no entry. It needs Store.mu.
func (s *Store) isDead(seg *segment) bool {
	return seg.spoilt && !slices.ContainsFunc(s.index, func(r *run) bool { return r.seg == seg })
}

// makeWay deletes spares until the folder can grow by so many bytes and stay out of the last tenth of its budget.
// Whatever grows a file calls it first, since spares do not count as used.
func (s *Store) makeWay(more int64) error {
	for {
		usage := s.Usage()
		s.mu.Lock()
		fits := s.budget == 0 || s.inFiles(usage)+more <= s.budget-s.budget/10
		s.mu.Unlock()
		if fits {
			return nil
		}
		if dropped, err := s.dropSpare(); !dropped {
			return err
		}
	}
}

// takeSpare returns one without a name if there is none.
func (s *Store) takeSpare() (old spare) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.spares) > 0 {
		old, s.spares = s.spares[0], s.spares[1:]
	}
	return old
}

func (s *Store) dropSpare() (dropped bool, _ error) {
	old := s.takeSpare()
	if old.name == "" {
		return false, nil
	}
	if err := s.fs.Remove(old.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return true, nil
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

// dropThirdCheckpoint deletes the idle file for the next checkpoint, if that is to overwrite the older one instead.
func (s *Store) dropThirdCheckpoint() (dropped bool, _ error) {
	if !s.publishing.TryLock() { // its holder may wait for the device, and the next check comes soon
		return false, nil
	}
	defer s.publishing.Unlock()
	s.mu.Lock()
	if dropped = s.lean && s.scratchSize > 0 && len(s.checkpoints) == keptCheckpoints && !s.checkpointing.Load(); dropped {
		s.scratchSize = 0
	}
	s.mu.Unlock()
	if !dropped {
		return false, nil
	}
	if err := s.fs.Remove(scratchName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return true, nil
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
