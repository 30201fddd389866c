package store

import (
	"bytes"
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A peer's checkpoint may fit the file system only in place of the log. But no log may go before the checkpoint
// has shown that it is of the same history. So such a checkpoint overflows: it waits in memory.

// A memoryFile is written from its start, within its capacity.
type memoryFile struct {
	data     []byte
	replaces vsr.Op // TrimForReceived has let the log before this op go for it
}

func (f *memoryFile) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

func (f *memoryFile) WriteAt(b []byte, offset int64) (int, error) {
	f.data = append(f.data[:offset], b...)
	return len(b), nil
}

func (f *memoryFile) Truncate(size int64) error { f.data = f.data[:size]; return nil }
func (f *memoryFile) Size() (int64, error)      { return int64(len(f.data)), nil }
func (*memoryFile) Allocate(int64) error        { return nil }
func (*memoryFile) Sync() error                 { return nil }
func (*memoryFile) Close() error                { return nil }

// shortfall returns how many bytes the file system lacks for a new file, even with the reserve. It first deletes the spares that are in the way.
func (s *Store) shortfall(size int64) (int64, error) {
	for {
		free, err := s.fs.Free()
		lack := roundUp(size, s.fs.BlockSize()) - free - s.reserve.held()
		if err != nil || lack <= 0 {
			return 0, err
		}
		if dropped, err := s.dropSpare(); !dropped {
			return lack, err
		}
	}
}

// overflows reports whether a checkpoint of a size fits only if log is trimmed.
func (s *Store) overflows(size int64) (bool, error) {
	lack, err := s.shortfall(size)
	s.mu.Lock()
	defer s.mu.Unlock()
	return lack > 0 && lack <= s.logBytes(), err
}

// Overflowed implements vsr.Disk.
func (s *Store) Overflowed() bool {
	s.publishing.Lock()
	defer s.publishing.Unlock()
	return s.overflow != nil
}

// TrimForReceived implements vsr.Disk.
func (s *Store) TrimForReceived(before vsr.Op) error {
	if err := s.Trim(before); err != nil {
		return err
	}
	return s.change("storing a received checkpoint", func() error {
		s.publishing.Lock()
		defer s.publishing.Unlock()
		lack, err := s.shortfall(s.received.size)
		if err == nil && lack > 0 {
			if lack <= s.dueToBeCut() {
				s.overflow.replaces = before
				return nil // InstallCheckpoint stores it after those cuts
			}
			s.received, s.overflow = nil, nil
			err = fmt.Errorf("space for %d more bytes is %w", lack, vsr.ErrMissing)
		}
		if err != nil {
			return err
		}
		return s.storeOverflow()
	})
}

// dueToBeCut returns the bytes that wait only for the planned cuts: those after the head, and trimmed segments.
func (s *Store) dueToBeCut() (n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if seg.cut && seg.busy && seg.last < s.trimmed && !s.mayHide(seg) {
			n += seg.size
		} else if seg.cut {
			n += roundDown(seg.size-seg.cutAt, s.fs.BlockSize())
		}
	}
	return n
}

// storeOverflow writes the received checkpoint, if that is in memory. It needs Store.publishing.
func (s *Store) storeOverflow() error {
	if s.overflow == nil {
		return nil
	}
	data, before := s.overflow.data, s.overflow.replaces
	s.overflow = nil
	if err := s.dropSegments(func(seg *segment) bool { return seg.last < before }); err != nil {
		return err
	}
	if _, err := s.shortfall(int64(len(data))); err != nil {
		return err
	}
	return withFile(s.fs, incomingName, func(f vfs.File) error {
		out := s.checkpointAppender(f)
		if err := appendPaced(&out, data); err != nil {
			return err
		}
		return out.finish()
	})
}

// openIncoming empties the file for a peer's checkpoint of a size, and returns it, or memory in its place. It needs Store.publishing.
func (s *Store) openIncoming(size int64) (vfs.File, error) {
	f, err := s.fs.Open(incomingName, vfs.Direct|vfs.Create)
	if err != nil {
		return nil, err
	}
	overflows, err := s.overflows(size)
	if err == nil && !overflows {
		return f, nil
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	return &memoryFile{data: make([]byte, 0, roundUp(size, pageSize))}, nil
}
