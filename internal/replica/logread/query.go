package logread

import (
	"cmp"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/views"
	"corvale.example/harrowgate/internal/replica/vsr"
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
	// Runs lets the answer have a wire.Run in place of its records. It is for a query that has a Set, and no other condition.
	Runs bool

	// Frame is the Delivery frame, and Answer what it says. Serve reuses Frame's memory.
	Frame  []byte
	Answer wire.Delivery
	// Unpacking is the last record of the parcel that could not be read, if that ended the pass.
	Unpacking wire.Commit
	// Upcoming are then the entries with the next parcels that it needs.
	Upcoming []vsr.Op

	end          wire.Commit // the last commit number to look at
	limit, room  int         // on len(Frame)
	inRuns       int         // about the bytes that its runs stand for
	done         bool
	takesUntimed bool // see Reader.judgeUntimed

	views    views.Table
	viewEnds wire.Commit // the last commit number of its first record's view
	portion  portion

	// For one that starts among lost records.
	ledger Ledger
	now    wire.Commit // see Account
	sift   wire.Commit // through here it passes over released records that a parcel still has
	sifted bool        // it has done so
	newest wire.Commit // no later kept record is of its prefix

	discards  Discards
	discarded wire.Commit // how far they reach into its prefix
}

func (q *Query) begin(v *View) {
	q.Frame = slices.Grow(q.Frame[:0], wire.DeliveryHeadSize)[:wire.DeliveryHeadSize]
	q.Answer = wire.Delivery{ID: q.ID, Result: wire.OK, Through: max(q.After, v.Floor), Floor: max(v.Floor, v.Gone), Head: v.Commit}
	q.end, q.done, q.Unpacking, q.Upcoming = min(cmp.Or(q.Until, v.Commit), v.Commit), false, 0, nil
	q.limit, q.inRuns = int(min(cmp.Or(q.MaxBytes, DefaultBytes), maxBytes)), 0
	q.room = int(min(cmp.Or(q.Room, wire.MaxFrame), wire.MaxFrame)) - wire.DeliveryTailSize
	q.views, q.sift, q.sifted, q.discards, q.discarded = v.Views, 0, false, v.Discards, 0
	if q.Set == nil {
		q.discarded = v.Discards.Reach(q.Prefix)
	} else {
		q.Answer.Floor = max(q.Answer.Floor, v.Discards.through) // so that the edge serves none of them from its memory
		q.Answer.Floor = max(q.Answer.Floor, v.Discards.Holes.reachBetween(0, math.MaxUint64))
	}
	if q.portion = portionOf(v.Ownership, int(q.Generation)); q.portion.generation < int(q.Generation) {
		q.refuse(wire.RetryLater) // this replica has yet to apply the split, and would repeat the new group's records
		return
	}
	switch q.checkHistory(v); {
	case q.done:
	case v.Ledger != nil && q.Set == nil && (q.After <= v.Gone || q.After < q.discarded):
		q.judge(v)
	case q.Set != nil && q.After < v.Local: // no feed waits for the store. Its edge begins another, and its readers ask for the rest themselves.
		q.refuse(wire.Truncated)
	case q.After != 0 && q.After < v.Released: // 0 stands for the oldest record that is retained
		q.refuse(wire.Truncated)
	}
	if !q.Answer.Foreign && q.Holder != 0 && !v.Holds(&q.Fetch) {
		q.refuse(wire.Fenced)
	}
}

// checkHistory refuses a query that begins or ends in another history.
func (q *Query) checkHistory(v *View) {
	switch {
	case q.Set != nil && q.After > v.Commit: // a feed may have come from a replica that is ahead of this one
	case v.Views.Shared(q.Place(), v.Skips) != q.After:
		q.refuseForeign(v)
	case v.Skips.Holds(q.Until): // the answer would leave its reader at a number that is refused
		q.refuse(wire.Invalid)
	case q.Set != nil && v.Skips.Between(q.After, v.Commit) < uint64(v.Commit-min(q.After, v.Commit)):
		q.refuse(wire.Truncated) // a feed that spanned a skip would serve the positions within it
	}
}

// seal completes the frame. An answer with records ends within their view, so that one id serves them all.
func (q *Query) seal(v *View) {
	a := &q.Answer
	if a.Count > 0 {
		a.Through = min(a.Through, q.viewEnds)
	}
	span := v.Views.At(a.Through)
	if a.Foreign {
		span = v.Views.At(a.Floor)
	}
	a.View, a.Earlier = span.ID, span.Earlier
	if a.Through > v.Commit && !a.Foreign {
		a.View = q.View // this replica cannot vouch for a number that it has yet to reach
	}
	a.Onward = a.Onward && a.Through < max(v.Floor, q.discarded)
	a.Foretold, a.Archived = a.Foretold && a.Released, a.Through < v.Local
	size := len(q.Frame)
	q.Frame = a.Seal(q.Frame)
	a.Data = q.Frame[wire.DeliveryHeadSize:size]
}

// GoOn moves the query to where its answer has left it.
func (q *Query) GoOn() {
	q.SetPlace(q.Answer.Place())
	q.Onward = q.Answer.Onward
}

func (q *Query) refuse(result wire.Result) {
	q.Answer.Result, q.Answer.Through, q.done = result, q.After, true
}

// tooOld reports whether Since passes over a time. It passes over nothing after the first record, since dates can fall.
func (q *Query) tooOld(time int64) bool {
	return time < q.Since && q.Answer.Count == 0 && (time != 0 || !q.takesUntimed)
}

// take adds a record of a matching topic, if it is one of those asked for.
func (q *Query) take(r *wire.Record) {
	a := &q.Answer
	if q.done || !q.Share.Has(r.Credential) || r.Commit <= a.Through || r.Commit > q.end || q.tooOld(r.Time) || !q.portion.has(r) {
		return
	}
	if a.Count > 0 && r.Commit > q.viewEnds {
		a.Through, q.done = q.viewEnds, true
		return
	}
	if len(q.Filter) > 0 && !mqtt.Matches(string(q.Filter), r.Topic) {
		return
	}
	if r.Commit <= q.sift && r.Commit <= q.ledger.Released(r.Topic) {
		q.sifted, a.Released = true, true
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
	if a.Count == 0 {
		q.viewEnds = min(q.views.At(r.Commit).Last, q.portion.writerEnds(r.Commit))
	}
	if cap(q.Frame) < q.limit && len(q.Frame) > max(q.limit/16, 32<<10) {
		q.Frame = slices.Grow(q.Frame, q.limit+q.limit/16-len(q.Frame)) // append would copy it five times over
	}
	q.Frame, a.Through = r.AppendStamped(q.Frame), r.Commit
	a.Count, a.Extended = a.Count+1, a.Extended || r.HasExtras()
	a.Full = len(q.Frame) >= q.limit
	q.done = a.Full || a.Count == q.Limit
}
