package broker

import (
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The limits on named positions. One more is refused.
const (
	MaxConsumers        = 1 << 22 // in all; the upper half is only for a credential's first
	MaxOwnedConsumers   = 1024    // of one consumer or admin, and in all in format 1
	MaxGatewayConsumers = 16      // of one gateway
)

func (b *Broker) position(out *[]byte) {
	var p wire.Position
	if p.Decode(b.walk.command.Body) != nil || p.Made != 0 && b.format < wire.Format2 {
		b.skip(out)
		return
	}
	name := positionName(&b.walk.command, &p)
	a := wire.Positioned{ID: p.ID}
	if a.Result, a.Commit = b.movePosition(name, &p); a.Result == wire.OK && p.Made != 0 && p.Op != wire.PositionDelete {
		a.Made = max(b.consumers.pool.At(b.consumers.byName[name]).created, wire.MadeInFormat1)
	}
	b.fold(xxh3.Hash(p.Name)+uint64(a.Result), uint64(a.Commit))
	if out != nil {
		*out = a.Append(*out)
	}
}

func (b *Broker) movePosition(name consumerName, p *wire.Position) (wire.Result, wire.Commit) {
	cmd, ref := &b.walk.command, b.consumers.byName[name]
	var c consumer
	if ref != 0 {
		c = *b.consumers.pool.At(ref)
	}
	switch {
	case cmd.Denied != 0 || ref != 0 && c.owner != string(cmd.Name):
		return wire.Forbidden, 0
	case p.Op == wire.PositionDelete && p.Commit != 0 && c.created > p.Commit:
		return wire.OK, c.created // it is spared, and its client learns how to name it
	case p.Op != wire.PositionOpen && c.created > cmd.Heard:
		return wire.RetryLater, 0 // it may have been meant for an earlier position of this name
	case p.Op == wire.PositionDelete:
		if b.noteDeletion(name); ref != 0 {
			b.dropConsumer(ref)
		}
		return wire.OK, 0
	case p.Commit >= b.walk.at || b.isForeign(p.Commit):
		return wire.Invalid, 0
	case ref == 0 && p.Op == wire.PositionOpen:
		return b.addConsumer(name, p)
	case ref == 0 || p.Op == wire.PositionAdvance && p.Made != 0 && c.created > p.Made:
		return wire.NotFound, 0
	case c.prefix != string(p.Prefix):
		return wire.Conflict, c.position
	case p.Op == wire.PositionAdvance:
		b.advanceConsumer(ref, p.Commit)
		return wire.OK, max(c.position, p.Commit)
	}
	b.reopened(ref)
	return wire.OK, c.position
}

func (b *Broker) addConsumer(name consumerName, p *wire.Position) (wire.Result, wire.Commit) {
	cmd := &b.walk.command
	position, waived, whole := b.place(p.Prefix, p.Commit)
	switch {
	case *b.changes.deletion(name) > cmd.Heard:
		return wire.RetryLater, 0 // it might bring back a position that nobody will ever advance
	case !whole:
		return wire.Truncated, b.gone()
	case !b.hasPositionRoom(cmd):
		return wire.Refused, 0
	}
	c := consumer{consumerName: name, prefix: string(p.Prefix), owner: string(cmd.Name), position: position, updated: b.time}
	if b.format >= wire.Format2 {
		c.created, b.changes.position = b.walk.at, b.walk.at
	}
	if waived != 0 && slices.Contains(b.changes.abandoned, c.following()) {
		c.opened = position
	}
	b.countWaiting(c.gateway, -1)
	b.waive(b.consumers.add(c), waived)
	b.countWaiting(c.gateway, +1)
	return wire.OK, c.position
}

func (b *Broker) hasPositionRoom(cmd *wire.Command) bool {
	all, owned, share := b.consumers.len(), b.consumers.owned[string(cmd.Name)], MaxOwnedConsumers
	if b.format < wire.Format2 {
		return all < MaxOwnedConsumers
	}
	if cmd.Gateway {
		share = MaxGatewayConsumers
	}
	return owned == 0 && all < MaxConsumers || owned < share && all < MaxConsumers/2
}

func (b *Broker) noteDeletion(name consumerName) {
	if b.format >= wire.Format2 {
		*b.changes.deletion(name), b.changes.position = b.walk.at, b.walk.at
	}
}

func (b *Broker) dropConsumer(ref flat.Ref) {
	gone := *b.consumers.pool.At(ref)
	b.fold(xxh3.HashString(gone.name), uint64(b.walk.at))
	b.waive(ref, 0)
	b.countWaiting(gone.gateway, -1)
	b.consumers.remove(ref)
	b.countWaiting(gone.gateway, +1)
	if b.noteDeletion(gone.consumerName); b.format >= wire.Format2 {
		b.changes.abandon(&gone)
	}
	if b.format < wire.Format2 && b.consumers.slowestOf([]byte(gone.prefix)) == nil {
		// Topics that the sweep took for covered may not be any longer.
		b.retention.sweep = sweep{}
	}
}

// dropNamed deletes the position that an operator names: a shared name, or with
// an owner also a gateway's. It spares one that the operator cannot have seen.
func (b *Broker) dropNamed(name, owner string) error {
	ref := b.consumers.byName[consumerName{owner, name}]
	if ref == 0 {
		ref = b.consumers.byName[consumerName{name: name}]
	}
	if ref == 0 {
		return ErrNoConsumer
	}
	if c := b.consumers.pool.At(ref); owner != "" && c.owner != owner || b.unseen(c.created) {
		return ErrNoConsumer
	}
	b.dropConsumer(ref)
	return nil
}
