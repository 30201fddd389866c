package logread

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// One pass examines about passBytes of log, and sharedPassBytes for several queries.
const (
	passBytes       = 8 << 20
	sharedPassBytes = 32 << 20
)

// A Reader keeps nothing between calls but buffers. Use one for each goroutine.
type Reader struct {
	index        Index
	viewport     viewport
	share        sharePass
	withOthers   bool   // see IncludeOthers
	withReleased bool   // see IncludeReleased
	runBytes     []byte // see giveRun

	view     View
	unpacked unpacked
	open     []*Query    // by position; the first is not done
	at       wire.Commit // every query that is not done has been served through here
	only     *Query      // if the pass has just one query, and that has a prefix
	byPrefix prefixes.Map[[]*Query]
	bySet    []*Query
	sought   [][]byte // what to ask the index for; nil if it cannot help
}

// New returns a reader of a log. Without an index it examines every entry.
func New(decoder Decoder, log Log, index Index) *Reader {
	r := &Reader{index: index}
	r.viewport = viewport{decoder: decoder, log: log, index: index, want: r.wants}
	return r
}

// Use gives the reader another log and index, between two calls.
func (r *Reader) Use(log Log, index Index) {
	r.index, r.viewport.log, r.viewport.index = index, log, index
}

// UseCache has the reader use a cache whenever it serves the query of a share by itself.
func (r *Reader) UseCache(cache *ShareCache) { r.share.cache = cache }

// Serve answers queries from what has been applied, in one pass that starts at
// the lowest position. It never waits. Its work is bounded, so a query may stop
// short of Head with no records: read on from Through.
//
// A query that gets nowhere because the log cannot be read is answered
// RetryLater, and the log's error is returned.
func (r *Reader) Serve(queries ...*Query) (err error) {
	r.view = r.viewport.decoder.View()
	for _, q := range queries {
		if q.Set == nil && wire.IsAudit(q.Prefix) {
			q.serveTrail(&r.view)
		} else {
			q.begin(&r.view)
			failed := r.meetHoles(q)
			if failed == nil {
				failed = r.judgeUntimed(q)
			}
			if failed != nil {
				q.refuse(wire.RetryLater)
				err = failed
			}
		}
	}
	err = cmp.Or(r.serveKept(queries), err)
	for _, q := range queries {
		if !q.done {
			q.passQuiet(&r.view)
		}
		if !q.done && q.Since > 0 && q.Answer.Count == 0 {
			if failed := r.seek(q); failed != nil {
				q.refuse(wire.RetryLater)
				err = failed
			}
		}
		if !q.done {
			r.open = append(r.open, q)
		}
	}
	slices.SortStableFunc(r.open, func(a, b *Query) int { return cmp.Compare(a.Answer.Through, b.Answer.Through) })
	r.plan()

	failed := r.scan()
	r.share.end(r.at)
	for _, q := range r.open {
		switch a := &q.Answer; {
		case q.done:
		case failed != nil && a.Count == 0 && a.Through == r.at:
			q.refuse(wire.RetryLater)
			err = failed
		default: // after an error, its next pass meets it again
			a.Through = max(a.Through, min(r.at, q.end))
		}
	}
	for _, q := range queries {
		q.seal(&r.view)
	}
	r.reset()
	return err
}

func (r *Reader) reset() {
	r.viewport.reset()
	*r = Reader{index: r.index, viewport: r.viewport, share: r.share, withOthers: r.withOthers, withReleased: r.withReleased, runBytes: r.runBytes}
}

