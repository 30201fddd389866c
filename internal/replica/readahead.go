package replica

import (
	"slices"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/broker"
	"corvale.example/harrowgate/internal/vsr"
)

const (
	// aheadChunks are kept read beyond where a consumer has got to, and
	// maxChunks for all consumers together. The oldest gives way.
	aheadChunks = 3
	maxChunks   = 16
	// maxLoading chunks are read at once. Further consumers go without.
	maxLoading = 2
	// chunkLife is how long chunks outlast the last consumer that was behind.
	chunkLife = time.Second
)

// readAhead reads the log for consumers that are catching up, while their last
// records are still on the way to them. The store has no page cache to do it.
type readAhead struct {
	disk Disk

	// The node's own.
	used    time.Duration
	loading int

	mu     sync.Mutex
	chunks []*chunk // oldest first
}

// A chunk is a run of applied entries. Whoever needs it first reads it.
type chunk struct {
	from    vsr.Op
	load    func()
	entries []vsr.Entry // guarded by readAhead.mu; empty until loaded, or if that failed
}

// find returns the chunk that holds op or will, and its entries from op on.
func (a *readAhead) find(op vsr.Op) (*chunk, []vsr.Entry) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range a.chunks {
		if i := op - c.from; i == 0 || i < vsr.Op(len(c.entries)) {
			return c, c.entries[i:]
		}
	}
	return nil, nil
}

// add keeps only entries through applied, since later ones may yet be replaced.
func (a *readAhead) add(from, applied vsr.Op, size int) *chunk {
	c := &chunk{from: from}
	c.load = sync.OnceFunc(func() {
		entries, _ := a.disk.Read(from, size) // a consumer that needs them meets the error itself
		a.mu.Lock()
		defer a.mu.Unlock()
		c.entries = entries[:min(vsr.Op(len(entries)), applied-from+1)]
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.chunks = append(a.chunks, c); len(a.chunks) > maxChunks {
		a.chunks = slices.Delete(a.chunks, 0, 1)
	}
	return c
}

func (a *readAhead) expire(now time.Duration) {
	if a.used != 0 && now-a.used > chunkLife {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.chunks, a.used = nil, 0
	}
}

// prefetch reads on from op, one chunk after another.
func (n *Node) prefetch(op vsr.Op, chunks int) {
	a := &n.reads.ahead
	a.used = n.host.Now()
	for ; chunks > 0 && op <= n.applied.op; chunks-- {
		c, entries := a.find(op)
		if c == nil && a.loading < maxLoading {
			c = a.add(op, n.applied.op, 2*n.config.EntryBytes)
			a.loading++
			n.host.Spawn(c.load, func() {
				a.loading--
				n.prefetch(op+vsr.Op(len(c.entries)), chunks-1)
			})
		}
		if len(entries) == 0 {
			return
		}
		op += vsr.Op(len(entries))
	}
}

// A scanner serves one read at a time. It is its reader's log, and notes how
// that reader moves through it.
type scanner struct {
	reader *broker.Reader
	buf    []byte

	ahead *readAhead
	next  vsr.Op // after the last entry read
	run   int    // bytes read in order, up to there
}

func (s *scanner) Locate(number uint64) vsr.Op { return s.ahead.disk.Locate(number) }

func (s *scanner) Read(from vsr.Op, maxBytes int) (entries []vsr.Entry, err error) {
	if c, _ := s.ahead.find(from); c != nil {
		c.load()
		_, entries = s.ahead.find(from)
	}
	if len(entries) == 0 {
		entries, err = s.ahead.disk.Read(from, maxBytes)
	}
	if from != s.next {
		s.run = 0
	}
	for i := range entries {
		s.run += entries[i].Size()
	}
	s.next = from + vsr.Op(len(entries))
	return entries, err
}
