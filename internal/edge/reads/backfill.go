package reads

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// backfillPause follows a read that has failed.
const backfillPause = time.Second

// A backfill puts on the Board the retained records that a stem had before the edge began to watch it. Without
// them the edge would have to tell every gateway that is woken by its writes to read, and each such read is a scan.
//
// It reads one stem at a time, as a client of the Core, and takes one answer in each Tick.
type backfill struct {
	stem   *stem // nil while it has none
	client *Client
	fetch  wire.Fetch
	answer *Answer // that it has yet to take
	resume time.Duration
}

// Deliver implements Sink.
func (b *backfill) Deliver(a *Answer) { b.answer = a }

// Drop implements Sink. The next Tick takes the answer in any case.
func (*backfill) Drop() {}

// Acked implements Sink.
func (*backfill) Acked() uint64 { return 0 }

func (c *Core) runBackfill() {
	b := &c.stems.backfill
	switch {
	case b.stem != nil && b.stem.from != b.fetch.Until: // it is no longer watched
		c.endBackfill()
	case b.answer != nil:
		c.takeBackfill(b.answer)
	case b.stem == nil && c.now >= b.resume:
		c.beginBackfill()
	}
}

func (c *Core) beginBackfill() {
	b, at := &c.stems.backfill, -1
	c.board.change(func() {
		at = slices.IndexFunc(c.board.unfilled, func(s *stem) bool { return s.from != 0 })
		if at >= 0 {
			b.stem = c.board.unfilled[at]
		}
	})
	if at >= 0 {
		b.client, b.fetch = NewClient(b), wire.Fetch{ID: 1, Until: b.stem.from, Prefix: []byte(b.stem.prefix), Onward: true}
		c.Ask(c.now, b.client, &Request{Fetch: b.fetch})
	}
}

func (c *Core) takeBackfill(a *Answer) {
	b := &c.stems.backfill
	whole := a.Result == wire.OK && eachRecord(a, func(r *wire.Record) {
		for prefix := range b.stem.prefixesOf(r.Topic) {
			c.board.note(prefix, r.Commit)
		}
	})
	switch {
	case !whole:
		c.endBackfill()
		b.resume = c.now + backfillPause
	case a.Through >= b.fetch.Until:
		c.board.change(func() { c.board.setFilled(b.stem, true) })
		c.endBackfill()
	default:
		b.answer, b.fetch.ID, b.fetch.After = nil, b.fetch.ID+1, a.Through
		c.Taken(c.now, a)
		c.Ask(c.now, b.client, &Request{Fetch: b.fetch})
	}
}

func (c *Core) endBackfill() {
	b := &c.stems.backfill
	if c.Close(c.now, b.client); b.answer != nil {
		c.Taken(c.now, b.answer)
	}
	*b = backfill{}
}
