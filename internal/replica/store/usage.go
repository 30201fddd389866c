package store

// SegmentSizeFor returns the segment size that suits a disk budget. The segment
// being written cannot be trimmed, so it must be a small part of the budget.
func SegmentSizeFor(budget int64) int64 { return min(max(budget/32, 64<<10), DefaultSegmentSize) }

// Usage is the size of the folder's files, in bytes.
type Usage struct {
	Log         int64 // entries and their frames
	Checkpoints int64 // the last two, the file that the next will overwrite, and what the next two will lack
	Spare       int64 // files, and ends of files, that hold nothing: the log grows into them first
}

// Used returns the bytes that count against a disk budget.
func (u Usage) Used() int64 { return u.Log + u.Checkpoints }

// Usage may be called from any goroutine, and never waits for the device.
func (s *Store) Usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := Usage{Log: s.logBytes() + s.retiring, Checkpoints: s.scratchSize + s.checkpointDebt(false), Spare: s.spareBytes()}
	for _, seg := range s.segments {
		u.Spare += seg.size - seg.used()
	}
	if seg := s.replacing; seg != nil && !seg.released {
		u.Log, u.Spare = u.Log-seg.used(), u.Spare+seg.used()
	}
	for _, c := range s.checkpoints {
		u.Checkpoints += c.size
	}
	return u
}

// inFiles returns the most that the folder holds beside the reserve and the meta files. Checkpoints are
// allocated an eighth larger, and a summary is written beside the one that it replaces. It needs Store.mu.
func (s *Store) inFiles(u Usage) int64 {
	n := u.Used() + u.Spare + u.Checkpoints/8 + 2*s.summarySize
	for _, seg := range s.segments {
		n += max(0, seg.allocated-seg.size)
	}
	return n
}

// Used is Usage().Used().
func (s *Store) Used() int64 { return s.Usage().Used() }

// Checkpoints is Usage().Checkpoints.
func (s *Store) Checkpoints() int64 { return s.Usage().Checkpoints }

// Free returns how many more bytes the store could take: those that the file system has free, and
// those that are allocated for the log and the reserve. It leaves out spare segments, and what the next checkpoints need.
func (s *Store) Free() (int64, error) {
	free, err := s.fs.Free()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		free += max(0, seg.allocated-seg.end)
	}
	return max(0, free+s.reserve.held()-s.checkpointDebt(true)), err
}

// Expect says about how large the next checkpoints will be. It may be called from any goroutine.
func (s *Store) Expect(checkpoint int64) { s.expected.Store(checkpoint) }

// nextCheckpoint returns the size to allow for the next. It needs Store.mu.
func (s *Store) nextCheckpoint() int64 { return max(s.current().size, s.expected.Load()) }

// checkpointDebt returns how much more space the next two checkpoints need than the files that they can overwrite have.
// Space that is allocated beyond a file's end is not free, but Usage leaves it out. It needs Store.mu.
func (s *Store) checkpointDebt(allocated bool) int64 {
	have, size := s.scratchSize, s.nextCheckpoint()
	if len(s.checkpoints) > 1 {
		if have = s.checkpoints[1].size; allocated {
			have = max(have, s.checkpoints[1].allocated)
		}
	}
	return max(0, size-have) + size - s.current().size
}

// logBytes and spareBytes need Store.mu.
func (s *Store) logBytes() (n int64) {
	for _, seg := range s.segments {
		n += seg.used()
	}
	return n
}

func (s *Store) spareBytes() (n int64) {
	for _, spare := range s.spares {
		n += spare.size
	}
	return n
}
