package fetches

import (
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// aheadChunks are kept read beyond where a consumer has got to, convoyChunks
	// beyond a convoy, and MaxChunks for all together. The oldest gives way.
	aheadChunks  = 4
	convoyChunks = 16
	MaxChunks    = 24
	// maxLoading chunks are read at once. Further consumers go without.
	maxLoading = 2
	// ChunkLife is how long chunks outlast the last consumer that was behind.
	ChunkLife = time.Second
	// A pass that reads largeRead bytes at once does so into a buffer of logBuffers.
	largeRead = 256 << 10
)

var logBuffers spare.Buffers

// readAhead reads the log for consumers that are catching up, while their last
// records are still on the way to them. The store has no page cache to do it.
type readAhead struct {
	disk Disk

	// The scheduler's own.
	used    time.Duration
	loading int

	mu     sync.Mutex
	chunks []*chunk // oldest first
}

// A chunk is a run of applied entries. Whoever needs it first reads it. Its end
// is known beforehand, so the next one can be read at the same time.
type chunk struct {
	from, until vsr.Op
	// load may return fewer entries, or none: a consumer that needs the others
	// reads them itself, and meets any error.
	load func() []vsr.Entry
}

// find returns the chunk that is to hold op, or nil.
func (a *readAhead) find(op vsr.Op) *chunk {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range a.chunks {
		if c.from <= op && op < c.until {
			return c
		}
	}
	return nil
}

// add keeps only entries through applied, since later ones may yet be replaced.
// It returns nil if the disk lacks from.
func (a *readAhead) add(from, applied vsr.Op, size int) *chunk {
	c := &chunk{from: from, until: min(a.disk.Reach(from, size), applied+1)}
	if c.until <= from {
		return nil
	}
	c.load = sync.OnceValue(func() []vsr.Entry {
		entries, _ := a.disk.Read(from, size)
		return entries[:min(vsr.Op(len(entries)), c.until-from)]
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	a.chunks = append(a.chunks, c)
	if len(a.chunks) > MaxChunks {
		a.chunks = slices.Delete(a.chunks, 0, 1)
	}
	return c
}

func (a *readAhead) expire(now time.Duration) {
	if a.used != 0 && now-a.used > ChunkLife {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.chunks, a.used = nil, 0
	}
}

// prefetch reads so many chunks on from op.
func (s *Scheduler) prefetch(op vsr.Op, chunks int) {
	a := &s.ahead
	a.used = s.host.Now()
	for ; chunks > 0 && op <= s.applied.Op; chunks-- {
		c := a.find(op)
		if c == nil {
			if a.loading == maxLoading {
				return
			}
			c = a.add(op, s.applied.Op, 2*s.config.EntryBytes)
			if c == nil {
				return
			}
			a.loading++
			left := chunks - 1
			s.host.Spawn(func() { c.load() }, func() {
				a.loading--
				s.prefetch(c.until, left)
			})
		}
		op = c.until
	}
}

// A scanner serves one read at a time. It is its reader's log, and notes how
// that reader moves through it.
type scanner struct {
	reader  *logread.Reader
	decoder logread.Decoder

	ahead *readAhead
	next  vsr.Op // after the last entry read
	run   int    // bytes read in order, up to there
	bytes int    // read in this pass

	buffers []*[]byte // that hold the entries which its reader has
}

// freeBuffers follows Reader.Serve, which keeps no entry.
func (s *scanner) freeBuffers() {
	for _, buffer := range s.buffers {
		logBuffers.Put(buffer)
	}
	s.buffers = nil
}

func (s *scanner) Locate(number wire.Commit) vsr.Op { return s.ahead.disk.Locate(number) }

func (s *scanner) Read(from vsr.Op, maxBytes int) (entries []vsr.Entry, err error) {
	if c := s.ahead.find(from); c != nil {
		entries = c.load()
		entries = entries[min(from-c.from, vsr.Op(len(entries))):]
	}
	if len(entries) == 0 && maxBytes >= largeRead {
		buffer := logBuffers.Get()
		s.buffers = append(s.buffers, buffer)
		entries, err = s.ahead.disk.ReadInto(buffer, from, maxBytes)
	} else if len(entries) == 0 {
		entries, err = s.ahead.disk.Read(from, maxBytes)
	}
	if from != s.next {
		s.run = 0
	}
	for i := range entries {
		s.run, s.bytes = s.run+entries[i].Size(), s.bytes+entries[i].Size()
	}
	s.next = from + vsr.Op(len(entries))
	return entries, err
}
