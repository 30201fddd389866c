package logread

import (
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Hole is the records of all topics after one commit number through another, which the archive has lost and an operator has given up.
// No pass reads across one: a query ends where it begins, and the next is judged there as at a discarded record.
type Hole struct {
	After, Through wire.Commit
	Moment         wire.Commit // as in Discard
	Time           int64       // none of its records is later, unless the date has fallen; 0 if that is not known
}

// Holes are in order and apart. They never change.
type Holes []Hole

// from returns those that a reader has yet to pass.
func (hs Holes) from(after wire.Commit) Holes {
	return hs[sort.Search(len(hs), func(i int) bool { return hs[i].Through > after }):]
}

// Have reports whether a commit number lies in one.
func (hs Holes) Have(commit wire.Commit) bool {
	rest := hs.from(commit - 1)
	return len(rest) > 0 && rest[0].After < commit
}

// With adds one that was given up after the others. It takes in those that it touches.
func (hs Holes) With(h Hole) Holes {
	first := sort.Search(len(hs), func(i int) bool { return hs[i].Through >= h.After })
	end := first
	for ; end < len(hs) && hs[end].After <= h.Through; end++ {
		if h.After, h.Through = min(h.After, hs[end].After), max(h.Through, hs[end].Through); hs[end].Time == 0 || h.Time != 0 && hs[end].Time > h.Time {
			h.Time = hs[end].Time
		}
	}
	return slices.Concat(hs[:first], Holes{h}, hs[end:])
}

// reachBetween is Discards.ReachBetween.
func (hs Holes) reachBetween(after, by wire.Commit) wire.Commit {
	for _, h := range slices.Backward(hs) {
		if after < h.Moment && h.Moment <= by {
			return h.Through
		}
	}
	return 0
}

// lists reports whether the ledger knows every topic that has a record through a commit number. A salvage leaves holes above that.
func (v *View) lists(through wire.Commit) bool {
	return through <= v.Floor || v.Local > 0 && through <= v.Local+1
}

// meetHoles takes a query over the holes at its start, or refuses it there, and ends it at the next.
func (r *Reader) meetHoles(q *Query) error {
	a, v := &q.Answer, &r.view
	for _, h := range v.Discards.Holes.from(a.Through) {
		end := min(h.Through, q.end)
		switch {
		case q.done || a.Through >= q.end:
			return nil
		case q.Set != nil: // a feed has no prefix to judge by, and its readers ask for themselves
			q.refuse(wire.Truncated)
			return nil
		case a.Through < h.After:
			q.end = min(q.end, h.After)
			return nil
		}
		switch unwanted, err := r.wantsNoneOf(q, h, end); {
		case err != nil:
			return err
		case unwanted:
			a.Through = end
		case h.Moment > a.Accepted:
			q.truncate(MayLack)
			a.Floor = max(a.Floor, h.Through)
		default:
			a.Through, a.Released, a.Sure, a.Foretold, q.done = end, true, false, false, true
		}
	}
	return nil
}

// wantsNoneOf reports whether a hole's records, through a commit number, are all of other prefixes or too old.
// Its Time may be far later than they are, or unknown, so the entry that follows it is asked too.
func (r *Reader) wantsNoneOf(q *Query, h Hole, end wire.Commit) (bool, error) {
	v := &r.view
	switch {
	case v.lists(end) && v.Ledger.Quiet(q.Prefix, q.Answer.Through) >= end:
		return true, nil
	case q.Since <= 0:
		return false, nil
	case h.Time != 0 && h.Time < q.Since && len(v.Falls) == 0:
		return true, nil
	case h.Through < v.Floor: // it is of kept records, and the log there is gone
		return false, nil
	}
	_, last, old, err := r.ageAt(h.Through+1, v.Commit, q)
	return old && !slices.ContainsFunc(v.Falls, func(fall wire.Commit) bool { return h.After < fall && fall < last }), err
}
