// Package logindex knows which entries of a replica's log hold writes to which
// topics, so that a reader of a narrow prefix skips the others.
//
// The index is a list of runs, each for one stretch of the log, with its topics
// in order (run.go). A builder follows the log, makes small runs and merges them
// into larger ones (builder.go). The large ones are files beside the log (file.go).
//
// It is only a cache, and each replica makes its own. Readers scan what it lacks,
// and whatever is lost or damaged is made again from the log.
package logindex

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync"

	"corvale.example/harrowgate/internal/base/vfs"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A search of one run gives up, and leaves its stretch to a scan, once it has read
// maxSearchBytes, or found matches in about half the entries or in more than maxMatches.
const (
	maxSearchBytes = 1 << 20
	maxMatches     = 1 << 17
	// searchCost is how many bytes of log take as long to examine as one of the index.
	searchCost = 4
)

// An Index implements logread.Index. Any goroutine may use it.
type Index struct {
	fs  vfs.FS
	far farVerdicts

	mu   sync.Mutex
	runs []*run // in order, and apart; replaced, never changed
}

// New returns an index that is empty until its builder has loaded the folder's files.
func New(fs vfs.FS) *Index { return &Index{fs: fs} }

func (x *Index) list() []*run {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.runs
}

// search returns the place of the first run that ends after op.
func search(runs []*run, op vsr.Op) int {
	return sort.Search(len(runs), func(i int) bool { return runs[i].until > op })
}

// FileBytes returns the size of the index on disk.
func (x *Index) FileBytes() (n int64) {
	for _, r := range x.list() {
		n += r.fileBytes
	}
	return n
}

// Find implements logread.Index.
func (x *Index) Find(op vsr.Op, prefixes [][]byte) logread.Stretch {
	runs := x.list()
	i := search(runs, op)
	if i == len(runs) {
		return logread.Stretch{Until: math.MaxUint64}
	}
	r := runs[i]
	if r.from > op {
		return logread.Stretch{Until: r.from}
	}
	found := logread.Stretch{Until: r.until, Last: r.last}
	if r.unlisted {
		return found
	}
	c := cursor{fs: x.fs, run: r}
	defer c.close()
	room := min(maxMatches, int(r.until-r.from)/2+1)
	for _, prefix := range prefixes {
		for ok := c.seek(prefix); ok && bytes.HasPrefix(c.topic, prefix); ok = c.next() {
			found.Ops = appendOps(found.Ops, r.from, c.ops, room+1)
			if len(found.Ops) > room || c.read > maxSearchBytes {
				return logread.Stretch{Until: r.until, Cost: c.read * searchCost}
			}
		}
	}
	if c.err != nil {
		r.damaged.Store(true)
		return logread.Stretch{Until: r.until}
	}
	slices.Sort(found.Ops)
	found.Sparse, found.Ops, found.Cost = true, slices.Compact(found.Ops), c.read*searchCost
	return found
}
