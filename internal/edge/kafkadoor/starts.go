package kafkadoor

import (
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A reader is one credential in one partition. It may use several connections: franz-go and Spark ask for offsets on one, and fetch on another.
type reader struct {
	credential string
	partition
}

func (c *conn) reader(p partition) reader { return reader{c.identity.Name, p} }

// starts remembers the last places that each reader was given to start from. An offset does not say which losses its
// reader has accepted. So without this, one that begins at the oldest record would be stopped by every gap among older records.
// A reader that is forgotten is told of those losses.
type starts struct {
	mu       sync.Mutex
	byReader map[reader]start
}

type start struct {
	earliest, timed listing
	askedAt         time.Time // for any offset
	left            *refusal  // for the next connection
}

// A listing is an offset that a reader was given.
type listing struct {
	offset int64
	place  wire.Place
	at     time.Time
}

func (ss *starts) of(r reader) start {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.byReader[r]
}

func (ss *starts) change(r reader, change func(*start)) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.byReader == nil || len(ss.byReader) > maxStreams {
		ss.byReader = map[reader]start{}
	}
	s := ss.byReader[r]
	change(&s)
	ss.byReader[r] = s
}

func (ss *starts) noteAsked(r reader) { ss.change(r, func(s *start) { s.askedAt = time.Now() }) }

func (ss *starts) list(r reader, when int64, l listing) {
	ss.change(r, func(s *start) {
		if when == earliest {
			s.earliest = l
		} else {
			s.timed = l
		}
	})
}

func (ss *starts) leave(r reader, left refusal) { ss.change(r, func(s *start) { s.left = &left }) }

// inherit takes the refusal that was left at a number, or returns nil.
func (ss *starts) inherit(r reader, after wire.Commit) (left *refusal) {
	ss.change(r, func(s *start) {
		if s.left != nil && s.left.after == after {
			left, s.left = s.left, nil
		}
	})
	return left
}

// find returns the latest listing of an offset, or zero.
func (s start) find(offset int64) (found listing) {
	for _, l := range []listing{s.earliest, s.timed} {
		if l.offset == offset && l.at.After(found.at) {
			found = l
		}
	}
	return found
}
