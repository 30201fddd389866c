package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A cut shortens a segment's file to end bytes, or removes it if end is 0.
// Nothing is ever written to a segment again after a cut.
type cut struct {
	seg  *segment
	end  int64
	last vsr.Op
}

// Truncate implements vsr.Disk. A crash in the middle leaves a prefix of the
// old log that reaches at least to head.
func (s *Store) Truncate(head vsr.Header) error {
	return s.changeLog("truncating the log", func() error {
		s.mu.Lock()
		old, floor := s.head.Op, s.current().at.Op
		s.mu.Unlock()
		switch {
		case head.Op < floor || head.Op > old:
			return fmt.Errorf("op %d is not between the checkpoint, op %d, and the head, op %d", head.Op, floor, old)
		case head.Op == old:
			return nil
		}
		if err := errors.Join(s.applyCuts(), s.closeSegment(&s.log)); err != nil {
			return err
		}
		if err := s.forgetAfter(head, func(seg *segment) bool { return seg.last > head.Op }); err != nil {
			return err
		}
		for _, c := range s.cuts { // until it is cut, its segment holds entries after the new seal
			s.meta.left = min(s.meta.left, c.seg.seq-1)
		}
		if err := s.seal(min(s.meta.sealed, head.Op)); err != nil {
			return err
		}
		return s.applyCuts()
	})
}

// forgetAfter makes head the head in memory, and plans to cut each chosen
// segment after the last entry that it still holds. It calls chosen with Store.mu held.
func (s *Store) forgetAfter(head vsr.Header, chosen func(*segment) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Read errors may hide the head's own frame. Cutting after the last readable one would then destroy entries that stay in the log.
	blind := func(seg *segment) bool {
		return seg.last > head.Op && s.index.find(head.Op) == nil && s.refusals.has(seg.name)
	}
	ends := map[*segment]int64{} // of the entries that stay in such segments
	unknown := func(seg *segment) bool {
		_, known := ends[seg]
		return !known && s.head.Op > head.Op && s.index.find(head.Op+1) == nil && blind(seg)
	}
	for { // the index may change during each read
		var err error
		if r := s.index.find(head.Op); r != nil && r.last > head.Op {
			s.mu.Unlock()
			err = s.reindex(head.Op, head.Op)
		} else if i := slices.IndexFunc(s.segments, unknown); i >= 0 {
			seg, size := s.segments[i], s.segments[i].size
			s.mu.Unlock()
			ends[seg], err = s.findEnd(seg, size, head.Op)
		} else {
			break
		}
		if s.mu.Lock(); err != nil {
			return err
		}
	}
	if next := s.index.find(head.Op + 1); next != nil && blind(next.seg) {
		ends[next.seg] = next.marks[0].off
	}
	s.head = head
	s.index = slices.Delete(s.index, s.index.search(head.Op+1), len(s.index))
	s.cache.truncate(head.Op)

	kept := map[*segment]*run{}
	for _, r := range s.index {
		kept[r.seg] = r
	}
	for _, seg := range s.segments {
		if !chosen(seg) {
			continue
		}
		if seg.busy {
			return fmt.Errorf("op %d was stored as committed, and is after op %d", seg.last, head.Op)
		}
		seg.busy = true
		c := cut{seg: seg}
		if r := kept[seg]; r != nil {
			c.end, c.last = r.end, r.last
		}
		if end, found := ends[seg]; found {
			c.end, c.last = end, head.Op
		}
		s.cuts, seg.cut, seg.cutAt = append(s.cuts, c), true, c.end
	}
	// Cutting from the back never opens a gap that would look like damage.
	slices.SortStableFunc(s.cuts, func(a, b cut) int { return cmp.Compare(b.seg.last, a.seg.last) })
	return nil
}

// findEnd reads a segment again, since its errors may have passed, and returns where its entries through an op end.
func (s *Store) findEnd(seg *segment, size int64, op vsr.Op) (int64, error) {
	frames, err := s.readFrames(nil, seg, 0, size)
	if err != nil {
		return 0, err
	}
	for {
		switch e, off, ok := frames.next(math.MaxInt64); {
		case !ok:
			return 0, cmp.Or(frames.err, fmt.Errorf("the log cannot be read where it must be cut, after op %d: %w", op, vsr.ErrReopen))
		case e.Op == op:
			return frames.off, nil
		case e.Op == op+1 || e.Op > op && off == 0:
			return off, nil
		}
	}
}

// applyCuts makes the planned cuts durable, one after the other.
func (s *Store) applyCuts() error {
	for ; len(s.cuts) > 0; s.cuts = s.cuts[1:] {
		c := s.cuts[0]
		if err := c.apply(s.fs); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.refusals.reset(c.seg.name) // a block that has been cut off would never read again
		s.mu.Lock()
		c.seg.last, c.seg.end, c.seg.size, c.seg.busy, c.seg.looked = c.last, c.end, c.end, false, false
		if c.end == 0 {
			s.segments = slices.DeleteFunc(s.segments, func(seg *segment) bool { return seg == c.seg })
		}
		s.mu.Unlock()
	}
	if !s.meta.capped {
		return nil
	}
	s.meta.capped = false
	return s.storeMeta(0)
}

func (c cut) apply(fsys vfs.FS) error {
	switch c.end {
	case 0:
		if err := fsys.Remove(c.seg.name); err != nil {
			return err
		}
		return fsys.SyncDir()
	case c.seg.size:
		return nil
	}
	return withFile(fsys, c.seg.name, func(f vfs.File) error { return truncate(f, c.end) })
}
