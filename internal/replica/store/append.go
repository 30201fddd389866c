package store

import (
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// maxWrite is the largest single write to a segment.
	maxWrite = 2 << 20
	// A sync that grows a file must also write the file's size and extents. So
	// an append of at most smallAppend bytes that grows the file writes
	// zeroAhead bytes of zeros after itself, for the next ones to overwrite.
	// That writes the log twice, which costs a larger append more than those records do. So
	// it is not done for a small append among large ones.
	smallAppend = 16 << 10
	zeroAhead   = 256 << 10
)

// inSegments stores entries a segment's worth at a time. A larger file would be
// trimmed late, and that matters where segments are a large part of the budget.
func (s *Store) inSegments(entries []vsr.Entry, store func([]vsr.Entry) error) error {
	for {
		count := 0
		for size := int64(0); count < len(entries) && size < s.opts.SegmentSize; count++ {
			size += int64(len(entries[count].Bytes))
		}
		if err := store(entries[:count]); err != nil || count == len(entries) {
			return err
		}
		entries = entries[count:]
	}
}

// Append implements vsr.Disk, with one sync for each segment's worth.
func (s *Store) Append(entries []vsr.Entry) error { return s.inSegments(entries, s.appendPiece) }

func (s *Store) appendPiece(entries []vsr.Entry) error {
	return s.changeLog("appending to the log", func() error {
		if len(entries) == 0 {
			return nil
		}
		s.mu.Lock()
		head := s.head
		s.mu.Unlock()
		if err := checkChain(head, entries); err != nil {
			return err
		}
		if err := s.applyCuts(); err != nil {
			return err
		}
		fresh, err := s.prepareLog(entries)
		if err != nil {
			return err
		}
		start, err := s.write(&s.log, entries, func(*vsr.Entry) vsr.Op { return head.Op })
		if err == nil && fresh {
			err = s.seal(entries[len(entries)-1].Op) // no other file shows that this one exists
		}
		if err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.hold(&s.log, entries, start)
		s.cache.add(entries, s.opts.CacheSize)
		s.head, s.appending = entries[len(entries)-1].Header, s.log.seg
		return nil
	})
}

func checkChain(parent vsr.Header, entries []vsr.Entry) error {
	for i := range entries {
		e := &entries[i]
		if e.Op != parent.Op+1 || e.Parent != parent.Sum {
			return fmt.Errorf("op %d with parent %x does not follow op %d with sum %x", e.Op, e.Parent, parent.Op, parent.Sum)
		}
		if len(e.Bytes) != e.Size() || e.Length > vsr.MaxBody {
			return fmt.Errorf("op %d has %d bytes and claims a body of %d", e.Op, len(e.Bytes), e.Length)
		}
		parent = e.Header
	}
	return nil
}

// Fill implements vsr.Disk. It writes to a segment of its own, so it neither
// waits for Append nor overwrites anything.
func (s *Store) Fill(entries []vsr.Entry) error {
	if err := s.inSegments(entries, s.fillPiece); err != nil {
		return err
	}
	s.mu.Lock()
	s.refill.add(entries)
	s.mu.Unlock()
	return s.evacuate()
}

func (s *Store) fillPiece(entries []vsr.Entry) error {
	return s.change("mending the log", func() error {
		if len(entries) == 0 {
			return nil
		}
		if err := checkChain(vsr.Header{Op: entries[0].Op - 1, Sum: entries[0].Parent}, entries); err != nil {
			return err
		}
		if last, head := entries[len(entries)-1].Op, s.headOp(); last > head {
			return fmt.Errorf("op %d is after the head, op %d", last, head)
		}
		entries, err := s.lackingAndLinked(entries)
		if err != nil || len(entries) == 0 {
			return err
		}
		more := framesSize(entries)
		if err := errors.Join(s.makeWay(more), s.shrinkReserve(more)); err != nil {
			return err
		}
		w := &s.patch
		if w.seg == nil || w.end() >= s.opts.SegmentSize || entries[0].Op <= w.seg.last {
			if err := s.startSegment(w, spare{}); err != nil {
				return err
			}
		}
		// The log once reached each of these entries, which lie at or before the head.
		start, err := s.write(w, entries, func(e *vsr.Entry) vsr.Op { return e.Op })
		if err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.hold(w, entries, start)
		return nil
	})
}

// lackingAndLinked returns the entries that are not held, once they link to their neighbours.
// Looking at a neighbour may show that it is damaged or stale, and so lacking too.
func (s *Store) lackingAndLinked(entries []vsr.Entry) ([]vsr.Entry, error) {
	for {
		lacking := s.lacking(entries)
		if err := s.linkPatch(lacking); err != nil || len(s.lacking(entries)) == len(lacking) {
			return lacking, err
		}
	}
}

func (s *Store) lacking(entries []vsr.Entry) (lacking []vsr.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		if s.index.find(e.Op) == nil {
			lacking = append(lacking, e)
		}
	}
	return lacking
}

// write frames and syncs entries, and returns the offset of the first.
func (s *Store) write(w *segmentWriter, entries []vsr.Entry, synced func(*vsr.Entry) vsr.Op) (int64, error) {
	start := w.end()
	w.ends, w.series.hasty = w.ends[:0], !s.thrifty.Load()
	for i := range entries {
		if err := w.appendFrame(&entries[i], synced(&entries[i])); err != nil {
			return 0, err
		}
		w.ends = append(w.ends, w.end())
	}
	var ahead int64
	w.usual += (w.end() - start - w.usual) / 16
	if max(w.end()-start, w.usual) <= smallAppend {
		ahead = min(s.zerosAhead(), max(0, s.opts.SegmentSize-w.end())) // no entry would overwrite those beyond
	}
	if w.allocated > 0 {
		ahead = min(ahead, max(0, w.allocated-roundUp(w.end(), w.block)))
	}
	return start, w.sync(ahead)
}

func (w *segmentWriter) appendFrame(e *vsr.Entry, synced vsr.Op) error {
	if short := w.series.shorten(w.seg.key, e, w.end(), synced); short != nil {
		w.series.extend(e)
		return w.append(short)
	}
	w.series.begin(e, w.end())
	header := w.seg.key.header(w.end(), synced, e.Sum)
	if err := w.append(header[:]); err != nil {
		return err
	}
	return w.append(e.Bytes)
}

func (s *Store) zerosAhead() int64 { return min(zeroAhead, s.opts.SegmentSize/16) }

// hold makes written entries readable. It needs Store.mu.
func (s *Store) hold(w *segmentWriter, entries []vsr.Entry, off int64) {
	for i, end := range w.ends {
		s.index.add(w.seg, &entries[i].Header, off, end)
		off = end
	}
	w.seg.last, w.seg.end, w.seg.size = entries[len(entries)-1].Op, off, w.size
}
