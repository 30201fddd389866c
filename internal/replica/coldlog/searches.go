package coldlog

import (
	"sync"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A primary that is slow to apply logs an entry's verdicts far behind it. A search for them that has read a farShare of the cache is remembered, and goes on from there.
const farShare = 32

// searches are the latest such.
type searches struct {
	mu     sync.Mutex
	recent [64]search
	next   int
}

// A search says that no entry through one carries the verdicts of an op, or of a later one.
type search struct{ op, through vsr.Op }

// furthest returns the one that spares most of the search for an op's verdicts, or nil.
func (s *searches) furthest(op vsr.Op) (best *search) {
	for i := range s.recent {
		if r := &s.recent[i]; r.op <= op && op < r.through && (best == nil || r.through > best.through) {
			best = r
		}
	}
	return best
}

// Searched implements logread.Archive.
func (l *Log) Searched(op vsr.Op) vsr.Op {
	s := &l.cache.searches
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.furthest(op); known != nil {
		return known.through
	}
	return 0
}

// NoteSearched implements logread.Archive.
func (l *Log) NoteSearched(op, through vsr.Op, bytes int) {
	if bytes < l.cache.size/farShare {
		return
	}
	s := &l.cache.searches
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := s.furthest(op); known == nil {
		s.recent[s.next], s.next = search{op, through}, (s.next+1)%len(s.recent)
	} else if through > known.through {
		*known = search{op, through}
	}
}
