package store

import (
	"errors"
	"fmt"
	"io/fs"

	"corvale.example/harrowgate/internal/base/vfs"
)

// A block that Open cannot read at the end of the newest segment may hide entries, so the disk then counts as damaged.
// A running store knows where the log ends. It leaves such a segment, and says so in the meta record.

// CheckEnd implements vsr.Disk.
func (s *Store) CheckEnd(maxBytes int) (sound bool, _ error) {
	s.mu.Lock()
	seg := s.appending
	if seg == nil {
		s.mu.Unlock()
		return true, nil
	}
	if seg.checked >= seg.size {
		seg.checked = 0
	}
	from := max(seg.checked, roundDown(seg.end, s.fs.BlockSize()))
	length := min(seg.size-from, int64(maxBytes))
	s.mu.Unlock()

	buf := newBuffer(s.fs, max(length, 1))
	var unreadableEnd int64
	err := withFile(s.fs, seg.name, func(f vfs.File) (err error) {
		_, unreadableEnd, err = readAround(s.fs, f, buf, from, readPiece)
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("checking %s in %s: %w", seg.name, s.fs.Path(), err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.checked, seg.spoilt = from+int64(len(buf)), seg.spoilt || unreadableEnd > 0
	return !seg.spoilt, nil
}

// leaveSpoiltSegment closes the log's segment if it has damage. The caller then saves the meta record, sealed at the head.
func (s *Store) leaveSpoiltSegment() error {
	s.mu.Lock()
	spoilt := s.log.seg != nil && s.log.seg.spoilt
	s.mu.Unlock()
	if !spoilt {
		return nil
	}
	s.meta.left = s.log.seg.seq
	return s.closeSegment(&s.log)
}
