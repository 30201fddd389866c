package broker

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// From format 3 on, an operator's discard gives up every record of a prefix that the
// operator could have seen. The log holds those records for a while longer, and a topic
// of the same name may begin again at offset 0. So the discard is remembered, and
// readers pass over its records, until the floor and the sweep have both gone past it.

// maxDiscards bounds the discards that are remembered at once.
const maxDiscards = 1024

// ErrTooManyDiscards is why a discard changed nothing.
var ErrTooManyDiscards = errors.New("the log still holds the records of too many earlier discards; discard a wider prefix that takes them in, or wait until the log has moved on")

// discard gives up the records of a prefix, but for those that came after the operator looked.
func (b *Broker) discard(prefix string) error {
	d := logread.Discard{Prefix: prefix, Through: b.walk.at, At: b.walk.at}
	if heard := b.walk.command.Heard; heard != 0 {
		d.Through = min(heard, d.Through)
	}
	others := slices.DeleteFunc(slices.Clone(b.discards.List), func(old logread.Discard) bool {
		return old.Through <= d.Through && hasPrefix([]byte(old.Prefix), prefix)
	})
	if len(others) == maxDiscards {
		return ErrTooManyDiscards
	}
	b.discards = logread.NewDiscards(append(others, d))
	if b.format < wire.Format4 {
		b.excuseWiderPositions(d)
	}
	b.fold(xxh3.HashString(prefix), uint64(d.Through))
	return nil
}

// excuseWiderPositions is format 3's rule that a consumer of more than the discarded prefix
// goes on with the rest. Its reader is only told "released".
func (b *Broker) excuseWiderPositions(d logread.Discard) {
	ledger := b.release.ledger
	for length := range len(d.Prefix) {
		wider := []byte(d.Prefix[:length])
		for _, ref := range b.consumers.followers[string(wider)] {
			c := b.consumers.pool.At(ref)
			if c.position < d.Through && !ledger.misses(ledger.prefix(wider), c.position, c.waived) {
				b.waive(ref, max(c.waived, d.Through))
			}
		}
	}
}

// forgetDiscards drops those whose records the log no longer has, and the ledger
// shows as released.
func (b *Broker) forgetDiscards() {
	done := func(d logread.Discard) bool { return d.At <= min(b.Floor(), b.release.ledger.swept) }
	if slices.ContainsFunc(b.discards.List, done) {
		b.discards = logread.NewDiscards(slices.DeleteFunc(slices.Clone(b.discards.List), done))
	}
}

// | (prefix | through | at)... |
var discardsSection = section{
	name: "discards", since: wire.Format3,
	capture: func(b *Broker) image {
		list := b.discards.List
		if len(list) == 0 {
			return image{}
		}
		return image{write: func(e *flat.Encoder) {
			e.Uint(uint64(len(list)))
			for _, d := range list {
				e.Bytes([]byte(d.Prefix))
				e.Uints(uint64(d.Through), uint64(d.At))
			}
		}}
	},
	load: func(b *Broker, d *flat.Decoder) {
		var list []logread.Discard
		for range d.List("discards", maxDiscards) {
			list = append(list, logread.Discard{Prefix: string(text(d)), Through: wire.Commit(d.Uint()), At: wire.Commit(d.Uint())})
		}
		b.discards = logread.NewDiscards(list)
	},
}
