package logread

import (
	"cmp"
	"slices"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// DefaultBytes is how large a frame grows if its query gives no size.
	DefaultBytes = 1 << 20
	maxBytes     = wire.MaxFrame - wire.MaxClientFrame // so that one more record fits
)

// A Query asks for records, and holds its answer after Reader.Serve. AtLeast and
// Wait are left to the caller.
type Query struct {
	wire.Fetch
	// Set, if there is one, takes the place of Prefix. It is meant for the end
	// of the log, and makes no use of the index.
	Set *prefixes.Set

	// Frame is the Delivery frame, and Answer its head. Serve reuses Frame's memory.
	Frame  []byte
	Answer wire.Delivery

	end         wire.Commit // the last commit number to look at
	limit, room int         // on len(Frame)
	done        bool

	// For one that starts among released records.
	ledger Ledger
	sift   wire.Commit // through here it passes over those that the log or a parcel still has
	newest wire.Commit // no later kept record is of its prefix

	discards  Discards
	discarded wire.Commit // how far they reach into its prefix
	excused   wire.Commit // through here it passes over their records
}

func (q *Query) begin(v *View) {
	q.Frame = slices.Grow(q.Frame[:0], wire.DeliveryHeadSize)[:wire.DeliveryHeadSize]
	q.Answer = wire.Delivery{ID: q.ID, Result: wire.OK, Through: max(q.After, v.Floor), Floor: max(v.Floor, v.Gone), Head: v.Commit}
	q.end, q.done = min(cmp.Or(q.Until, v.Commit), v.Commit), false
	q.limit = int(min(cmp.Or(q.MaxBytes, DefaultBytes), maxBytes))
	q.room = int(min(cmp.Or(q.Room, wire.MaxFrame), wire.MaxFrame))
	q.sift, q.discards, q.discarded, q.excused = 0, v.Discards, 0, 0
	if q.Set == nil {
		q.discarded = v.Discards.Reach(q.Prefix)
	} else {
		q.Answer.Floor = max(q.Answer.Floor, v.Discards.through) // so that the edge serves none of them from its memory
	}
	switch {
	case v.Ledger != nil && q.Set == nil && (q.After <= v.Gone || q.After < q.discarded):
		q.judge(v)
	case q.After != 0 && q.After < v.Released: // 0 stands for the oldest record that is retained
		q.refuse(wire.Truncated)
	}
	if !q.done {
		q.checkHistory(v)
	}
	if !q.Answer.Foreign && q.Holder != 0 && !v.Holds(&q.Fetch) {
		q.refuse(wire.Fenced)
	}
}

// checkHistory refuses a query that begins or ends at a number which the log has skipped.
func (q *Query) checkHistory(v *View) {
	switch {
	case v.Skips.Holds(q.After):
		q.refuse(wire.Invalid)
		q.Answer.Foreign, q.Answer.Floor = true, v.Skips.Shared(q.After)
	case v.Skips.Holds(q.Until): // the answer would leave its reader at a number that is refused
		q.refuse(wire.Invalid)
	case q.Set != nil && v.Skips.Between(q.After, v.Commit) < uint64(v.Commit-min(q.After, v.Commit)):
		q.refuse(wire.Truncated) // a feed that spanned a skip would serve the positions within it
	}
}

// seal completes the frame.
func (q *Query) seal(v *View) {
	q.Answer.Onward = q.Answer.Onward && q.Answer.Through < max(v.Floor, q.discarded)
	q.Answer.Seal(q.Frame)
}

func (q *Query) refuse(result wire.Result) {
	q.Answer.Result, q.Answer.Through, q.done = result, q.After, true
}

// tooOld reports whether Since passes over a time. It passes over nothing after the first record, since dates can fall.
func (q *Query) tooOld(time int64) bool { return time < q.Since && q.Answer.Count == 0 }

// take adds a record of a matching topic, if it is one of those asked for.
func (q *Query) take(r *wire.Record) {
	a := &q.Answer
	if q.done || !q.Share.Has(r.Credential) || r.Commit <= a.Through || r.Commit > q.end || q.tooOld(r.Time) {
		return
	}
	if r.Commit <= q.sift && r.Commit <= q.ledger.Released(r.Topic) {
		a.Released = true
		return
	}
	if r.Commit <= q.discarded && r.Commit <= q.discards.Of(r.Topic) {
		q.meetDiscarded(r)
		return
	}
	if len(q.Frame)+r.StampedSize() > q.room {
		a.Through, a.Full, q.done = r.Commit-1, true, true
		return
	}
	if cap(q.Frame) < q.limit && len(q.Frame) > max(q.limit/16, 32<<10) {
		q.Frame = slices.Grow(q.Frame, q.limit+q.limit/16-len(q.Frame)) // append would copy it five times over
	}
	q.Frame, a.Through = r.AppendStamped(q.Frame), r.Commit
	a.Count, a.Extended = a.Count+1, a.Extended || r.HasExtras()
	a.Full = len(q.Frame) >= q.limit
	q.done = a.Full || a.Count == q.Limit
}
