// Package views is the replicated table that says which view gave out each commit number.
//
// Two copies of a cluster that have parted can give one number to different records, but they do so in
// views with different ids. So the table tells a reader's place in this history from one in another,
// without a clock, and without knowing that there has been a restore.
//
// Copies part only at a cold start or a salvage. From one of those to the next, which is called a run, there
// is one committed log. A view's id names its run, so that the table can also say where a history parted whose
// last views it never saw. It also names its history, so that a reader can tell the records that a salvage
// has carried over from those that were written after it.
//
//	| history 16 bits | run 24 | view 24 |
package views

import (
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Max bounds the views that are remembered. A full table forgets its older half, in one step so that
// the id of its oldest view, which stands in for all earlier ones, seldom changes.
const Max = 1 << 14

// A Table lists the views that have used commit numbers, oldest first. The zero Table is empty.
// A Table never changes, so goroutines may share one. Only the newest may be extended.
type Table struct {
	list   []view
	number uint64 // the replication protocol's number of the last view
	doubts []doubt
}

// A view gave out the commit numbers above after, up to the next view's after.
type view struct {
	id    wire.ViewID
	after wire.Commit
	// sure is the last number that was known to be committed before the view began. Only a run's first can have it below after.
	sure wire.Commit
}

const (
	historyBits wire.ViewID = 0xffff << 48
	runBits     wire.ViewID = historyBits | 0xffffff<<24
)

// A doubt covers the commit numbers above sure and through end, which another history may have used too.
type doubt struct{ sure, end wire.Commit }

// Continues reports whether a view of the replication protocol is the last one in the table.
func (t Table) Continues(number uint64) bool { return len(t.list) > 0 && t.number == number }

// Begin returns the table with a further view of the same run, which gives out the commit numbers above after.
func (t Table) Begin(random, number uint64, after wire.Commit) Table {
	id := wire.ViewID(random)
	if n := len(t.list); n > 0 {
		id = t.list[n-1].id&runBits | id&^runBits
	}
	return t.add(view{id, after, after}, number)
}

// BeginRun is Begin for the first view of a run, whose disks knew that the log was committed through sure.
func (t Table) BeginRun(random, number uint64, after, sure wire.Commit) Table {
	id := wire.ViewID(random)
	if n := len(t.list); n > 0 {
		id = t.list[n-1].id&historyBits | id&^historyBits
	}
	return t.add(view{id, after, min(sure, after)}, number)
}

// BeginHistory returns the table in which the last view, which has just begun a run, is the first of a new history.
func (t Table) BeginHistory(random uint16) Table {
	n := len(t.list)
	if n == 0 {
		return t
	}
	for random == 0 || slices.ContainsFunc(t.list, func(v view) bool { return uint16(v.id>>48) == random }) {
		random++
	}
	t.list = slices.Clone(t.list)
	t.list[n-1].id = wire.ViewID(random)<<48 | t.list[n-1].id&^historyBits
	return t
}

func (t Table) add(v view, number uint64) Table {
	if len(t.list) == Max {
		t.list = slices.Clone(t.list[Max/2:])
		t.doubts = slices.DeleteFunc(slices.Clone(t.doubts), func(d doubt) bool { return d.end < t.list[0].after })
	}
	v.id = max(v.id, 1)
	t.list, t.number = append(t.list, v), number
	return t
}

// Doubt returns the table of a history that began with its last view, from a log whose entries above
// commit number sure may have been replaced elsewhere. A place among those needs its view's id.
func (t Table) Doubt(sure wire.Commit) Table {
	if n := len(t.list); n > 0 && sure < t.list[n-1].after && len(t.doubts) < Max {
		t.list, t.doubts = slices.Clone(t.list), append(slices.Clip(t.doubts), doubt{sure, t.list[n-1].after})
		t.list[n-1].sure = sure
	}
	return t
}

// A Span is the commit numbers of one view.
type Span struct {
	ID   wire.ViewID
	Last wire.Commit // the highest number there is, if the view has not ended
	// Earlier says that the numbers are from before the table's
	// first view, whose id shows only that they are of this history.
	Earlier bool
}

// At returns the span that has a commit number. Its ID is 0 if the table is empty.
func (t Table) At(number wire.Commit) Span {
	next := sort.Search(len(t.list), func(i int) bool { return t.list[i].after >= number })
	span := Span{Last: ^wire.Commit(0), Earlier: next == 0}
	if next < len(t.list) {
		span.Last = t.list[next].after
	}
	if len(t.list) > 0 {
		span.ID = t.list[max(next, 1)-1].id
	}
	return span
}

// Place returns the place after a commit number of this history. Number 0 is in every history, and names no view.
func (t Table) Place(number wire.Commit) wire.Place {
	if number == 0 {
		return wire.Place{}
	}
	return wire.Place{View: t.At(number).ID, After: number}
}

// Shared returns a commit number through which a place's history is the same as this one. That is the place's
// own if it can be of this history, and 0 if the table knows nothing of its run. A bare number is only known to
// be of another history if this log has skipped it, or Doubt has covered it.
func (t Table) Shared(place wire.Place, skips wire.Skips) wire.Commit {
	through := place.After
	if place.View == 0 {
		through = skips.Shared(through)
		for _, d := range slices.Backward(t.doubts) {
			if d.sure < through && through <= d.end {
				through = d.sure
			}
		}
		return through
	}
	for _, v := range slices.Backward(t.list) {
		if v.id == place.View {
			return through
		}
		through = min(place.After, v.after)
	}
	// In the last run, no view is missing but one that has been forgotten or is yet to be applied.
	through = 0
	for _, v := range slices.Backward(t.list) {
		if v.id&runBits == place.View&runBits {
			return through
		}
		through = min(place.After, v.sure)
	}
	return 0
}

// Resume returns the Floor and the Accepted of the wire.Delivery that refuses a place of another history. No record of the
// reader's prefix above lastLost has been lost, and now is a moment that accepts every loss so far.
//
// A reader whose run the table does not know goes back to the oldest record. From 0 it would pass every loss, also of records that it
// cannot have read. So it accepts the losses so far only if it has read all their records. Otherwise it gets a place that is truncated.
func (t Table) Resume(place wire.Place, skips wire.Skips, lastLost, now wire.Commit) (shared, accepted wire.Commit) {
	switch shared = t.Shared(place, skips); {
	case shared != 0 || place.View == 0:
		return shared, 0
	case lastLost > t.readThrough(place, skips):
		return wire.BeforeRecords, 0
	}
	return wire.BeforeRecords, now
}

// readThrough returns how much of this log the reader of an unknown run has read, as far as the salvages in this log show: its
// history has ended here, or is an earlier salvage's. An undeclared return to old disks can make that too high, so no read starts there.
func (t Table) readThrough(place wire.Place, skips wire.Skips) wire.Commit {
	for i := 1; i < len(t.list); i++ {
		if history := place.View & historyBits; t.list[i-1].id&historyBits == history && t.list[i].id&historyBits != history {
			return min(t.list[i].sure, skips.Shared(place.After))
		}
	}
	if skip, found := skips.Find(place.After); found && skip.Branch != 0 && place.After >= skip.Branch {
		return skips.Shared(place.After)
	}
	return 0
}

// Len returns how many views the table has.
func (t Table) Len() int { return len(t.list) }

// Encode writes the table for a checkpoint.
//
//	| the last view's number | (id 8 | after | after - sure)... | (sure | end)... |
func (t Table) Encode(e *flat.Encoder) {
	e.Uints(t.number, uint64(len(t.list)))
	for _, v := range t.list {
		e.Word(uint64(v.id))
		e.Uints(uint64(v.after), uint64(v.after-v.sure))
	}
	e.Uint(uint64(len(t.doubts)))
	for _, d := range t.doubts {
		e.Uints(uint64(d.sure), uint64(d.end))
	}
}

// Decode reads what Encode wrote of a log that has reached a commit number.
func Decode(d *flat.Decoder, commit wire.Commit) (t Table) {
	t.number = d.Uint()
	for i := range d.List("views", Max) {
		v := view{id: wire.ViewID(d.Word()), after: wire.Commit(d.AtMost("the start of a view", uint64(commit)))}
		v.sure = v.after - wire.Commit(d.AtMost("the unsure numbers before a view", uint64(v.after)))
		if v.id == 0 || i > 0 && v.after <= t.list[i-1].after {
			d.Fail("view %016x, after commit %d, has no id or is out of order", uint64(v.id), v.after)
		}
		t.list = append(t.list, v)
	}
	for range d.List("doubted numbers", Max) {
		t.doubts = append(t.doubts, doubt{wire.Commit(d.Uint()), wire.Commit(d.AtMost("a doubted number", uint64(commit)))})
	}
	return t
}
