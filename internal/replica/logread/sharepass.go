package logread

import (
	"fmt"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// A prefix is dense where it has denseBytes of records for each commit number.
	denseBytes = 16
	// One pass adds at most passBlocks to the cache. An entry of fleet commands can give a thousand times its size.
	passBlocks = cachedBlocks / 4
)

// A sharePass is what a Reader does with a ShareCache while it serves one share: it takes what the cache has,
// and makes blocks of what it must read from the log. It does nothing for any other query.
type sharePass struct {
	cache *ShareCache // may be nil

	query    *Query // nil unless it is such a pass
	division *division
	skips    wire.Skips
	began    wire.Commit
	passed   int // bytes of the division's records since then
	mayAdd   int // blocks

	// The next block, in commit order.
	after   wire.Commit
	records []byte
	runs    []shareRun
}

// A shareRun is consecutive records of one share.
type shareRun struct {
	share uint16
	size  uint32
}

func (s *sharePass) begin(q *Query, skips wire.Skips) {
	if s.cache == nil || q.Share.Count <= 1 {
		return
	}
	if d, company := s.cache.join(q.Prefix, q.Share, q.Answer.Through); d != nil {
		s.query, s.division, s.began, s.after = q, d, q.Answer.Through, q.Answer.Through
		s.skips, s.mayAdd = skips, int(wire.Flag(company, passBlocks))
	}
}

// end follows the pass, which has shown it every record through a commit number.
func (s *sharePass) end(at wire.Commit) {
	s.addBlock(at)
	*s = sharePass{cache: s.cache, records: s.records[:0], runs: s.runs[:0]}
}

// takeBlock serves the query from the block that follows a position, if there is one, and returns the cost of that.
func (s *sharePass) takeBlock(position wire.Commit) (cost int, found bool) {
	q := s.query
	if q == nil {
		return 0, false
	}
	b := s.cache.borrow(s.division, position)
	if b == nil {
		return 0, false
	}
	defer s.cache.giveBack(b)
	s.addBlock(position)
	s.after = b.through
	s.pass(len(b.records), b.through, position)
	var record wire.Record
	own := b.of(q.Share.Index)
	for rest := own; len(rest) > 0 && !q.done; {
		var err error
		if rest, err = record.NextStamped(rest); err != nil {
			panic(fmt.Sprintf("the cached records after commit %d: %v", b.after, err))
		}
		q.take(&record)
	}
	if !q.done {
		q.Answer.Through = min(b.through, q.end)
	}
	return blockOverhead + len(own), true
}

// pass counts records that end at a commit number. If they are dense, the query ends with the stripe after
// a position, since its reader reads the next stripe at another replica.
// It never ends at a number that the log has skipped, since its reader would then be refused as coming from a lost history.
func (s *sharePass) pass(bytes int, through, position wire.Commit) {
	if s.passed += bytes; wire.Commit(s.passed/denseBytes) >= through-s.began {
		if end := s.cache.stripes.End(position); !s.skips.Holds(end) {
			s.query.end = min(s.query.end, end)
		}
	}
}

// note is shown the division's records in an entry, above a position.
func (s *sharePass) note(records []wire.Record, position wire.Commit) {
	if s.mayAdd == 0 || len(records) == 0 {
		return
	}
	bytes := 0
	for i := 0; i < len(records) && s.mayAdd > 0; i++ {
		r, start := &records[i], len(s.records)
		if len(s.runs) == 0 || i == 0 || string(r.Credential) != string(records[i-1].Credential) {
			s.runs = append(s.runs, shareRun{share: wire.ShareOf(r.Credential, s.query.Share.Count)})
		}
		s.records = r.AppendStamped(s.records)
		s.runs[len(s.runs)-1].size += uint32(len(s.records) - start)
		if bytes += len(s.records) - start; len(s.records) >= s.cache.blockBytes {
			s.addBlock(r.Commit)
		}
	}
	s.pass(bytes, records[len(records)-1].Commit, position)
}

// addBlock sorts the records that have been noted, which are all through a commit number, and caches them.
func (s *sharePass) addBlock(through wire.Commit) {
	if s.mayAdd == 0 || through <= s.after {
		return
	}
	b := &block{after: s.after, through: through, records: s.cache.buffer(len(s.records)), starts: make([]uint32, s.query.Share.Count+1)}
	ends := b.starts[1:] // first each share's size, then its start, and once its records are copied its end
	for _, run := range s.runs {
		ends[run.share] += run.size
	}
	var start uint32
	for share, size := range ends {
		ends[share], start = start, start+size
	}
	rest := s.records
	for _, run := range s.runs {
		copy(b.records[ends[run.share]:], rest[:run.size])
		ends[run.share], rest = ends[run.share]+run.size, rest[run.size:]
	}
	s.cache.add(s.division, b)
	s.after, s.records, s.runs, s.mayAdd = through, s.records[:0], s.runs[:0], s.mayAdd-1
}
