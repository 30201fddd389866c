package store

import (
	"errors"
	"io/fs"
	"math"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// allocateAhead is how much more than it needs the log allocates at once, unless segments are small.
const allocateAhead = 4 << 20

// keptPieces of the reserve stay even if they pass the budget, since a remedy needs them.
const keptPieces = 2

// HoldReserve makes the reserve so many pieces of a size, or as many as the file system
// and the budget of the last MakeRoom have space for. It may be called from any one goroutine.
func (s *Store) HoldReserve(pieces int, size int64) error {
	if err := s.failure(); err != nil {
		return err
	}
	return s.reserve.hold(min(pieces, s.piecesThatFit(size, 0)), size)
}

// piecesThatFit returns how many pieces of a size the budget has room for, once the log has allocated so many more bytes.
func (s *Store) piecesThatFit(size, more int64) int {
	usage, block := s.Usage(), int64(s.fs.BlockSize())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.budget == 0 {
		return math.MaxInt
	}
	room := s.budget - s.inFiles(usage) - size - more // the room of one piece is left for the small files
	return int(max(keptPieces, room/((size+block-1)/block*block)))
}

// shrinkReserve deletes the pieces that would pass the budget beside so many more bytes of log. It
// deletes none if the file system lacks those bytes: the log then goes on in the pieces themselves.
func (s *Store) shrinkReserve(more int64) error {
	count, size := s.reserve.count()
	if count <= keptPieces {
		return nil
	}
	surplus := count - s.piecesThatFit(size, more)
	if surplus <= 0 {
		return nil
	}
	if free, err := s.fs.Free(); err != nil || free < more {
		return err
	}
	for range surplus {
		if p, ok := s.reserve.take(); ok {
			if err := s.reserve.remove(p); err != nil {
				return err
			}
		}
	}
	return nil
}

// Reserve returns, without waiting, the size of the reserve's pieces that are left.
func (s *Store) Reserve() int64 { return s.reserve.held() }

// prepareLog gives the log a segment in which the entries have their space, if there is any to be had.
// An append that ran out of space halfway could not move to a piece of the reserve. It reports whether the segment is new.
func (s *Store) prepareLog(entries []vsr.Entry) (fresh bool, err error) {
	w, size := &s.log, framesSize(entries)
	if w.seg != nil && w.end() < s.opts.SegmentSize {
		if err := s.allocate(size); !vfs.IsNoSpace(err) || s.reserve.isEmpty() {
			return false, unlessNoSpace(err)
		}
	}
	if err := s.startSegment(w, s.recycled(size)); err != nil {
		return false, err
	}
	return true, unlessNoSpace(s.reserve.spend(func() error { return s.allocate(size) }))
}

// unlessNoSpace leaves a lack of space for the write to find, which may wait for it.
func unlessNoSpace(err error) error {
	if vfs.IsNoSpace(err) {
		return nil
	}
	return err
}

// recycled returns the file for a new segment that begins with so many bytes: a spare, or a
// piece of the reserve if the file system is full. It has no name if a new file is to be made.
func (s *Store) recycled(size int64) (old spare) {
	if old = s.takeSpare(); old.name != "" || s.reserve.isEmpty() {
		return old
	}
	if free, err := s.fs.Free(); err == nil && free < size+int64(s.fs.BlockSize()) {
		// Most of a larger piece would never be written.
		if p, ok := s.reserve.takeIf(func(p piece) bool { return p.size <= s.opts.SegmentSize }); ok {
			return spare{name: p.name, allocated: p.size}
		}
	}
	return old
}

// allocate sees to it that the log's segment has space for so many more bytes.
func (s *Store) allocate(size int64) error {
	w := &s.log
	need := roundUp(w.end()+size, w.block)
	want := roundUp(need+s.zerosAhead(), w.block)
	if need <= w.size || want <= w.allocated {
		return nil
	}
	want = max(want, min(need+min(allocateAhead, s.opts.SegmentSize/8), s.opts.SegmentSize))
	more := want - max(w.size, w.allocated)
	if err := errors.Join(s.makeWay(more), s.shrinkReserve(more)); err != nil {
		return err
	}
	err := w.file.Allocate(want)
	if vfs.IsNoSpace(err) && want > need {
		want = max(need, w.allocated)
		err = w.file.Allocate(want)
	}
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		w.allocated = want // and its writes spend the reserve if they must
		return nil
	case err != nil:
		return err
	}
	w.allocated = want
	s.mu.Lock()
	defer s.mu.Unlock()
	w.seg.allocated = max(w.seg.allocated, want)
	return nil
}

// prepareNextCheckpoint allocates the file that the next checkpoint overwrites if space is short by then,
// for a state an eighth larger than the last. Where that fails, the checkpoint spends the reserve. It needs Store.publishing.
func (s *Store) prepareNextCheckpoint() error {
	if s.reserve.isEmpty() {
		return nil
	}
	s.mu.Lock()
	name, mode, size := scratchName, vfs.Direct|vfs.Create, s.current().size
	if len(s.checkpoints) > 1 {
		name, mode = checkpointName(s.checkpoints[1].at.Op), vfs.Direct
	}
	s.mu.Unlock()
	if free, err := s.fs.Free(); err != nil || free < size+s.reserve.held() {
		return nil //nolint:nilerr // Space is short already, and the log may be counting on what there is.
	}
	f, err := s.reserve.fs.Open(name, mode)
	if err == nil {
		err = errors.Join(f.Allocate(size+size/8), f.Close())
	}
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrNotExist) || vfs.IsNoFiles(err) {
		return nil
	}
	if err != nil {
		return unlessNoSpace(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if name == scratchName {
		s.scratchSize = size
	} else {
		s.checkpoints[1].allocated = size
	}
	return nil
}
