package logread

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxDivisions bounds the divisions that a ShareCache knows. The shares of any further one each read the log.
	maxDivisions = 256

	// Distances between shares are in full blocks of their division's records.
	// A share has company if another has read within companyBlocks of it. It outruns one that is more than leadBlocks behind.
	companyBlocks = 3 * cachedBlocks
	leadBlocks    = cachedBlocks * 3 / 4
	// A share is quick if it has begun, or come stepBlocks further, within stepTime.
	stepBlocks = 16
	stepTime   = 500 * time.Millisecond
)

type divisionKey struct {
	prefix string
	shares uint16
}

// A division is a prefix, as it is read by a certain number of shares. It is guarded by ShareCache.mu.
type division struct {
	shares []progress
	blocks []*block // in order. They may overlap, but none lies within another.
	used   time.Duration
	// Its latest blocks had so many bytes in so many commit numbers.
	bytes, numbers float64
}

// progress is how far a share's reads have come.
type progress struct {
	known    bool
	position wire.Commit // where the last began
	// It last completed a step at this position, and counts as quick until then.
	stepped    wire.Commit
	quickUntil time.Duration
}

func (d *division) weigh(b *block, blockBytes int) {
	if d.bytes > float64(stepBlocks*blockBytes) {
		d.bytes, d.numbers = d.bytes/2, d.numbers/2
	}
	numbers := min(b.through-b.after, wire.Commit(blockBytes)) // the log may have skipped any amount
	d.bytes, d.numbers = d.bytes+float64(len(b.records)), d.numbers+float64(numbers)
}

// distance returns about how many blocks one position lies above another.
func (c *ShareCache) distance(d *division, from, to wire.Commit) float64 {
	return float64(int64(to-from)) * d.bytes / d.numbers / float64(c.blockBytes)
}

// join notes where a share reads. It returns the share's division, or nil if there are too many, and whether the share has company.
func (c *ShareCache) join(prefix []byte, share wire.Share, position wire.Commit) (d *division, company bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := divisionKey{string(prefix), share.Count}
	if d = c.divisions[key]; d == nil && len(c.divisions) == maxDivisions {
		return nil, false
	} else if d == nil {
		d = &division{shares: make([]progress, share.Count), bytes: 256, numbers: 1}
		c.divisions[key] = d
	}
	own := &d.shares[share.Index]
	if step := c.distance(d, own.stepped, position); !own.known || step >= stepBlocks {
		own.stepped, own.quickUntil = position, c.now+stepTime
	} else if step < -leadBlocks {
		own.stepped, own.quickUntil = position, 0
	}
	own.known, own.position, d.used = true, position, c.now
	for i := 0; i < len(d.shares) && !company; i++ {
		other := &d.shares[i]
		company = other != own && other.known && c.distance(d, min(other.position, position), max(other.position, position)) <= companyBlocks
	}
	return d, company
}

// Outruns reports whether a read is so far ahead of a quick share that the cache would lose its blocks before that share comes.
func (c *ShareCache) Outruns(read *wire.Fetch) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.divisions[divisionKey{string(read.Prefix), read.Share.Count}]
	for i := 0; d != nil && i < len(d.shares); i++ {
		other := &d.shares[i]
		if lead := c.distance(d, other.position, read.After); i != int(read.Share.Index) && c.now < other.quickUntil && lead > leadBlocks && lead <= companyBlocks {
			return true
		}
	}
	return false
}
