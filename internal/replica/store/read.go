package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// maxRead bounds what one Read takes from the disk, whatever it is asked for.
	maxRead = 4 << 20
	// At most maxReaders reads use the device at once, readPiece bytes at a
	// time, so an append never queues behind much. Further readers wait.
	maxReaders = 2
	readPiece  = 256 << 10
)

// Read implements vsr.Disk. It may stop well short of maxBytes.
func (s *Store) Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	return s.read(new([]byte), from, maxBytes, true)
}

// ReadInto is Read, but the entries may lie in a buffer, which it overwrites and may enlarge.
func (s *Store) ReadInto(buffer *[]byte, from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	return s.read(buffer, from, maxBytes, true)
}

// Reread implements vsr.Disk.
func (s *Store) Reread(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	return s.read(new([]byte), from, maxBytes, false)
}

func (s *Store) read(buffer *[]byte, from vsr.Op, maxBytes int, cached bool) ([]vsr.Entry, error) {
	for {
		s.mu.Lock()
		r, err := s.index.find(from), s.err
		if err == nil && r == nil {
			err = fmt.Errorf("op %d is %w", from, vsr.ErrMissing)
		}
		if err != nil {
			s.mu.Unlock()
			return nil, err
		}
		if r.unchecked && !r.vouched {
			s.mu.Unlock()
			if err := s.vouch(r); err != nil {
				return nil, err
			}
			continue
		}
		if entries := s.cache.read(from, maxBytes); cached && entries != nil {
			s.mu.Unlock()
			return entries, nil
		}
		first, after := r.spans(from, maxBytes)
		start, end := r.offset(first), r.offset(after)
		s.mu.Unlock()

		frames, err := s.readFrames(*buffer, r.seg, start, end)
		if err != nil {
			return nil, err
		}
		*buffer = frames.data
		if entries := collect(&frames, from, maxBytes); entries != nil {
			return entries, nil
		}
		// Either it is damaged, or it was trimmed or truncated meanwhile.
		if r.unchecked {
			err = s.check(r)
		} else {
			err = s.reindex(from, 0)
		}
		if err != nil {
			return nil, err
		}
	}
}

// spans returns the range of spans that a Read covers. They are whole, so that
// the next Read starts at a mark.
func (r *run) spans(from vsr.Op, maxBytes int) (first, after int) {
	i := r.span(from)
	limit := r.offset(i) + int64(min(maxBytes, maxRead))
	return i, i + 1 + sort.Search(len(r.marks)-i-1, func(n int) bool { return r.offset(i+2+n) > limit })
}

// Reach returns about the op after the last that Read would return, or 0 if
// from is not held. It never waits for the device.
func (s *Store) Reach(from vsr.Op, maxBytes int) vsr.Op {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.index.find(from)
	if r == nil {
		return 0
	}
	if _, after := r.spans(from, maxBytes); after < len(r.marks) {
		return r.marks[after].op
	}
	return r.last + 1
}

// collect returns the consecutive entries that start with from.
func collect(frames *frameScanner, from vsr.Op, maxBytes int) (entries []vsr.Entry) {
	for bytes := 0; bytes < max(maxBytes, 1); {
		e, _, ok := frames.next(math.MaxInt64)
		if !ok || e.Op > from {
			break
		}
		if e.Op == from {
			entries = append(entries, e)
			from, bytes = from+1, bytes+e.Size()
		}
	}
	return entries
}

// readFrames reads the frames in part of a segment.
func (s *Store) readFrames(buffer []byte, seg *segment, start, end int64) (frameScanner, error) {
	off := start
	data, err := s.readBytes(buffer, seg, off, end)
	if len(data) > 0 && data[0]&shortSignMask == shortSign {
		off = max(0, start-maxSeriesBytes)
		data, err = s.readBytes(data, seg, off, end)
	}
	return frameScanner{key: seg.key, data: data, off: off, from: start}, err
}

// readBytes reads part of a segment into a buffer, which may be nil. Bytes that the file no
// longer has, if it is there at all, are left out.
func (s *Store) readBytes(buffer []byte, seg *segment, start, end int64) ([]byte, error) {
	buf := <-s.readBuffers
	if buf == nil {
		buf = s.segmentBuffer()
	}
	defer func() { s.readBuffers <- buf }()
	block, data := s.fs.BlockSize(), slices.Grow(buffer[:0], int(end-start))
	err := withFile(s.fs, seg.name, func(f vfs.File) error {
		for off := start; off < end; {
			base := roundDown(off, block)
			got, err := readAt(s.fs, f, buf[:min(roundUp(end, block)-base, int64(len(buf)))], base, readPiece)
			stop := min(base+int64(len(got)), end)
			if err != nil || stop <= off {
				return err
			}
			data, off = append(data, got[off-base:stop-base]...), stop
		}
		return nil
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading the log in %s: %w", s.fs.Path(), err)
	}
	return data, nil
}

// reindex reads the span that holds op, if any, and keeps in the index only
// the entries in it that verify. No run will go on past op split.
func (s *Store) reindex(op, split vsr.Op) error {
	s.mu.Lock()
	r := s.index.find(op)
	if r != nil {
		r.closed = true
	}
	s.mu.Unlock()
	if r == nil {
		return nil
	}
	pieces, err := s.rescan(r, op, split)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.index.search(op); i < len(s.index) && s.index[i] == r {
		s.replaceRun(i, pieces)
	}
	return nil
}

// replaceRun puts what has been read of a run in its place. It needs Store.mu.
func (s *Store) replaceRun(i int, pieces index) {
	r := s.index[i]
	if _, _, lacking := pieces.hole(r.first(), r.last); lacking {
		r.seg.spoilt, r.seg.looked = true, false
	}
	s.index = slices.Replace(s.index, i, i+1, pieces...)
}

// rescan returns the runs that should replace r, which no longer changes.
func (s *Store) rescan(r *run, op, split vsr.Op) (index, error) {
	if r.unchecked { // every piece will count as checked
		r = &run{seg: r.seg, marks: r.marks[:1], end: r.end}
	}
	i := r.span(op)
	frames, err := s.readFrames(nil, r.seg, r.offset(i), r.offset(i+1))
	if err != nil {
		return nil, err
	}
	pieces, after := r.without(i)
	for {
		e, off, ok := frames.next(math.MaxInt64)
		if !ok {
			return append(pieces, after...), frames.err
		}
		pieces.add(r.seg, &e.Header, off, frames.off)
		pieces[len(pieces)-1].closed = e.Op == split
	}
}
