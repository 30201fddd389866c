package store

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A read error may pass, and may come on every replica at once. So damage that Open finds beside one is provisional: the
// replica is told of it, but nothing is recorded or deleted. The next Open judges the same files afresh.
// The first change on vsr.LaneLog makes the damage final. The replica then builds on the shorter log, so the rest must not return.

// A verdict is what Open has decided, and has yet to do to the folder.
type verdict struct {
	expendable int          // the copy of the meta record to overwrite first
	bad        []checkpoint // those that were passed over
}

// Provisional implements vsr.Disk.
func (s *Store) Provisional() bool { return s.pending.Load() != nil }

// settle carries out the pending verdict, if there is one.
func (s *Store) settle() error {
	v := s.pending.Load()
	if v == nil {
		return nil
	}
	if err := s.storeMeta(v.expendable); err != nil {
		return err
	}
	s.pending.Store(nil)
	s.publishing.Lock()
	defer s.publishing.Unlock()
	return s.removeLeftovers(nil, slices.DeleteFunc(v.bad, func(c checkpoint) bool {
		_, err := s.findCheckpoint(c.at.Op)
		return err == nil // it has been written again
	}))
}

// changeLog is change for vsr.LaneLog.
func (s *Store) changeLog(what string, do func() error) error {
	return s.change(what, func() error {
		if err := s.settle(); err != nil {
			return err
		}
		return do()
	})
}

// retryOpening returns vsr.ErrReopen if another Open may find more.
func (s *Store) retryOpening() error {
	for _, name := range s.refusals.names() {
		if offset, found := s.refusals.block(name); found && s.reads(name, offset) {
			return fmt.Errorf("%s can be read again: %w", name, vsr.ErrReopen)
		}
	}
	return nil
}
