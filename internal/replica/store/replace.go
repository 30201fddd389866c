package store

import (
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A disk may have no room for its unreadable segments beside their replacements. So each goes as soon as its own part has been fetched again.

// used returns the bytes of a segment that may hold entries. It needs Store.mu.
func (seg *segment) used() int64 {
	if seg.mayReach > 0 {
		return max(seg.end, min(seg.unreadableEnd, seg.size))
	}
	return seg.end
}

// refill counts the log that Fill has stored since Open, no op of it twice.
type refill struct {
	through vsr.Op
	bytes   int64 // less those that have stood in for a segment
}

func (r *refill) add(entries []vsr.Entry) {
	for i := range entries {
		if e := &entries[i]; e.Op > r.through {
			r.through, r.bytes = e.Op, r.bytes+frameSize(&e.Header)
		}
	}
}

// PresumeReplaced is for a disk that is short of room. Nothing shows which ops a segment holds if Open could not read its end. But repair
// goes upwards, so the oldest such segment has been replaced once peers have sent as many bytes as it hides.
// That is a guess, which lets MakeRoom delete the segment. So it may be made only while a quorum of other replicas hold the log.
func (s *Store) PresumeReplaced(budget, wantFree int64) error {
	if short, err := s.isShort(budget, wantFree); err != nil || !short {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		hidden := seg.used() - seg.end
		if hidden > s.refill.bytes {
			break
		}
		s.refill.bytes, seg.mayReach = s.refill.bytes-hidden, 0
	}
	return nil
}

// GiveUpUnreadable deletes the oldest segment whose read errors may hide a wanted entry, before that has been fetched again.
// It is for a file system that has no space for both, and only while a quorum of other replicas have the whole log.
func (s *Store) GiveUpUnreadable() (deleted bool, _ error) {
	err := s.dropSegments(func(seg *segment) bool {
		if !deleted && !s.Provisional() && s.mayHide(seg) {
			deleted, seg.givenUp, seg.spoilt = true, true, true
		}
		return seg.givenUp
	})
	return deleted, err
}

// evacuate copies the remaining entries out of the segments that read errors have mostly emptied, so that dropDead can delete those.
func (s *Store) evacuate() error {
	for _, r := range s.remnants() {
		entries, err := s.Reread(r.first(), maxRead)
		for n := len(entries); err == nil && entries[n-1].Op < r.last; n = len(entries) {
			var more []vsr.Entry
			more, err = s.Reread(entries[n-1].Op+1, maxRead)
			entries = append(entries, more...)
		}
		if err == nil {
			s.mu.Lock()
			s.index = slices.DeleteFunc(s.index, func(held *run) bool { return held == r })
			s.mu.Unlock()
			err = s.inSegments(entries, s.fillPiece)
		}
		if err != nil && !errors.Is(err, vsr.ErrMissing) {
			return err
		}
	}
	return nil
}

// remnants returns the runs of those segments.
func (s *Store) remnants() (runs []*run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := map[*segment]int64{}
	for _, r := range s.index {
		if seg := r.seg; seg.spoilt && !seg.busy && seg.last <= s.current().at.Op && s.refusals.has(seg.name) {
			runs, held[seg] = append(runs, r), held[seg]+r.end-r.marks[0].off
		}
	}
	return slices.DeleteFunc(runs, func(r *run) bool { return held[r.seg] > r.seg.size*7/8 || s.mayHide(r.seg) || s.Provisional() })
}
