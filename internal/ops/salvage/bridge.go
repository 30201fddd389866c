package salvage

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// parcelBytes is about how many bytes of records are copied into one entry.
const parcelBytes = 256 << 10

// A bridge takes a successor's floor past the holes in its survivor's log. The checkpoint lies after them, so the state
// is whole, and only records are missing. Those before the holes that have been read are released. The unread
// ones are kept, as a primary would keep them. Readers of the topics that lack any are told "truncated".
type bridge struct {
	log    *remnant
	state  *broker.Broker
	reader *logread.Reader
	head   vsr.Header  // of the successor's log
	end    wire.Commit // of the last hole, and above 0 so that the floor moves

	resumeLimit func() int64
}

// newBridge is called before the seam is applied.
func newBridge(log *remnant, state *broker.Broker, head vsr.Header) *bridge {
	return &bridge{
		log: log, state: state, reader: state.NewReader(log), head: head, end: max(1, log.pieces[len(log.pieces)-1].last),
		resumeLimit: state.SuspendMaxBytes(),
	}
}

// cross does that, and makes the result the successor's only checkpoint.
func (b *bridge) cross() (*Holes, error) {
	through := b.state.ReleaseRead(b.end)
	holes := &Holes{Through: uint64(through)}
	var err error
	if holes.Lost, err = b.count(); err != nil {
		return nil, err
	}
	for _, loss := range holes.Lost {
		b.state.Lose(loss.Topic, wire.Commit(loss.Through))
	}
	if holes.KeptBytes, err = b.keep(through); err != nil {
		return nil, err
	}
	if floor := b.state.Floor(); floor < b.end {
		return nil, fmt.Errorf("its retained log is damaged through commit %d, and the floor stays at %d", b.end, floor)
	}
	kept := b.state.Keeping()
	holes.LogBytes, holes.MaxBytes = kept.Behind(0), b.resumeLimit()
	return holes, b.log.target.Rebase(b.head, replica.Snapshot(b.state))
}

// count reads every record that has not been released, and returns what is missing among them.
func (b *bridge) count() ([]Loss, error) {
	// A split's child keeps no record of another group's gateways. Those have offsets too, and would otherwise seem to be missing.
	defer func(own *logread.Reader) { b.reader = own }(b.reader)
	b.reader = b.state.NewReader(b.log)
	b.reader.IncludeOthers()
	tally, kept := newTally(b.state.RemainingThrough(b.end)), b.state.Keeping()
	for _, p := range b.log.pieces {
		if p.lost && p.last > kept.Through {
			tally.unreadable(max(p.after, kept.Through), p.last)
		}
	}
	take := func(r logread.Remains, intact bool, err error) error {
		if err == nil && !intact {
			tally.unreadable(r.After, r.Through)
		}
		return errors.Join(err, tally.take(r.Records))
	}
	for _, p := range kept.Parcels {
		if err := take(b.parcel(p)); err != nil {
			return nil, err
		}
	}
	for after := kept.Through; after < b.head.Last; {
		r, intact, err := b.stretch(after, b.head.Last)
		if err := take(r, intact, err); err != nil {
			return nil, err
		}
		after = r.Through
	}
	return tally.losses(), nil
}

// keep copies to the end of the log all that is needed of the entries through a commit number, and returns its size.
func (b *bridge) keep(through wire.Commit) (size int64, _ error) {
	add := func(r logread.Remains, _ bool, err error) error {
		if err != nil {
			return err
		}
		e := following(b.head, 0, 1, broker.AppendKeep(make([]byte, vsr.HeaderSize), &r))
		parts := []broker.Part{{Size: len(e.Body())}}
		b.state.Apply(e, parts)
		b.head, size = e.Header, size+int64(len(r.Records))
		return errors.Join(parts[0].Err, b.state.Err(), b.log.target.Append([]vsr.Entry{e}))
	}
	for {
		var err error
		switch kept := b.state.Keeping(); {
		case len(kept.Parcels) > 0 && kept.Oldest <= through:
			err = add(b.parcel(kept.Parcels[slices.IndexFunc(kept.Parcels, func(p logread.Parcel) bool { return p.At == kept.Oldest })]))
		case kept.Through < through:
			err = add(b.stretch(kept.Through, through))
		default:
			return size, nil
		}
		if err != nil {
			return size, err
		}
	}
}

// parcel returns what remains of a parcel, which is nothing if it lies in a hole.
func (b *bridge) parcel(p logread.Parcel) (r logread.Remains, intact bool, err error) {
	r, err = b.reader.ParcelRemains([]logread.Parcel{p})
	if errors.Is(err, vsr.ErrMissing) && p.At <= b.end {
		return r, false, nil
	}
	return r, true, err
}

// stretch returns what remains in the next part of the log. An entry whose verdicts lay in
// a hole is not intact: nothing says which of its writes became records.
func (b *bridge) stretch(after, until wire.Commit) (r logread.Remains, intact bool, err error) {
	r, err = b.reader.LogRemains(after, until, parcelBytes, math.MaxInt, math.MaxInt)
	switch {
	case !errors.Is(err, vsr.ErrMissing) || r.Through >= b.end:
		return r, true, err
	case r.Through > after:
		return r, true, nil
	}
	r.Through, err = b.log.endAfter(after)
	return r, false, err
}
