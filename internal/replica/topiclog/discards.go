package topiclog

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/logread"
)

// From format 3 on, an operator's discard gives up every record of a prefix that the
// operator could have seen. The log holds those records for a while longer, and a topic
// of the same name may begin again at offset 0. So the discard is remembered, and
// readers pass over its records, until the floor and the sweep have both gone past it.

// maxDiscards bounds the discards that are remembered at once. An archive may hold the floor back for a month.
func (st *State) maxDiscards() int {
	if st.entry.Format.Has(rule.MoreDiscards) {
		return 16 << 10
	}
	return 1 << 10
}

// ErrTooManyDiscards is why a discard changed nothing.
var ErrTooManyDiscards = errors.New("the log still holds the records of too many earlier discards; discard a wider prefix that takes them in, or wait until the log has moved on")

// discard gives up the records of a prefix, but for those that came after the operator looked.
func (st *State) discard(prefix string) error {
	d := logread.Discard{Prefix: prefix, Through: st.entry.At, At: st.entry.At}
	if heard := st.entry.Command.Heard; heard != 0 {
		d.Through = min(heard, d.Through)
	}
	// An earlier discard that this one takes in still says when its records were lost, so it stays while there is room.
	others := slices.Clone(st.discards.List)
	if !st.entry.Format.Has(rule.DatedLosses) || len(others) == st.maxDiscards() {
		others = slices.DeleteFunc(others, func(old logread.Discard) bool {
			return old.Through <= d.Through && hasPrefix([]byte(old.Prefix), prefix)
		})
	}
	if len(others) == st.maxDiscards() {
		return ErrTooManyDiscards
	}
	if d.Moment = d.At; st.entry.Format.Has(rule.DatedLosses) {
		d.Moment = st.release.ledger.noteDiscard(st.entry.At)
	}
	st.discards = st.discards.With(append(others, d))
	if !st.entry.Format.Has(rule.DiscardsTruncate) {
		st.waiveDiscard(d)
	}
	st.host.Discarded(prefix, d.Through)
	st.entry.Fold(xxh3.HashString(prefix), uint64(d.Through))
	return nil
}

// LastDiscard returns a number at or above that of every command that has discarded or given up records.
func (st *State) LastDiscard() wire.Commit { return st.release.ledger.lastDiscard }

// noteDiscard returns the moment of a discard whose command has a commit number.
func (l *ledger) noteDiscard(at wire.Commit) wire.Commit {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastLoss = max(l.lastLoss+1, at)
	l.lastDiscard = l.lastLoss
	return l.lastLoss
}

// forgetDiscards drops those whose records the log no longer has, and the ledger
// shows as released.
func (st *State) forgetDiscards() {
	st.forgetHoles()
	done := func(d logread.Discard) bool { return d.At <= min(st.Floor(), st.release.ledger.swept) }
	if slices.ContainsFunc(st.discards.List, done) {
		st.discards = st.discards.With(slices.DeleteFunc(slices.Clone(st.discards.List), done))
	}
}

// DiscardsSection is the discards.
//
//	| (prefix | through | at | moment, from format 5 on)... |
var DiscardsSection = checkpoint.Section[*State]{
	Name: "discards", Since: rule.GradualDeletion,
	Capture: func(st *State) checkpoint.Image {
		list, format := st.discards.List, st.entry.Format
		if len(list) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uint(uint64(len(list)))
			for _, d := range list {
				e.Bytes([]byte(d.Prefix))
				e.Uints(uint64(d.Through), uint64(d.At))
				if format.Has(rule.DatedLosses) {
					e.Uint(uint64(d.Moment))
				}
			}
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		var list []logread.Discard
		for range d.List("discards", uint64(st.maxDiscards())) {
			v := logread.Discard{Prefix: string(checkpoint.Text(d)), Through: wire.Commit(d.Uint()), At: wire.Commit(d.Uint())}
			if v.Moment = v.At; st.entry.Format.Has(rule.DatedLosses) {
				v.Moment = wire.Commit(d.Uint())
			}
			list = append(list, v)
		}
		st.discards = st.discards.With(list)
	},
}
