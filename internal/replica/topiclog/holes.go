package topiclog

import (
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/logread"
)

// From format 8 on an operator can give up what the archive has lost. Nobody knows which topics those records had, so none is released
// for that: each topic's readers move past the hole as past any records. It is remembered until every record through its end is released.

// maxHoles bounds those that are remembered at once.
const maxHoles = 4096

// ErrTooManyHoles is why giving up changed nothing.
var ErrTooManyHoles = errors.New("readers have yet to pass too many spans that were given up earlier")

// MakeHoles makes holes of the records that are lost with some entries. Those are the entries' own, which are no later than a time,
// and the older ones that were kept in them.
func (st *State) MakeHoles(losses []archived.Loss, time int64) error {
	k, moment := &st.release.kept, max(st.release.ledger.lastLoss+1, st.entry.At)
	holes := st.discards.Holes
	add := func(after, through wire.Commit, time int64) {
		holes = holes.With(logread.Hole{After: st.beforeSkips(after), Through: st.beforeSkips(through), Moment: moment, Time: time})
	}
	for _, l := range losses {
		if l.Through > st.Floor() {
			add(max(l.After, st.Floor()), l.Through, time)
		}
	}
	lost := func(p logread.Parcel) bool {
		return slices.ContainsFunc(losses, func(l archived.Loss) bool { return l.First <= p.Op && p.Op <= l.Last })
	}
	for i, p := range k.parcels {
		if lost(p) && i > 0 && lost(k.parcels[i-1]) { // no record remains between the two
			add(k.parcels[i-1].Last, p.Last, p.Time)
		} else if lost(p) {
			add(p.First-1, p.Last, p.Time)
		}
	}
	if len(holes) > maxHoles {
		return ErrTooManyHoles
	}
	st.release.ledger.noteDiscard(st.entry.At)
	st.discards.Holes = holes
	k.set(slices.DeleteFunc(slices.Clone(k.parcels), lost))
	st.entry.Fold(uint64(len(holes)), uint64(k.bytes))
	return nil
}

// beforeSkips returns the last number through one that the log has not skipped.
func (st *State) beforeSkips(number wire.Commit) wire.Commit {
	for _, skip := range slices.Backward(st.lineage.Skips()) {
		if skip.From < number && number <= skip.To {
			number = skip.From
		}
	}
	return number
}

// forgetHoles drops those that the floor has passed, and through which no topic has a record left.
func (st *State) forgetHoles() {
	for holes := &st.discards.Holes; len(*holes) > 0 && (*holes)[0].Through <= min(st.Floor(), st.release.ledger.prefix(nil).oldest-1); {
		*holes = (*holes)[1:]
	}
}

// HolesSection is loaded after DiscardsSection.
//
//	| (after | through | moment | time)... |
var HolesSection = checkpoint.Section[*State]{
	Name: "holes", Since: rule.ArchiveHoles,
	Capture: func(st *State) checkpoint.Image {
		holes := st.discards.Holes
		if len(holes) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uint(uint64(len(holes)))
			for _, h := range holes {
				e.Uints(uint64(h.After), uint64(h.Through), uint64(h.Moment), uint64(h.Time))
			}
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		var holes logread.Holes
		for i := range d.List("holes", maxHoles) {
			h := logread.Hole{After: wire.Commit(d.Uint()), Through: wire.Commit(d.Uint()), Moment: wire.Commit(d.Uint()), Time: int64(d.Uint())}
			if h.Through < h.After || i > 0 && h.After <= holes[i-1].Through {
				d.Fail("the hole after commit %d is out of order", h.After)
			}
			holes = append(holes, h)
		}
		st.discards.Holes = holes
	},
}
