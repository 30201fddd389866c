package salvage

import (
	"errors"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/store"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A piece is consecutive entries, which have the commit numbers above after and through last.
type piece struct {
	from, to    vsr.Op
	after, last wire.Commit
	lost        bool
}

// A remnant is a log with holes, as a reader can use it: each entry that is lost reads as an empty one.
// Through the last hole it is the survivor's log, and from there on the successor's.
type remnant struct {
	source, target *store.Store
	pieces         []piece // from op 1 through the last hole
}

// lastHole returns the last op that a log lacks before its checkpoint, or 0, and the header that bounds it from above.
func lastHole(source *store.Store, checkpoint vsr.Header, skips wire.Skips) (last vsr.Op, above bound, err error) {
	for {
		_, end, found := source.Hole(last+1, checkpoint.Op)
		if !found {
			break
		}
		last = end
	}
	if last == 0 || last == checkpoint.Op {
		return last, bound{checkpoint.View, checkpoint.Last}, nil
	}
	above, err = boundBefore(source, last+1, skips)
	return last, above, err
}

// A bound is what is known of a hole from the entry that follows it.
type bound struct {
	view vsr.View
	last wire.Commit // the hole's highest commit number
}

func boundBefore(source *store.Store, op vsr.Op, skips wire.Skips) (bound, error) {
	entries, err := source.Read(op, 1)
	if err != nil {
		return bound{}, err
	}
	b := bound{entries[0].View, entries[0].First() - 1}
	if at := slices.IndexFunc(skips, func(s wire.Skip) bool { return s.To == b.last }); at >= 0 {
		b.last = skips[at].From
	}
	return b, nil
}

// newRemnant looks at what the survivor has below its last hole, which ends with op end.
func newRemnant(source, target *store.Store, end vsr.Op, above bound, skips wire.Skips) (*remnant, error) {
	var runs []piece
	for op := vsr.Op(1); op <= end; {
		first, last, _ := source.Hole(op, end)
		if first > op {
			runs = append(runs, piece{from: op, to: first - 1})
		}
		op = last + 1
	}
	r := &remnant{source: source, target: target}
	for _, run := range slices.Backward(runs) {
		top, err := proved(source, run, above, skips)
		if err != nil {
			return nil, err
		}
		if top.Op < run.from {
			continue
		}
		r.pieces = append(r.pieces, piece{top.Op + 1, end, top.Last, above.last, true})
		if above, err = boundBefore(source, run.from, skips); err != nil {
			return nil, err
		}
		r.pieces, end = append(r.pieces, piece{run.from, top.Op, above.last, top.Last, false}), run.from-1
	}
	if end > 0 {
		r.pieces = append(r.pieces, piece{1, end, 0, above.last, true})
	}
	slices.Reverse(r.pieces)
	return r, nil
}

// proved returns the last entry of a run below a hole that is known to belong to this log, or the zero header.
//
// No hash links such a run to the checkpoint, and its file may have been put back from a copy. Entries of another history
// have numbers that this log lacks. Within one history a view fills each op once, so a run that ends in the view
// of the entry after the hole is good. Any other is good as far as it knew itself to be committed.
func proved(source *store.Store, run piece, above bound, skips wire.Skips) (top vsr.Header, err error) {
	errForeign := errors.New("of another history")
	err = scan(source, run.from, run.to, func(entries []vsr.Entry) error {
		for i := range entries {
			if e := &entries[i]; e.Last > above.last || skips.Holds(e.Last) {
				return errForeign
			}
			top = entries[i].Header
		}
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errForeign):
		return top, err
	case top.View == above.view && err == nil:
		return top, nil
	case top.Commit < run.from:
		return vsr.Header{}, nil
	}
	entries, err := source.Read(top.Commit, 1)
	if err != nil {
		return top, err
	}
	return entries[0].Header, nil
}

// Read implements logread.Log.
func (r *remnant) Read(from vsr.Op, maxBytes int) ([]vsr.Entry, error) {
	at := sort.Search(len(r.pieces), func(i int) bool { return r.pieces[i].to >= from })
	if at == len(r.pieces) {
		return r.target.Read(from, maxBytes)
	}
	p := r.pieces[at]
	if p.lost {
		return []vsr.Entry{{Header: vsr.Header{Op: from, Last: p.last, Kind: vsr.KindRoster}}}, nil
	}
	entries, err := r.source.Read(from, maxBytes)
	return entries[:min(len(entries), int(p.to-from+1))], err
}

// Locate implements logread.Log.
func (r *remnant) Locate(number wire.Commit) vsr.Op {
	at := sort.Search(len(r.pieces), func(i int) bool { return r.pieces[i].last >= number })
	if at == len(r.pieces) {
		return max(r.target.Locate(number), r.pieces[at-1].to+1)
	}
	p := r.pieces[at]
	if p.lost {
		return p.to
	}
	if op := r.source.Locate(number); p.from <= op && op <= p.to {
		return op
	}
	return p.from
}

// endAfter returns the last commit number of the first entry that has one above after.
func (r *remnant) endAfter(after wire.Commit) (wire.Commit, error) {
	for op := r.Locate(after + 1); ; op++ {
		entries, err := r.Read(op, 1)
		if err != nil {
			return 0, err
		}
		if entries[0].Last > after {
			return entries[0].Last, nil
		}
	}
}
