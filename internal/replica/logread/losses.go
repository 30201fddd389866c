package logread

import "corvale.example/harrowgate/internal/proto/wire"

// What a reader is told of records that are gone depends on its place alone. It passes over those that
// were lost by wire.Place.Accepted, and is told "released". Any other loss refuses it as "truncated".

// A Lack says whether a reader lacks a record.
type Lack uint8

// The answers, from best to worst.
const (
	LacksNone Lack = iota
	MayLack        // the ledger no longer knows exactly which records were released, or when
	Lacks
)

// An Account is what the ledger knows of one read.
type Account struct {
	Released       wire.Commit // no record of its prefix above here has been released
	Oldest, Newest wire.Commit // its prefix's kept records lie between these
	// Accepted is the reader's, or its named position's if that is later. Now is one that accepts every loss so far.
	Accepted, Now wire.Commit
	// Unaccepted and Passed say whether it lacks a record that was lost after Accepted, and one that was lost by then.
	Unaccepted, Passed Lack
}

// judge decides what a query that starts among lost records is told, and where it starts.
func (q *Query) judge(v *View) {
	a, answer := v.Ledger.Account(&q.Fetch, v), &q.Answer
	q.ledger, q.newest, q.now = v.Ledger, a.Newest, a.Now
	if a.Unaccepted != LacksNone {
		q.truncate(a.Unaccepted)
		return
	}
	if q.After < max(a.Released, q.discarded) {
		answer.Accepted = a.Accepted
	}
	answer.Released = a.Passed != LacksNone || q.After < v.Discards.listedBetween(q.Prefix, 0, a.Accepted)
	answer.Sure, answer.Onward = q.isSure(a.Passed), answer.Released && (q.AcceptsAll() || q.Early)
	answer.Foretold = answer.Released && a.Passed == LacksNone && q.After >= v.Floor
	if q.After < v.Floor {
		q.sift, answer.Through = v.Floor, max(q.After, min(a.Oldest-1, v.Floor, q.end))
	}
}

// judgeAgain follows the passing of released records. The ledger may have released them since the query began.
func (q *Query) judgeAgain(v *View) {
	if !q.sifted || q.AcceptsAll() {
		return
	}
	if a := v.Ledger.Account(&q.Fetch, v); a.Unaccepted != LacksNone {
		q.Frame, q.Answer.Count, q.Answer.Full, q.now = q.Frame[:wire.DeliveryHeadSize], 0, false, a.Now
		q.truncate(a.Unaccepted)
	}
}

// isSure allows for what the ledger does not know: who wrote a record, and when. One from before a split may be the other group's.
func (q *Query) isSure(lack Lack) bool {
	return lack == Lacks && q.Share.Count <= 1 && q.Since == 0 && q.After >= q.portion.shared
}

func (q *Query) truncate(lack Lack) {
	q.refuse(wire.Truncated)
	q.Answer.Accepted, q.Answer.Sure, q.Answer.Released, q.Answer.Onward = q.now, q.isSure(lack), false, false
}

// meetDiscarded deals with a discarded record that the query would otherwise take.
// A reader that has not accepted that loss gets what lies before it, and then "truncated".
func (q *Query) meetDiscarded(r *wire.Record) {
	switch a := &q.Answer; {
	case q.discards.When(r.Topic, r.Commit) <= a.Accepted:
		// A reader without a position may want only a stretch of time, which may have ended by here.
		stops := q.Made == 0 && r.Commit > q.After+1 && (a.Foretold || !a.Released) && (q.Since != 0 || !q.AcceptsAll())
		if a.Released, a.Sure, a.Foretold = true, true, stops; stops {
			a.Through, q.done = r.Commit-1, true
		}
	case a.Count > 0:
		a.Through, q.done = r.Commit-1, true
	default:
		q.truncate(Lacks)
		a.Floor, a.Sure = max(a.Floor, r.Commit), true
	}
}
