package backup

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"corvale.example/harrowgate/internal/backup/bucket"
	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A run is consecutive entries that are all in one piece, or all missing if that is nil.
type run struct {
	piece         *catalog.Piece
	from, through vsr.Op
}

// runsOf lists where a store has a chain's entries from one op through another.
func runsOf(ctx context.Context, store bucket.Store, chain int, next, end vsr.Op) iter.Seq2[run, error] {
	return runsUnder(ctx, store, catalog.LogPrefix, chain, next, end)
}

// runsUnder is runsOf for the objects under catalog.LogPrefix or catalog.CopyPrefix.
func runsUnder(ctx context.Context, store bucket.Store, kind string, chain int, next, end vsr.Op) iter.Seq2[run, error] {
	return func(yield func(run, error) bool) {
		give := func(p *catalog.Piece, last vsr.Op) bool {
			r := run{p, next, min(last, end)}
			next = max(next, r.through+1)
			return r.from > r.through || yield(r, nil)
		}
		prefix, after := catalog.ObjectsFrom(kind, chain, next)
		// A piece that a crash left may lie within a later one, and so be listed first. So only the end of the list proves a hole.
		var waiting []catalog.Piece
		for name, err := range store.List(ctx, prefix, after) {
			if err != nil {
				yield(run{}, err)
				return
			}
			if p, ok := catalog.ParsePiece(name); ok && p.First > next {
				waiting = append(waiting, p)
			} else if ok {
				if waiting = nil; !give(&p, p.Last) || next > end {
					return
				}
			}
		}
		slices.SortFunc(waiting, func(a, b catalog.Piece) int { return cmp.Compare(a.First, b.First) })
		for _, p := range waiting {
			if !give(nil, max(p.First, 1)-1) || !give(&p, p.Last) {
				return
			}
		}
		give(nil, end)
	}
}
