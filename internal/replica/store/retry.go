package store

import (
	"errors"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Entries that cannot be read are a hole, like damaged ones, so peers are asked for them. But the peers' devices may be
// failing too, and only for a while. So the segment stays whole for as long as the hole does, and is tried again.

// mayHide reports whether read errors in a segment may be the cause of a hole in the log that is still wanted. It needs Store.mu.
func (s *Store) mayHide(seg *segment) bool {
	if seg.givenUp || !s.refusals.has(seg.name) {
		return false
	}
	_, _, found := s.index.hole(s.trimmed, min(max(seg.last, seg.mayReach), s.head.Op))
	return found
}

// Retry implements vsr.Disk. It goes backwards, since only the entry after it proves an entry.
func (s *Store) Retry() error {
	s.refusals.nextTurn()
	if s.Provisional() {
		return s.retryOpening()
	}
	s.mu.Lock()
	suspects := slices.DeleteFunc(slices.Clone(s.segments), func(seg *segment) bool { return !s.mayHide(seg) })
	s.mu.Unlock()
	for _, seg := range slices.Backward(suspects) {
		if err := s.lookAgain(seg); err != nil {
			return err
		}
		for i, r := range slices.Backward(seg.found) {
			if done, err := s.readmit(r); err != nil {
				return err
			} else if done {
				seg.found = slices.Delete(seg.found, i, i+1)
			}
		}
	}
	return nil
}

// Unreadable implements vsr.Disk.
func (s *Store) Unreadable() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Provisional() || slices.ContainsFunc(s.segments, s.mayHide)
}

func (s *Store) reads(name string, offset int64) (ok bool) {
	_ = withFile(s.fs, name, func(f vfs.File) error { ok = readsBlock(f, offset); return nil }) // one that does not open shows nothing
	return ok
}

// lookAgain reads a whole segment for the entries that the index lacks, if that may give more than it last did.
func (s *Store) lookAgain(seg *segment) error {
	offset, refused := s.refusals.block(seg.name)
	if refused && !s.reads(seg.name, offset) {
		return nil
	}
	s.mu.Lock()
	size, due := seg.size, refused || !seg.looked
	seg.looked = true
	s.mu.Unlock()
	if !due {
		return nil
	}
	s.refusals.reset(seg.name)
	frames, err := s.readFrames(nil, seg, 0, size)
	if err != nil {
		return err
	}
	seg.found = nil
	for last := vsr.Op(0); ; {
		e, off, ok := frames.next(math.MaxInt64)
		if !ok {
			return frames.err
		}
		s.mu.Lock()
		if e.Op > last && s.wants(seg, e.Op, e.Op, frames.off) {
			seg.found.add(seg, &e.Header, off, frames.off)
			last = e.Op
		}
		s.mu.Unlock()
	}
}

// wants reports whether the log lacks all of some entries, whose frames end at an offset of a segment. It needs Store.mu.
func (s *Store) wants(seg *segment, first, last vsr.Op, end int64) bool {
	from, through, _ := s.index.hole(first, last)
	return from == first && through == last && last <= s.head.Op && (!seg.cut || end <= seg.cutAt)
}

// readmit puts a run back into the index, if it links to the entry after it. It is not done while that entry is missing.
func (s *Store) readmit(r *run) (done bool, _ error) {
	sum, err := s.provedSum(r.last)
	proved := err == nil
	if proved && sum != r.lastSum {
		return true, nil // it is of another history
	}
	if proved {
		if sum, err = s.sumOf(r.first() - 1); err == nil && sum != r.parent && !s.forgetUnproved(r.first()-1) {
			return true, nil
		}
	}
	if err != nil && !errors.Is(err, vsr.ErrMissing) {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg := r.seg
	if !s.wants(seg, r.first(), r.last, r.end) || seg.released {
		seg.looked = false // a part of it may still be wanted
		return true, nil
	}
	if proved {
		r.closed = true
		s.index = slices.Insert(s.index, s.index.search(r.last), r)
		seg.last, seg.end = max(seg.last, r.last), max(seg.end, r.end)
	}
	return proved, nil
}

// provedSum returns the Sum that the log's entry at an op must have.
func (s *Store) provedSum(op vsr.Op) (uint64, error) {
	s.mu.Lock()
	anchors := [...]vsr.Header{s.current().at, s.head}
	s.mu.Unlock()
	for _, a := range anchors {
		if a.Op == op {
			return a.Sum, nil
		}
	}
	next, err := s.header(op + 1)
	return next.Parent, err
}
