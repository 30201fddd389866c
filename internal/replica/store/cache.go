package store

import (
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// maxCached bounds the number of cached entries, however small they are.
const maxCached = 4096

// A cache holds the latest appended entries, consecutive and oldest first, so
// that readers at the tail never touch the device. It shares their bytes.
type cache struct {
	entries []vsr.Entry
	bytes   int
}

// add drops the oldest entries to stay within limit bytes.
func (c *cache) add(entries []vsr.Entry, limit int) {
	c.entries = append(c.entries, entries...)
	for i := range entries {
		c.bytes += entries[i].Size()
	}
	for len(c.entries) > maxCached || len(c.entries) > 0 && c.bytes > limit {
		c.bytes -= c.entries[0].Size()
		c.entries[0] = vsr.Entry{}
		c.entries = c.entries[1:]
	}
}

func (c *cache) truncate(head vsr.Op) {
	for n := len(c.entries) - 1; n >= 0 && c.entries[n].Op > head; n-- {
		c.bytes -= c.entries[n].Size()
		c.entries[n] = vsr.Entry{}
		c.entries = c.entries[:n]
	}
}

// Cached reports whether reading from an op on needs no device.
func (s *Store) Cached(from vsr.Op) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.cache.entries) > 0 && from >= s.cache.entries[0].Op
}

// read returns nil if from is not cached.
func (c *cache) read(from vsr.Op, maxBytes int) []vsr.Entry {
	if len(c.entries) == 0 || from < c.entries[0].Op || from > c.entries[len(c.entries)-1].Op {
		return nil
	}
	rest := c.entries[from-c.entries[0].Op:]
	n := 1
	for bytes := rest[0].Size(); n < len(rest) && bytes < maxBytes; n++ {
		bytes += rest[n].Size()
	}
	return slices.Clone(rest[:n])
}

// locate returns the last cached op whose First is at most number, or 0.
func (c *cache) locate(number wire.Commit) vsr.Op {
	i := sort.Search(len(c.entries), func(i int) bool { return c.entries[i].First() > number })
	if i == 0 {
		return 0
	}
	return c.entries[i-1].Op
}
