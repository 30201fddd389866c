package reads

import (
	"slices"
	"strings"
	"sync"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// boardGeneration is how many prefixes a Board notes before it forgets as many older ones.
	boardGeneration = 1 << 23
	// maxAskedStems bounds the stems that are watched only for the sake of Board.Newest.
	maxAskedStems = 4096
	// The cache misses of fetchedAtOnce prefixes overlap.
	fetchedAtOnce = 32
)

// StemOf returns the prefix that an edge watches for a gateway which follows one prefix and writes to others.
// That is the shortest run of the followed prefix's levels under which the gateway does not write.
// So one watch of "commands/" serves a whole fleet, and brings none of its readings.
func StemOf(followed string, writes []string) string {
	for end := 1; end < len(followed) && strings.HasSuffix(followed, "/"); end++ {
		stem := followed[:end]
		if stem[end-1] == '/' && !slices.ContainsFunc(writes, func(w string) bool { return strings.HasPrefix(w, stem) }) {
			return stem
		}
	}
	return followed
}

// A Board has the commit number of the newest record of each prefix under the watched stems.
// Unlike the Core that fills it, any goroutine may use it.
type Board struct {
	mu     sync.Mutex
	stems  map[string]*stem
	stale  bool    // the feed has not shown lately that it is current
	wanted []*stem // made by Newest, and not yet taken up by the Core
	// unfilled are the stems that Newest has been asked about, and whose earlier records it lacks: see backfill.
	unfilled []*stem

	// By the prefix's hash. A collision can only raise a number, which costs a needless read.
	hasher                           prefixHasher
	recent, older                    *newestByHash
	highest, olderThrough, forgotten wire.Commit
	groups                           *wire.Map // as in Core
}

// Newest returns a commit number above which the edge knows of no record for a gateway.
// It returns 0 if the edge cannot tell, and then begins to watch what it needs for that.
func (b *Board) Newest(follows, writes []string) (newest wire.Commit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	known := !b.stale
	for _, prefix := range follows {
		if isDivided(b.groups, []byte(prefix)) {
			return 0
		}
		name := b.choose(prefix, StemOf(prefix, writes))
		s := b.stems[name]
		if s == nil && len(b.stems) < maxAskedStems {
			s = b.add(name)
			b.wanted = append(b.wanted, s)
		}
		if s == nil {
			return 0
		}
		s.asks++
		if !s.asked && !s.crowded {
			s.asked, b.unfilled = true, append(b.unfilled, s)
		}
		from := s.from
		if s.filled {
			from = 1
		}
		newest, known = max(newest, from, b.forgotten, b.lookUp(b.hasher.ofText(prefix))), known && s.from != 0
	}
	if !known {
		return 0
	}
	return newest
}

// choose returns the prefix itself if its stem brings too many records of others.
func (b *Board) choose(prefix, stem string) string {
	if s := b.stems[stem]; s != nil && s.crowded {
		return prefix
	}
	return stem
}

func (b *Board) add(name string) *stem {
	if b.stems == nil {
		b.stems = map[string]*stem{}
	}
	s := &stem{prefix: strings.Clone(name)}
	b.stems[s.prefix] = s
	return s
}

// setFilled ends a stem's wait for its backfill.
func (b *Board) setFilled(s *stem, filled bool) {
	if s.asked && !s.filled {
		b.unfilled = slices.DeleteFunc(b.unfilled, func(other *stem) bool { return other == s })
	}
	s.asked, s.filled = filled, filled
}

// lookUp returns 0 for a prefix that the board lacks.
func (b *Board) lookUp(hash uint64) wire.Commit {
	if own := b.recent.find(hash); own != nil {
		return own.commit
	}
	if own := b.older.find(hash); own != nil {
		return own.commit
	}
	return 0
}

// find returns the newest record of a prefix under a stem that is being watched, and the number above which the board has
// had them all. That ignores a backfill, which shows no lost record, and so must not let a reader pass without a scan.
func (b *Board) find(s *stem, prefix []byte) (newest, bound wire.Commit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lookUp(b.hasher.of(prefix)), max(s.from, b.forgotten)
}

// note takes a record of a prefix, and returns what was its newest.
func (b *Board) note(prefix []byte, commit wire.Commit) (previous wire.Commit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.raise(b.hasher.of(prefix), commit)
}

// noteAll is note for the prefixes of some backlinks, which it completes.
func (b *Board) noteAll(hashes []uint64, links backlinks) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, hash := range hashes {
		if i%fetchedAtOnce == 0 && b.recent != nil {
			b.recent.index.Fetch(hashes[i:min(i+fetchedAtOnce, len(hashes))])
		}
		links[i].previous = b.raise(hash, links[i].commit)
	}
}

func (b *Board) raise(hash uint64, commit wire.Commit) (previous wire.Commit) {
	if b.recent == nil || b.recent.entries.Last() >= boardGeneration {
		b.recent, b.older, b.forgotten, b.olderThrough = new(newestByHash), b.recent, b.olderThrough, b.highest
	}
	own := b.recent.find(hash)
	if own == nil {
		own = b.recent.add(hash)
		if old := b.older.find(hash); old != nil {
			own.commit = old.commit
		}
	}
	previous, own.commit, b.highest = own.commit, max(commit, own.commit), max(commit, b.highest)
	return previous
}

// newestByHash is one generation of a Board. It may be nil if it is empty.
type newestByHash struct {
	index   flat.Index
	entries flat.Pool[newestOf]
}

type newestOf struct {
	hash   uint64
	commit wire.Commit
}

func (n *newestByHash) find(hash uint64) *newestOf {
	if n == nil {
		return nil
	}
	if ref := n.index.Find(hash, func(ref flat.Ref) bool { return n.entries.At(ref).hash == hash }); ref != 0 {
		return n.entries.Edit(ref)
	}
	return nil
}

func (n *newestByHash) add(hash uint64) *newestOf {
	ref := n.entries.Alloc()
	n.index.Add(hash, ref)
	own := n.entries.Edit(ref)
	own.hash = hash
	return own
}

// change runs f, which changes what Newest reads.
func (b *Board) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

// clear forgets every record, once no stem is watched. Their numbers may be of a history that is lost.
func (b *Board) clear() {
	b.change(func() {
		b.recent, b.older, b.forgotten, b.olderThrough, b.highest = nil, nil, 0, 0, 0
	})
}
