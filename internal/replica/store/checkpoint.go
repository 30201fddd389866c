package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	checkpointPrefix = "checkpoint-"
	scratchName      = "checkpoint.next"
	keptCheckpoints  = 2
)

// A checkpoint is a file that was complete and synced before it got its name.
type checkpoint struct {
	at   vsr.Header // only Op is known for one that Open did not need
	size int64

	allocated int64 // for the checkpoint that is to overwrite it
}

func checkpointName(op vsr.Op) string { return fmt.Sprintf("%s%020d", checkpointPrefix, op) }

// parseCheckpointName returns 0 if name is not a checkpoint's.
func parseCheckpointName(name string) vsr.Op {
	digits, ok := strings.CutPrefix(name, checkpointPrefix)
	if !ok || len(digits) != 20 {
		return 0
	}
	op, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0
	}
	return vsr.Op(op)
}

// current returns the zero checkpoint if there is none. It needs Store.mu.
func (s *Store) current() checkpoint {
	if len(s.checkpoints) == 0 {
		return checkpoint{}
	}
	return s.checkpoints[0]
}

// dropOldCheckpoints forgets and returns all but the newest. It needs Store.mu.
func (s *Store) dropOldCheckpoints() []checkpoint {
	n := min(len(s.checkpoints), keptCheckpoints)
	old := s.checkpoints[n:]
	s.checkpoints = s.checkpoints[:n:n]
	return old
}

func (s *Store) checkpointBuffer() []byte {
	return newBuffer(s.fs, roundUp(min(checkpointPiece, s.opts.SegmentSize), pageSize))
}

func (s *Store) loadCheckpoint(name string, op vsr.Op, load func(io.Reader) error) (at vsr.Header, err error) {
	err = withFile(s.fs, name, func(f vfs.File) (err error) {
		at, err = decodeCheckpoint(s.fs, f, s.checkpointBuffer(), s.id.Cluster, op, load)
		return err
	})
	return at, err
}

// chooseCheckpoint makes the newest checkpoint that verifies the current one,
// and returns those that it passed over, and what Options.Load made of it. Falling back saves the log, which
// would otherwise be cut at its first hole.
func (s *Store) chooseCheckpoint(all []checkpoint) (bad []checkpoint, state any, err error) {
	var load func(io.Reader) error
	if s.opts.Load != nil {
		load = func(r io.Reader) error { state = s.opts.Load(r); return nil }
	}
	for i, c := range all {
		name := checkpointName(c.at.Op)
		switch at, err := s.loadCheckpoint(name, c.at.Op, load); {
		case err == nil:
			all[i].at, s.checkpoints = at, all[i:]
			return all[:i:i], state, nil
		case !errors.Is(err, vsr.ErrMissing):
			return nil, nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return all, nil, nil
}

// WriteCheckpoint implements vsr.Disk. It overwrites the file of the third
// latest checkpoint, which costs the device less than a new file.
func (s *Store) WriteCheckpoint(at vsr.Header, state io.WriterTo) error {
	return s.change("writing a checkpoint", func() error {
		if head := s.headOp(); at.Op == 0 || at.Op > head {
			return fmt.Errorf("op %d is not in the log, whose head is op %d", at.Op, head)
		}
		return s.writeCheckpoint(at, state)
	})
}

// StartAt begins an empty store's history at a checkpoint, whose entry becomes
// the head. Fill then stores entries up to that one, and Append those after it.
// It is for building a folder that no replica is using yet.
func (s *Store) StartAt(at vsr.Header, state io.WriterTo) error {
	return s.changeLog("starting at a checkpoint", func() error {
		if head := s.headOp(); head != 0 || at.Op == 0 {
			return fmt.Errorf("cannot start at op %d with the head at op %d", at.Op, head)
		}
		if err := s.applyCuts(); err != nil {
			return err
		}
		if err := s.writeCheckpoint(at, state); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.head = at
		return nil
	})
}

// Rebase writes a checkpoint and removes the earlier ones, for a state that they and the log do not lead to.
// It is for building a folder that no replica is using yet.
func (s *Store) Rebase(at vsr.Header, state io.WriterTo) error {
	if err := s.WriteCheckpoint(at, state); err != nil {
		return err
	}
	return s.change("removing the earlier checkpoints", func() error {
		s.mu.Lock()
		earlier := s.checkpoints[1:]
		s.checkpoints = s.checkpoints[:1:1]
		s.mu.Unlock()
		return s.removeLeftovers(nil, earlier)
	})
}

func (s *Store) writeCheckpoint(at vsr.Header, state io.WriterTo) error {
	s.checkpointing.Store(true)
	defer s.checkpointing.Store(false)
	if err := s.reuseOlderCheckpoint(); err != nil {
		return err
	}
	f, err := s.fs.Open(scratchName, vfs.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = s.fs.Open(scratchName, vfs.Direct|vfs.Create)
	}
	if err != nil {
		return err
	}
	out := new(s.checkpointAppender(f))
	if err := errors.Join(encodeCheckpoint(out, s.id.Cluster, at, state), f.Close()); err != nil {
		return err
	}
	s.publishing.Lock()
	defer s.publishing.Unlock()
	if err := s.publish(scratchName, checkpoint{at: at, size: out.end()}); err != nil {
		return err
	}
	if err := s.prepareNextCheckpoint(); err != nil {
		return err
	}
	return s.summarise()
}

// publish makes a synced file the current checkpoint, unless a later one was
// installed while it was written. It needs Store.publishing.
func (s *Store) publish(name string, c checkpoint) error {
	s.mu.Lock()
	overtaken := c.at.Op <= s.current().at.Op
	s.mu.Unlock()
	if overtaken {
		return nil
	}
	if err := s.fs.Rename(name, checkpointName(c.at.Op)); err != nil {
		return err
	}
	if err := s.fs.SyncDir(); err != nil {
		return err
	}
	recycle := name == scratchName
	s.mu.Lock()
	s.checkpoints = slices.Insert(s.checkpoints, 0, c)
	old := s.dropOldCheckpoints()
	if recycle {
		s.scratchSize = 0
		if len(old) > 0 {
			s.scratchSize = old[0].size
		}
	}
	s.mu.Unlock()

	if len(old) == 0 {
		return nil
	}
	// If a crash brings this third name back, Open removes it.
	var err error
	if oldName := checkpointName(old[0].at.Op); recycle {
		err = s.fs.Rename(oldName, scratchName)
	} else {
		err = s.fs.Remove(oldName)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// findCheckpoint returns the checkpoint at op, or the current one for op 0.
func (s *Store) findCheckpoint(op vsr.Op) (checkpoint, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.checkpoints {
		if op == 0 || c.at.Op == op {
			return c, s.err
		}
	}
	return checkpoint{}, fmt.Errorf("that checkpoint is %w", vsr.ErrMissing)
}

// ReadCheckpoint implements vsr.Disk. Each page is verified before load sees it.
func (s *Store) ReadCheckpoint(load func(io.Reader) error) error {
	c, err := s.findCheckpoint(0)
	if err != nil {
		return err
	}
	name := checkpointName(c.at.Op)
	if _, err := s.loadCheckpoint(name, c.at.Op, load); err != nil {
		return fmt.Errorf("reading %s in %s: %w", name, s.fs.Path(), err)
	}
	return nil
}
