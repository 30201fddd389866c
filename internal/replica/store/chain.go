package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// An entry's own checksums do not show that it belongs to this log. A file that was put back
// from a copy may hold entries that were never committed, and a peer may be of another history.
// Only the entry after it proves it, and so on up to the checkpoint. So wherever two runs of the
// index are adjacent they link, and a log without a hole is one hash chain.

// merge makes the index from the runs of all segments. It reports whether two of
// them disagree after the checkpoint, where nothing shows which is right.
func (s *Store) merge(runs []*run, checkpoint vsr.Header) (ambiguous bool, err error) {
	var before, after []*run
	for _, r := range runs {
		early, late, err := s.split(r, checkpoint.Op)
		if err != nil {
			return false, err
		}
		before = append(before, early...)
		if len(early) == 0 || early[len(early)-1].lastSum == checkpoint.Sum {
			after = append(after, late...)
		}
	}
	if err := s.mergeBackwards(before, checkpoint); err != nil {
		return false, err
	}
	return s.mergeForwards(after, checkpoint.Op)
}

// split returns the parts of a run that are at or before an op, and those after it.
func (s *Store) split(r *run, op vsr.Op) (early, late index, err error) {
	switch {
	case r.last <= op:
		return index{r}, nil, nil
	case r.first() > op:
		return nil, index{r}, nil
	}
	pieces, err := s.rescan(r, op, op)
	if err != nil {
		return nil, nil, err
	}
	at := pieces.search(op + 1)
	if _, _, lacking := pieces.hole(r.first(), r.last); lacking || pieces[at-1].last != op {
		return nil, nil, fmt.Errorf("%s changed while it was being read, so op %d is %w", r.seg.name, op, vsr.ErrMissing)
	}
	// The run was a chain, so the pieces on each side still are.
	return index{joined(pieces[:at])}, index{joined(pieces[at:])}, nil
}

// joined returns the one run that consecutive pieces of a run make up.
func joined(pieces index) *run {
	whole := *pieces[len(pieces)-1]
	whole.marks, whole.parent, whole.closed = nil, pieces[0].parent, true
	for _, p := range pieces {
		whole.marks = append(whole.marks, p.marks...)
	}
	return &whole
}

// mergeBackwards indexes the runs that lead up to the checkpoint, and leaves out those that
// lead elsewhere. Below a hole it begins again, with the run that was written last.
func (s *Store) mergeBackwards(runs []*run, checkpoint vsr.Header) error {
	byEnd := func(a, b *run) int { return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(a.seg.seq, b.seg.seq)) }
	slices.SortFunc(runs, byEnd)
	for op, sum := checkpoint.Op, checkpoint.Sum; len(runs) > 0; {
		r := runs[len(runs)-1]
		runs = runs[:len(runs)-1]
		switch {
		case r.last > op:
			early, _, err := s.split(r, op)
			if err != nil {
				return err
			}
			for _, part := range early {
				at, _ := slices.BinarySearchFunc(runs, part, byEnd)
				runs = slices.Insert(runs, at, part)
			}
		case r.last < op || r.lastSum == sum:
			s.index, op, sum = append(s.index, r), r.first()-1, r.parent
		}
	}
	slices.Reverse(s.index)
	return nil
}

// mergeForwards indexes the runs after the checkpoint. They overlap where a hole was filled
// and the originals read well again, and then they agree.
func (s *Store) mergeForwards(runs []*run, covered vsr.Op) (ambiguous bool, err error) {
	byFirst := func(a, b *run) int { return cmp.Compare(a.first(), b.first()) }
	slices.SortStableFunc(runs, byFirst)
	for len(runs) > 0 {
		r := runs[0]
		runs = runs[1:]
		if r.first() > covered {
			s.index, covered = append(s.index, r), r.last
			continue
		}
		early, late, err := s.split(r, covered)
		if err != nil {
			return false, err
		}
		held, err := s.header(early[0].last)
		if err != nil {
			return false, err
		}
		ambiguous = ambiguous || held.Sum != early[0].lastSum
		runs = append(runs, late...)
		slices.SortStableFunc(runs, byFirst)
	}
	return ambiguous, nil
}

func (s *Store) header(op vsr.Op) (vsr.Header, error) {
	entries, err := s.Read(op, 1)
	if err != nil {
		return vsr.Header{}, err
	}
	return entries[0].Header, nil
}

// linkPatch prepares the index for entries that it lacks, which are parts of one chain. A
// neighbour that they do not link to is forgotten, unless the checkpoint proves it. The entries
// are refused if it is the one after them, or proved: repair goes upwards, so if they are right they come again.
func (s *Store) linkPatch(entries []vsr.Entry) error {
	s.mu.Lock()
	anchors := [...]vsr.Header{s.current().at, s.head}
	s.mu.Unlock()
	refuse := func(op vsr.Op) error {
		return fmt.Errorf("a copy of op %d that links to this log is %w", op, vsr.ErrMissing)
	}
	var stale []vsr.Op
	for i := range entries {
		e := &entries[i]
		for _, a := range anchors {
			if e.Op == a.Op && e.Sum != a.Sum || e.Op == a.Op+1 && e.Parent != a.Sum {
				return refuse(e.Op)
			}
		}
		if i == len(entries)-1 || entries[i+1].Op != e.Op+1 {
			next, err := s.header(e.Op + 1)
			if err == nil && next.Parent != e.Sum {
				s.forgetUnproved(next.Op)
				return refuse(e.Op)
			} else if err != nil && !errors.Is(err, vsr.ErrMissing) {
				return err
			}
		}
		if i == 0 || entries[i-1].Op != e.Op-1 {
			sum, err := s.sumOf(e.Op - 1)
			if err == nil && sum != e.Parent {
				stale = append(stale, e.Op-1)
			} else if err != nil && !errors.Is(err, vsr.ErrMissing) {
				return err
			}
		}
	}
	for _, op := range stale {
		if !s.forgetUnproved(op) {
			return refuse(op + 1)
		}
	}
	return nil
}

// sumOf returns an entry's Sum, without a read if it ends a run.
func (s *Store) sumOf(op vsr.Op) (uint64, error) {
	var sum uint64
	s.mu.Lock()
	if r := s.index.find(op); r != nil && r.last == op {
		sum = r.lastSum
	}
	s.mu.Unlock()
	if sum != 0 {
		return sum, nil
	}
	h, err := s.header(op)
	return h.Sum, err
}

// forgetUnproved makes a hole of the run that holds an op, if there is already one between it and the checkpoint.
func (s *Store) forgetUnproved(op vsr.Op) (forgotten bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, _, unproved := s.index.hole(op, s.current().at.Op); !unproved {
		return false
	}
	if i := s.index.search(op); i < len(s.index) && s.index[i].first() <= op {
		s.index = slices.Delete(s.index, i, i+1)
	}
	return true
}
