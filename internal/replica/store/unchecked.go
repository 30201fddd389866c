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

// With Options.CheckLater, Open takes the segments that the summary lists for what it says, and their runs are unchecked.
// No entry of such a run is given out until the segment's last entry has been read, and has the sum that the summary gave,
// by which Open linked it to the checkpoint. A segment's bytes are never written twice, so that entry vouches for every
// earlier one whose frame verifies. The run stays unchecked until all of it has been read, since it may have damage.
// Whatever fails that check becomes a hole, like damage that is found later.

// readFolder chooses the checkpoint, and meanwhile reads every segment that it cannot take on trust.
// It returns the checkpoints that it passed over, and what the segments hold.
func (s *Store) readFolder(checkpoints []checkpoint, summary map[uint64]segmentSummary, found *vsr.Recovered) (bad []checkpoint, all segmentScan, err error) {
	var newest vsr.Op
	if len(checkpoints) > 0 {
		newest = checkpoints[0].at.Op
	}
	trusted, others := s.takeOnTrust(summary, newest)
	err = s.inParallel(2, func(job int) (err error) {
		if job == 0 {
			bad, found.State, err = s.chooseCheckpoint(checkpoints)
			return err
		}
		return s.scanSegments(others, &all)
	})
	if err != nil {
		return nil, all, err
	}
	doubted, others := overlapped(trusted, all.runs), nil
	for _, r := range trusted {
		if doubted[r.seg] || len(bad) > 0 {
			others = append(others, r.seg)
		} else {
			all.runs, r.seg.last, r.seg.end = append(all.runs, r), r.last, r.end
		}
	}
	err = s.scanSegments(others, &all)
	return bad, all, err
}

// takeOnTrust returns a run for each segment that the summary lists at or before a checkpoint, in order, and the other segments.
func (s *Store) takeOnTrust(summary map[uint64]segmentSummary, checkpoint vsr.Op) (trusted index, others []*segment) {
	for _, seg := range s.segments {
		m, listed := summary[seg.seq]
		if seg.summarised = listed && m.describes(seg); seg.summarised && m.last <= checkpoint {
			trusted = append(trusted, m.run(seg))
		} else {
			others = append(others, seg)
		}
	}
	slices.SortFunc(trusted, func(a, b *run) int { return cmp.Compare(a.last, b.last) })
	return trusted, others
}

// overlapped returns the segments of the trusted runs that share an op with one that was read. Such a segment was
// mended after the summary was written, or else one of the two is out of date.
func overlapped(trusted index, read []*run) map[*segment]bool {
	found := map[*segment]bool{}
	for _, r := range read {
		for i := trusted.search(r.first()); i < len(trusted) && trusted[i].first() <= r.last; i++ {
			found[trusted[i].seg] = true
		}
	}
	return found
}

// Unchecked returns how many bytes of the log have yet to be read for the first time since Open. It never waits for the device.
func (s *Store) Unchecked() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, bytes := s.uncheckedRuns()
	return bytes
}

// uncheckedRuns returns the last of them, and the size of all. It needs Store.mu.
func (s *Store) uncheckedRuns() (last *run, bytes int64) {
	if s.allChecked {
		return nil, 0
	}
	for _, r := range s.index {
		if r.unchecked {
			last, bytes = r, bytes+r.end
		}
	}
	s.allChecked = last == nil
	return last, bytes
}

// CheckNext checks the newest segment that is unchecked, if there is one, and returns its size. The oldest may be trimmed before their turn.
func (s *Store) CheckNext() (int64, error) {
	s.mu.Lock()
	r, _ := s.uncheckedRuns()
	s.mu.Unlock()
	if r == nil {
		return 0, nil
	}
	return r.end, s.check(r)
}

// vouch reads the end of an unchecked run. If that is not as the summary says, it checks the whole run.
func (s *Store) vouch(r *run) error {
	last := r.marks[len(r.marks)-1]
	frames, err := s.readFrames(nil, r.seg, last.off, r.end)
	if err != nil {
		return err
	}
	entries := collect(&frames, last.op, math.MaxInt)
	if n := len(entries); n == 0 || entries[n-1].Op != r.last || entries[n-1].Sum != r.lastSum {
		return s.check(r)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.vouched = true
	return nil
}

// check replaces an unchecked run by what its segment really holds.
func (s *Store) check(r *run) error {
	s.checking.Lock()
	defer s.checking.Unlock()
	s.mu.Lock()
	wanted := s.index.find(r.last) == r
	s.mu.Unlock()
	if !wanted {
		return nil
	}
	var found segmentScan
	err := withFile(s.fs, r.seg.name, func(f vfs.File) error {
		size, err := f.Size()
		if err != nil {
			return err
		}
		return found.scan(s.fs, r.seg, f, newBuffer(s.fs, min(size+1, scanWindow)), readPiece)
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("checking %s in %s: %w", r.seg.name, s.fs.Path(), err)
	}
	pieces := found.runs
	if n := len(pieces); n > 0 && (pieces[0].first() < r.first() || pieces[n-1].last != r.last || pieces[n-1].lastSum != r.lastSum) {
		pieces = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.index.search(r.last); i < len(s.index) && s.index[i] == r {
		s.replaceRun(i, pieces)
	}
	return nil
}
