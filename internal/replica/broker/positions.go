package broker

import (
	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/logread"
)

// The limits on named positions. One more is refused.
const (
	MaxConsumers        = capacity.MaxGateways - 1 // in all, however far their limit grows
	MaxOwnedConsumers   = 1024                     // of one consumer or admin, and in all in format 1
	MaxGatewayConsumers = 16                       // of one gateway
	// From format 4 on, those of a gateway's MQTT sessions are counted apart. Half may await their deletion.
	maxSessionPositions = 2 * wire.MaxMQTTClients * wire.MaxMQTTSubscriptions
)

func (b *Broker) position(out *[]byte) {
	var p wire.Position
	if b.decodePosition(&p) != nil || p.Made != 0 && b.entry.Format < wire.Format2 || b.entry.Format < p.Format() {
		b.entry.SkipMalformed(out)
		return
	}
	name := positionName(&b.entry.Command, &p)
	a := wire.Positioned{ID: p.ID}
	a.Result, a.Commit = b.movePosition(name, &p)
	if a.Result == wire.OK && p.Op != wire.PositionDelete {
		ref := b.consumers.find(name)
		b.noteUse(ref, &p)
		b.showPosition(ref)
		b.describe(b.consumers.at(ref), &a, &p, b.entry.At)
	}
	if a.Result == wire.Fenced && p.Made == wire.MadeToOutbid {
		a.Holder = b.consumers.at(b.consumers.find(name)).holder
	}
	b.entry.Fold(xxh3.Hash(p.Name)+uint64(a.Result), uint64(a.Commit))
	if out != nil {
		if a.Result == wire.Fenced && p.Made == wire.MadeToLook && p.Op == wire.PositionAdvance && p.Commit == 0 {
			c := b.consumers.at(b.consumers.find(name))
			a.Result, a.Commit = wire.OK, c.position
			b.describe(c, &a, &p, b.entry.At)
		}
		b.describeRefusal(&a, &p)
		*out = a.Append(*out)
	}
}

// describe completes the answer to an operation that has succeeded at a commit number.
func (b *Broker) describe(c *consumer, a *wire.Positioned, p *wire.Position, at wire.Commit) {
	if p.Made != 0 {
		a.Made, a.Everywhere, a.Untold = max(c.created, wire.MadeInFormat1), c.everywhere, c.untold
		a.View, a.Accepted, a.Answered = b.lineage.Views().At(c.position).ID, c.accepted, b.lineage.Views().Place(at)
	}
}

// describeRefusal gives a reader whose place is refused the one from which it can go on.
func (b *Broker) describeRefusal(a *wire.Positioned, p *wire.Position) {
	switch {
	case p.Made == 0 || b.lineage.Views().Len() == 0:
		return
	case a.Result == wire.Invalid && b.lineage.IsLost(p.Place()):
		a.Commit, a.Sure = b.lineage.LastShared(p.Place()), p.View != 0 || b.lineage.Skips().Holds(p.Commit)
	case a.Result == wire.Truncated:
		_, lack := b.startFor(p.Prefix, p.Place())
		a.Commit, a.Accepted, a.Sure = p.Commit, b.moment(b.entry.At), lack == logread.Lacks && p.Share.Count <= 1
	default:
		return
	}
	a.Made, a.View, a.Answered = wire.MadeInFormat1, b.lineage.Views().At(a.Commit).ID, b.lineage.Views().Place(b.entry.At)
}