// plan prepares to match topics against the open queries.
func (r *Reader) plan() {
	for _, q := range r.open {
		r.viewport.end = max(r.viewport.end, q.end)
		switch {
		case q.Set != nil:
			r.bySet = append(r.bySet, q)
		case len(r.open) == 1:
			r.only, r.sought = q, [][]byte{q.Prefix}
			r.share.begin(q, r.view.Skips)
		default:
			r.byPrefix.Put(string(q.Prefix), append(r.byPrefix.Get(q.Prefix), q))
		}
	}
	for _, same := range r.byPrefix.All() {
		if n := len(r.sought); n == 0 || !bytes.HasPrefix(same[0].Prefix, r.sought[n-1]) {
			r.sought = append(r.sought, same[0].Prefix)
		}
	}
	if r.index == nil || len(r.bySet) > 0 || len(r.sought) > 0 && len(r.sought[0]) == 0 {
		r.sought = nil
	}
}

func (r *Reader) wants(topic []byte) bool {
	if r.only != nil {
		return bytes.HasPrefix(topic, r.only.Prefix)
	}
	for _, q := range r.bySet {
		if q.Set.Matches(topic) {
			return true
		}
	}
	return r.byPrefix.Matches(topic)
}

// give hands a record that is wanted to the queries that want it.
func (r *Reader) give(record *wire.Record) {
	if r.only != nil {
		r.only.take(record)
		return
	}
	for _, q := range r.bySet {
		if q.Set.Matches(record.Topic) {
			q.take(record)
		}
	}
	r.giveByPrefix(record)
}

func (r *Reader) giveByPrefix(record *wire.Record) {
	r.byPrefix.Each(record.Topic, func(same []*Query) {
		for _, q := range same {
			q.take(record)
		}
	})
}

// locate returns an entry from which reading soon reaches what follows a position.
func (r *Reader) locate(after wire.Commit) vsr.Op {
	return r.viewport.log.Locate(r.view.Skips.Next(after))
}

// first returns the open query with the lowest position, or nil.
func (r *Reader) first() *Query {
	for ; len(r.open) > 0; r.open = r.open[1:] {
		q := r.open[0]
		if !q.done && max(r.at, q.Answer.Through) < q.end {
			return q
		}
		if !q.done {
			q.Answer.Through, q.done = max(q.Answer.Through, q.end), true
		}
	}
	return nil
}

// scan raises r.at, giving out the records that it passes.
func (r *Reader) scan() error {
	budget := passBytes
	if len(r.open) > 1 || r.share.mayAdd > 0 {
		budget = sharedPassBytes
	}
	var next vsr.Op // the entry to examine
	var stretch Stretch
	if r.sought == nil {
		stretch.Until = math.MaxUint64
	}
	for q := r.first(); q != nil && budget > 0; q = r.first() {
		if cost, found := r.share.takeBlock(max(r.at, q.Answer.Through)); found {
			budget -= cost
			continue
		}
		if q.Answer.Through > r.at || next == 0 { // nobody needs what lies between
			r.at = q.Answer.Through
			next = max(next, r.locate(r.at))
			if next == 0 {
				return vsr.ErrMissing
			}
		}
		if next >= stretch.Until {
			stretch = r.index.Find(next, r.sought)
			if r.viewport.cost += stretch.Cost; stretch.Err != nil {
				return stretch.Err
			}
		}
		if stretch.Sparse {
			i, _ := slices.BinarySearch(stretch.Ops, next)
			stretch.Ops = stretch.Ops[i:]
			if len(stretch.Ops) == 0 || stretch.Ops[0] > r.view.Op {
				r.at, next = max(r.at, min(stretch.Last, r.view.Commit)), stretch.Until
				budget, r.viewport.cost = budget-r.viewport.cost, 0
				continue
			}
			next = stretch.Ops[0]
		}
		e, err := r.viewport.moveTo(next, r.view.Op)
		if err != nil {
			return err
		}
		if len(r.view.Discards.Holes) > 0 && e.First() > r.viewport.end { // its verdicts may be lost
			r.at = r.viewport.end
			break
		}
		next++
		if e.Last <= r.at {
			continue
		}
		records, err := r.viewport.records(&e, r.at)
		if err != nil {
			return err
		}
		r.share.note(records, r.at)
		r.giveAll(records)
		r.at, budget, r.viewport.cost = e.Last, budget-r.viewport.cost, 0
	}
	return nil
}
