package logread

import (
	"math"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The entries at or below View.Local may be in a store, where each look costs a request. This file spares most of those.
// It changes no answer: it passes only over what cannot match.

// An Archive is a Log that knows the dates of its old stretches without reading them.
type Archive interface {
	// Older returns a commit number from after through end, as high as it can tell, through which old holds of every
	// entry that has a time. The date does not fall between after and end.
	Older(after, end wire.Commit, old func(time int64) bool) (wire.Commit, error)
	// Early returns the time of one of its first entries that has a time, or 0.
	Early() int64
	// NoteSearched is told that no entry through one carries the verdicts of an op or of a later one, and how many bytes of log it took to learn that.
	// Searched may give that back, for the same op or a later one. It returns 0 otherwise.
	NoteSearched(op, through vsr.Op, bytes int)
	Searched(op vsr.Op) (through vsr.Op)
}

// passQuiet takes a query over the archive's stretches that have no record of its prefix.
// If the last such record is in the archive, it ends the query there, so that the next passes the rest.
// A read from a time keeps its end, since only whole volumes can be passed by their dates.
func (q *Query) passQuiet(v *View) {
	a := &q.Answer
	if a.Through >= v.Local || v.Ledger == nil {
		return
	}
	last := v.Ledger.Last(q.Prefix)
	if quiet := min(v.Ledger.Quiet(q.Prefix, a.Through), v.Local+1, q.end); !v.Skips.Holds(quiet) { // none holds the second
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

// searchOn looks for an entry's verdicts after those that earlier passes have searched. So the log between the two need never be in a cache at once.
func (w *viewport) searchOn(archive Archive, op, searched, applied vsr.Op) (first carried, _ error) {
	defer func() { archive.NoteSearched(op, searched, math.MaxInt) }()
	for {
		entries, err := w.read(searched+1, lastChunk, applied)
		if err != nil {
			return first, err
		}
		for i := range entries {
			w.decoder.Decode(nil, &entries[i], func([]byte) bool { return false }, func(of vsr.Op, verdicts []byte) {
				if first.op == 0 && of >= op {
					first = carried{of, verdicts}
				}
			})
			if w.cost += entries[i].Size(); first.op != 0 {
				return first, nil
			}
			searched++
		}
	}
}