func (b *Broker) movePosition(name consumerName, p *wire.Position) (wire.Result, wire.Commit) {
	// A name's shares have all in common that is checked here, so the first stands for them.
	cmd, ref := &b.entry.Command, b.consumers.find(name.withIndex(0))
	var c consumer
	if ref != 0 {
		c = *b.consumers.at(ref)
	}
	switch {
	case len(p.Name) == 0:
		return wire.Gap, 0 // a brief advance that fits no position
	case cmd.Denied != 0 || ref != 0 && c.owner != string(cmd.Name) || cmd.Gateway && p.Share.Count != 0:
		return wire.Forbidden, 0
	case p.Op == wire.PositionDelete && p.Commit != 0 && c.created > p.Commit:
		return wire.OK, c.created // it is spared, and its client learns how to name it
	case p.Op != wire.PositionOpen && c.created > cmd.Heard:
		return wire.RetryLater, 0 // it may have been meant for an earlier position of this name
	case p.Op == wire.PositionDelete:
		b.noteDeletion(name)
		if ref != 0 {
			b.dropConsumer(ref)
		}
		return wire.OK, 0
	case p.Commit >= b.entry.At || b.lineage.IsForeign(p.Commit) || b.lineage.IsLost(p.Place()):
		return wire.Invalid, 0
	case (ref == 0 || c.created > p.Made) && b.deletedSinceRestore(name, p):
		return wire.NotFound, 0
	case ref == 0 && p.Op == wire.PositionOpen:
		return b.addConsumer(name, p)
	case ref == 0 || p.Op != wire.PositionOpen && p.Made != 0 && c.created > p.Made:
		return wire.NotFound, 0
	case b.changesParent(&c, p):
		b.changePrefix(ref, p)
	case c.prefix != string(p.Prefix) || c.shares != p.Share.Count:
		return wire.Conflict, c.position
	}
	return b.usePosition(b.consumers.find(name), p)
}

// usePosition runs an operation on a position that exists, and is the one that it means.
func (b *Broker) usePosition(ref flat.Ref, p *wire.Position) (wire.Result, wire.Commit) {
	c := *b.consumers.at(ref)
	switch {
	case c.fences(p) && p.Op != wire.PositionOpen:
		return wire.Fenced, 0
	case p.GivesWayTo(c.holder, b.entry.Format):
		return wire.Fenced, 0 // or else each of the two readers would end the other, in different groups
	case c.fences(p) && b.takenSinceRestore(&c, p):
		return wire.Fenced, 0
	case c.fences(p) && c.heldAt > b.entry.Command.Heard:
		return wire.RetryLater, 0 // it may be a late copy, from the reader that the holder replaced
	case c.fences(p) && c.holder != 0 && c.created > b.entry.Command.Heard && b.entry.Format >= wire.Format4:
		return wire.RetryLater, 0 // the same, where takeShare has dated the holder in a lost history
	case p.Op == wire.PositionAdvance:
		b.confirmCommands(c.gateway, c.scope(), c.position, p)
		b.advanceConsumer(ref, p.Place())
		if p.Commit > c.position && c.untold != p.Untold {
			b.consumers.change(ref, func(c *consumer) { c.untold = p.Untold })
		}
		return wire.OK, max(c.position, p.Commit)
	case p.Op == wire.PositionSettle:
		for index := range max(c.shares, 1) {
			b.consumers.change(b.consumers.find(c.withIndex(index)), func(c *consumer) { c.everywhere = true })
		}
		return wire.OK, c.position
	case c.fences(p):
		b.takeShare(ref, p)
	}
	b.reopened(ref)
	return wire.OK, c.position
}

// addConsumer makes a position, and any other shares of its name. Those start at the oldest record.
func (b *Broker) addConsumer(name consumerName, p *wire.Position) (wire.Result, wire.Commit) {
	cmd, count := &b.entry.Command, max(p.Share.Count, 1)
	start, lack := b.startFor(p.Prefix, p.Place())
	if since := b.heldSince(name.gateway, string(p.Prefix)); since != 0 && p.Commit == 0 && b.lostSince(p.Prefix, since) {
		start.After, start.Accepted = min(start.After, since), min(start.Accepted, since) // so that its reader meets the loss
	}
	switch {
	case *b.changes.deletion(name) > cmd.Heard:
		return wire.RetryLater, 0 // it might bring back a position that nobody will ever advance
	case *b.changes.deletion(name) > p.Made && p.Made != 0 && name.ofSession() && b.entry.Format >= wire.Format6:
		return wire.RetryLater, *b.changes.deletion(name) // so might a connection that has lost its session, and this has it check
	case b.lacksSubscription(name.name):
		return wire.Forbidden, 0
	case lack != logread.LacksNone:
		return wire.Truncated, b.gone()
	case !b.hasPositionRoom(cmd, name, int(count)) && (!b.makeRoom(name.gateway) || !b.hasPositionRoom(cmd, name, int(count))):
		return wire.Refused, 0
	}
	ref := b.makePosition(name, p, start)
	if p.Share.Count != 0 {
		b.takeShare(ref, p)
		oldest, _ := b.startFor(p.Prefix, wire.Place{})
		for index := range count {
			if index != name.index {
				b.makePosition(name.withIndex(index), p, oldest)
			}
		}
	}
	return wire.OK, start.After
}

