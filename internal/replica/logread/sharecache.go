package logread

import (
	"container/list"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/proto/balance"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// A ShareCache holds the bytes of cachedBlocks full blocks. The block that was used least recently makes room.
	cachedBlocks = 128
	// CacheLife is how long a ShareCache keeps what nobody reads.
	CacheLife = 2 * time.Second
	// blockOverhead is about what a block takes beside its slices.
	blockOverhead = 192
	// maxSpareBuffers of evicted blocks are kept for new ones.
	maxSpareBuffers = 4
)

// A ShareCache holds the records that a pass for one share has decoded, sorted by share. The other shares then
// copy their own records, and do not read the log. All the Readers of a replica may use one at once.
//
// It has every record that the log had there. Releases, discards and splits are judged for each query, as for records from the log.
type ShareCache struct {
	blockBytes int
	stripes    balance.Stripes

	mu        sync.Mutex
	now       time.Duration
	swept     time.Duration
	divisions map[divisionKey]*division
	byUse     list.List // of *block, the least recent first
	bytes     int
	spare     [][]byte
}

// A block has all of a division's records above one commit number and through another.
type block struct {
	after, through wire.Commit
	records        []byte   // as wire.Record.AppendStamped gives them, by share and then in commit order
	starts         []uint32 // in records, of each share; and then their end

	// Guarded by ShareCache.mu.
	division *division
	place    *list.Element
	used     time.Duration
	readers  int
}

func (b *block) of(share uint16) []byte { return b.records[b.starts[share]:b.starts[share+1]] }

func (b *block) size() int { return blockOverhead + cap(b.records) + 4*len(b.starts) }

// NewShareCache returns an empty cache, for a log whose full entries have this size.
func NewShareCache(entryBytes int) *ShareCache {
	return &ShareCache{blockBytes: entryBytes, stripes: balance.StripesFor(entryBytes), divisions: map[divisionKey]*division{}}
}

// Bytes returns the size of its blocks.
func (c *ShareCache) Bytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// Expire tells the cache the time, and frees what has been unused for CacheLife.
func (c *ShareCache) Expire(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = now
	for c.byUse.Len() > 0 && now-c.oldest().used > CacheLife {
		c.evict(c.oldest())
	}
	if now-c.swept > CacheLife {
		c.swept, c.spare = now, nil
		maps.DeleteFunc(c.divisions, func(_ divisionKey, d *division) bool { return now-d.used > CacheLife })
	}
}

func (c *ShareCache) oldest() *block { return c.byUse.Front().Value.(*block) }

// search returns the place of the first block that ends above a position.
func (d *division) search(position wire.Commit) int {
	return sort.Search(len(d.blocks), func(i int) bool { return d.blocks[i].through > position })
}

// borrow returns the block with the records that follow a position, or nil. The caller passes it to giveBack.
func (c *ShareCache) borrow(d *division, position wire.Commit) *block {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := d.search(position)
	if i == len(d.blocks) || d.blocks[i].after > position {
		return nil
	}
	b := d.blocks[i]
	b.readers, b.used = b.readers+1, c.now
	c.byUse.MoveToBack(b.place)
	return b
}

func (c *ShareCache) giveBack(b *block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b.readers--
}

// fullBuffer is the capacity of the buffers that are used again.
func (c *ShareCache) fullBuffer() int { return c.blockBytes + c.blockBytes/64 }

// buffer returns memory for a new block's records.
func (c *ShareCache) buffer(size int) []byte {
	if size < c.blockBytes/2 || size > c.fullBuffer() {
		return make([]byte, size)
	}
	var buffer []byte
	c.mu.Lock()
	if last := len(c.spare) - 1; last >= 0 {
		buffer, c.spare = c.spare[last], c.spare[:last]
	}
	c.mu.Unlock()
	if buffer == nil {
		buffer = make([]byte, c.fullBuffer())
	}
	return buffer[:size]
}

func (c *ShareCache) add(d *division, b *block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := d.search(b.through - 1); i < len(d.blocks) && d.blocks[i].after <= b.after {
		return
	}
	i := d.search(b.through)
	for ; i > 0 && d.blocks[i-1].after >= b.after; i-- {
		c.evict(d.blocks[i-1])
	}
	d.weigh(b, c.blockBytes)
	b.division, b.place, b.used = d, c.byUse.PushBack(b), c.now
	d.blocks, c.bytes = slices.Insert(d.blocks, i, b), c.bytes+b.size()
	for c.bytes > cachedBlocks*c.blockBytes {
		c.evict(c.oldest())
	}
}

func (c *ShareCache) evict(b *block) {
	d := b.division
	i := d.search(b.through - 1)
	d.blocks, c.bytes = slices.Delete(d.blocks, i, i+1), c.bytes-b.size()
	c.byUse.Remove(b.place)
	if b.readers == 0 && cap(b.records) == c.fullBuffer() && len(c.spare) < maxSpareBuffers {
		c.spare = append(c.spare, b.records)
	}
}
