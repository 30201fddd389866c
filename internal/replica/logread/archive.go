package logread

import "corvale.example/harrowgate/internal/proto/wire"

// The entries at or below View.Local may be in a store, where each look costs a request. This file spares most of those.
// It changes no answer: it passes only over what cannot match.

// An Archive is a Log that knows the dates of its old stretches without reading them.
type Archive interface {
	// Older returns a commit number from after through end, as high as it can tell, through which old holds of every
	// entry that has a time. The date does not fall between after and end.
	Older(after, end wire.Commit, old func(time int64) bool) (wire.Commit, error)
	// Early returns the time of one of its first entries that has a time, or 0.
	Early() int64
}

// passQuiet takes a query over the archive's stretches that have no record of its prefix.
// If the last such record is in the archive, it ends the query there, so that the next passes the rest.
// A read from a time keeps its end, since only whole volumes can be passed by their dates.
func (q *Query) passQuiet(v *View) {
	a := &q.Answer
	if a.Through >= v.Local || v.Ledger == nil {
		return
	}
	released, oldest, newest := v.Ledger.Extent(q.Prefix)
	last, quiet := max(released, newest), a.Through
	switch {
	case a.Through >= last:
		quiet = v.Local + 1 // which no skip holds
	case a.Through >= released:
		quiet = min(oldest-1, v.Local+1)
	}
	if quiet = min(quiet, q.end); !v.Skips.Holds(quiet) {
		a.Through = max(a.Through, quiet)
	}
	if q.Since <= 0 && a.Through < last && last < v.Local && !v.Skips.Holds(last) {
		q.end = min(q.end, last)
	}
}

// End returns the last commit number that the query's last pass could have looked at.
func (q *Query) End() wire.Commit { return q.end }

// AnswerBytes returns the size at which the answer of that pass would have been full.
func (q *Query) AnswerBytes() int { return q.limit }

// seekArchive is bisect for the archive. It reports whether the query has got past that.
func (r *Reader) seekArchive(q *Query, end wire.Commit) (past bool, _ error) {
	archive, known := r.viewport.log.(Archive)
	if !known || q.Answer.Through >= r.view.Local {
		return true, nil
	}
	through, err := archive.Older(q.Answer.Through, end, q.tooOld)
	if through > q.Answer.Through {
		q.passOld(through, &r.view)
	}
	return q.Answer.Through >= r.view.Local, err
}