func (b *Broker) makePosition(name consumerName, p *wire.Position, start wire.Place) flat.Ref {
	c := consumer{consumerName: name, prefix: string(p.Prefix), owner: string(b.entry.Command.Name), position: start.After, updated: b.entry.Time}
	c.shares, c.untold = p.Share.Count, p.Untold
	if b.entry.Format >= wire.Format2 {
		c.created, b.changes.position = b.entry.At, b.entry.At
	}
	if b.entry.Format < wire.Format5 {
		c.waiver = b.firstWaiver(&c, start.Accepted)
	} else {
		c.accepted = start.Accepted
	}
	b.countWaiting(c.gateway, -1)
	ref := b.consumers.add(c)
	b.showPosition(ref)
	b.excuseNewcomer(ref)
	b.countWaiting(c.gateway, +1)
	return ref
}

// hasPositionRoom reports whether the running command's credential may make so many positions.
func (b *Broker) hasPositionRoom(cmd *wire.Command, name consumerName, count int) bool {
	had, ofSessions := b.consumers.owned(string(cmd.Name))
	all, owned, most := b.consumers.len()+count, had+count, MaxOwnedConsumers
	if b.entry.Format < wire.Format2 {
		return all <= MaxOwnedConsumers
	}
	if cmd.Gateway {
		most = MaxGatewayConsumers
	}
	if name.gateway != "" && b.entry.Format >= wire.Format4 {
		most += ofSessions
		if name.ofSession() {
			most = owned - count - ofSessions + maxSessionPositions
		}
	}
	limit := min(b.limits.Of(capacity.Positions), MaxConsumers)
	shared := lessReserve(limit) // the rest is only for a credential's first
	if b.entry.Format < wire.Format5 {
		shared = limit / 2
	}
	return owned == 1 && all <= limit || owned <= most && all <= shared
}

func (b *Broker) noteDeletion(name consumerName) {
	if name.gateway == "" {
		b.lineage.NoteDeletion(name.name)
	}
	if b.entry.Format >= wire.Format2 {
		*b.changes.deletion(name), b.changes.position = b.entry.At, b.entry.At
	}
}

// dropConsumer deletes the first position of a name, and any other shares, and notes that for commands which come late.
func (b *Broker) dropConsumer(ref flat.Ref) {
	gone := b.removeConsumer(ref)
	b.noteDeletion(gone.consumerName)
	if b.entry.Format >= wire.Format2 {
		b.changes.abandon(&gone)
	}
	if b.entry.Format < wire.Format2 && b.consumers.slowestOf([]byte(gone.prefix)) == nil {
		// Topics that the sweep took for covered may not be any longer.
		b.retention.sweep = sweep{}
	}
}

// removeConsumer is dropConsumer without the notes.
func (b *Broker) removeConsumer(ref flat.Ref) (gone consumer) {
	gone = *b.consumers.at(ref)
	b.entry.Fold(xxh3.HashString(gone.name), uint64(b.entry.At))
	b.dropShares(&gone)
	b.kafka.Drop(gone.kafkaSource(), gone.name)
	b.listPosition(ref)
	b.countWaiting(gone.gateway, -1)
	b.consumers.remove(ref)
	b.countWaiting(gone.gateway, +1)
	b.beginHold(gone.gateway)
	return gone
}

// dropNamed deletes the position that an operator names: a shared name, or with
// an owner also a gateway's. It spares one that the operator cannot have seen.
func (b *Broker) dropNamed(name, owner string) error {
	ref := b.consumers.find(consumerName{gateway: owner, name: name})
	if ref == 0 {
		ref = b.consumers.find(consumerName{name: name})
	}
	if ref == 0 {
		return ErrNoConsumer
	}
	if c := b.consumers.at(ref); owner != "" && c.owner != owner || b.entry.Unseen(c.created) {
		return ErrNoConsumer
	}
	b.dropConsumer(ref)
	return nil
}
