package topiclog

import (
	"errors"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/capacity"
	"corvale.example/harrowgate/internal/replica/logread"
)

// The limits on named positions. One more is refused.
const (
	MaxConsumers        = capacity.MaxGateways - 1 // in all, however far their limit grows
	MaxOwnedConsumers   = 1024                     // of one consumer or admin, and in all in format 1
	MaxGatewayConsumers = 16                       // of one gateway
	MaxGatewayFilters   = 256                      // of one gateway, with those of ended MQTT subscriptions that makeRoom keeps
	// From format 4 on, those of a gateway's MQTT sessions are counted apart. Half may await their deletion.
	maxSessionPositions = 2 * wire.MaxMQTTClients * wire.MaxMQTTSubscriptions
)

// RunPosition runs a command of wire.KindPosition, and appends its answer unless out is nil.
func (st *State) RunPosition(out *[]byte) {
	var p wire.Position
	var c consumer
	rising, err := st.decodeRise(&p, &c)
	if rising != 0 && st.isPlainRise(&c, &p) {
		st.risePlainly(rising, &c, &p, out)
		return
	}
	if err != nil || p.Made != 0 && !st.entry.Format.Has(rule.LateCommandChecks) || st.entry.Format < p.Format() {
		st.entry.SkipMalformed(out)
		return
	}
	name := positionName(&st.entry.Command, &p)
	a := wire.Positioned{ID: p.ID}
	a.Result, a.Commit = st.movePosition(name, &p)
	if a.Result == wire.OK && p.Op != wire.PositionDelete {
		ref := st.consumers.find(name)
		st.noteUse(ref, &p)
		st.publishPosition(ref)
		st.describe(st.consumers.at(ref), &a, &p, st.entry.At)
	}
	if a.Result == wire.Fenced && p.Made == wire.MadeToOutbid {
		a.Holder = st.consumers.at(st.consumers.find(name)).holder
	}
	st.entry.Fold(xxh3.Hash(p.Name)+uint64(a.Result), uint64(a.Commit))
	if out != nil {
		if a.Result == wire.Fenced && p.Made == wire.MadeToLook && p.Op == wire.PositionAdvance && p.Commit == 0 {
			c := st.consumers.at(st.consumers.find(name))
			a.Result, a.Commit = wire.OK, c.position
			st.describe(c, &a, &p, st.entry.At)
		}
		st.describeRefusal(&a, &p)
		*out = a.Append(*out)
	}
}

// describe completes the answer to an operation that has succeeded at a commit number.
func (st *State) describe(c *consumer, a *wire.Positioned, p *wire.Position, at wire.Commit) {
	if p.Made != 0 {
		a.Made, a.Everywhere, a.Untold = c.made(), c.everywhere, c.untold
		a.View, a.Accepted, a.Answered = st.lineage.Views().At(c.position).ID, c.accepted, st.lineage.Views().Place(at)
	}
}

// describeRefusal gives a reader whose place is refused the one from which it can go on.
func (st *State) describeRefusal(a *wire.Positioned, p *wire.Position) {
	switch {
	case p.Made == 0 || st.lineage.Views().Len() == 0:
		return
	case a.Result == wire.Invalid && st.lineage.IsLost(p.Place()):
		lastLost := max(st.release.ledger.prefix(p.Prefix).released, st.discards.Reach(p.Prefix))
		a.Commit, a.Accepted = st.lineage.Views().Resume(p.Place(), st.lineage.Skips(), lastLost, st.release.moment(st.entry.At))
		a.Sure = p.View != 0 || st.lineage.Skips().Holds(p.Commit)
	case a.Result == wire.Truncated:
		_, lack := st.startFor(p.Prefix, p.Place())
		a.Commit, a.Accepted, a.Sure = p.Commit, st.release.moment(st.entry.At), lack == logread.Lacks && p.Share.Count <= 1
	default:
		return
	}
	a.Made, a.View, a.Answered = wire.MadeInFormat1, st.lineage.Views().At(max(a.Commit, wire.BeforeRecords)).ID, st.lineage.Views().Place(st.entry.At)
}

func (st *State) movePosition(name consumerName, p *wire.Position) (wire.Result, wire.Commit) {
	// A name's shares have all in common that is checked here, so the first stands for them.
	cmd, ref := &st.entry.Command, st.consumers.find(name.withIndex(0))
	var c consumer
	if ref != 0 {
		c = *st.consumers.at(ref)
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
		st.noteDeletion(name)
		if ref != 0 {
			st.dropConsumer(ref)
		}
		return wire.OK, 0
	case p.Commit >= st.entry.At || st.lineage.IsForeign(p.Commit) || st.lineage.IsLost(p.Place()):
		return wire.Invalid, 0
	case (ref == 0 || c.created > p.Made) && st.deletedSinceRestore(name, p):
		return wire.NotFound, 0
	case ref == 0 && p.Op == wire.PositionOpen:
		return st.addConsumer(name, p)
	case ref == 0 || p.Op != wire.PositionOpen && p.Made != 0 && c.created > p.Made:
		return wire.NotFound, 0
	case st.changesParent(&c, p):
		st.changePrefix(ref, p)
	case c.prefix != string(p.Prefix) || c.shares != p.Share.Count:
		return wire.Conflict, c.position
	}
	return st.usePosition(st.consumers.find(name), p)
}

// usePosition runs an operation on a position that exists, and is the one that it means.
func (st *State) usePosition(ref flat.Ref, p *wire.Position) (wire.Result, wire.Commit) {
	c := *st.consumers.at(ref)
	switch {
	case c.fences(p) && p.Op != wire.PositionOpen:
		return wire.Fenced, 0
	case p.GivesWayTo(c.holder, st.entry.Format):
		return wire.Fenced, 0 // or else each of the two readers would end the other, in different groups
	case c.fences(p) && st.takenSinceRestore(&c, p):
		return wire.Fenced, 0
	case c.fences(p) && c.heldAt > st.entry.Command.Heard:
		return wire.RetryLater, 0 // it may be a late copy, from the reader that the holder replaced
	case c.fences(p) && c.holder != 0 && c.created > st.entry.Command.Heard && st.entry.Format.Has(rule.ReopenAfterRestore):
		return wire.RetryLater, 0 // the same, where takeShare has dated the holder in a lost history
	case p.Op == wire.PositionAdvance:
		if c.gateway != "" {
			st.host.GatewayAdvanced(c.gateway, c.scope(), c.position, p.Commit, p.Unhanded)
		}
		st.advanceConsumer(ref, p.Place())
		if p.Commit > c.position && c.untold != p.Untold {
			st.consumers.change(ref, func(c *consumer) { c.untold = p.Untold })
		}
		return wire.OK, max(c.position, p.Commit)
	case p.Op == wire.PositionSettle:
		for index := range max(c.shares, 1) {
			st.consumers.change(st.consumers.find(c.withIndex(index)), func(c *consumer) { c.everywhere = true })
		}
		return wire.OK, c.position
	case c.fences(p):
		st.takeShare(ref, p)
	}
	st.reopened(ref)
	return wire.OK, c.position
}

// addConsumer makes a position, and any other shares of its name. Those start at the oldest record.
func (st *State) addConsumer(name consumerName, p *wire.Position) (wire.Result, wire.Commit) {
	cmd, count := &st.entry.Command, max(p.Share.Count, 1)
	start, lack := st.startFor(p.Prefix, p.Place())
	if since := st.heldSince(name.gateway, string(p.Prefix)); since != 0 && p.Commit == 0 && st.release.ledger.lostSince(p.Prefix, since, &st.discards) {
		start.After, start.Accepted = min(start.After, since), min(start.Accepted, since) // so that its reader meets the loss
	}
	switch {
	case *st.changes.deletion(name) > cmd.Heard:
		return wire.RetryLater, 0 // it might bring back a position that nobody will ever advance
	case *st.changes.deletion(name) > p.Made && p.Made != 0 && name.ofSession() && st.entry.Format.Has(rule.MQTTOpenKnowsDeletion):
		return wire.RetryLater, *st.changes.deletion(name) // so might a connection that has lost its session, and this has it check
	case st.host.LacksSubscription(name.name):
		return wire.Forbidden, 0
	case lack != logread.LacksNone:
		return wire.Truncated, st.highestReleased()
	case !st.hasPositionRoom(cmd, name, int(count), 0) && !st.hasPositionRoom(cmd, name, int(count), st.makeRoom(name.gateway)):
		return wire.Refused, 0
	}
	ref := st.makePosition(name, p, start)
	if p.Share.Count != 0 {
		st.takeShare(ref, p)
		oldest, _ := st.startFor(p.Prefix, wire.Place{})
		for index := range count {
			if index != name.index {
				st.makePosition(name.withIndex(index), p, oldest)
			}
		}
	}
	return wire.OK, start.After
}

func (st *State) makePosition(name consumerName, p *wire.Position, start wire.Place) flat.Ref {
	c := consumer{consumerName: name, prefix: string(p.Prefix), owner: string(st.entry.Command.Name), position: start.After, updated: st.entry.Time}
	c.shares, c.untold = p.Share.Count, p.Untold
	if st.entry.Format.Has(rule.LateCommandChecks) {
		c.created, st.changes.position = st.entry.At, st.entry.At
	}
	if !st.entry.Format.Has(rule.DatedLosses) {
		c.waiver = st.changes.firstWaiver(&c, start.Accepted)
	} else {
		c.accepted = start.Accepted
	}
	st.follows.countGateway(&st.consumers, c.gateway, -1)
	ref := st.consumers.add(c)
	st.publishPosition(ref)
	st.markNewNotTruncated(ref)
	st.follows.countGateway(&st.consumers, c.gateway, +1)
	return ref
}

// hasPositionRoom reports whether the running command's credential may make so many positions, beside those that makeRoom has kept.
func (st *State) hasPositionRoom(cmd *wire.Command, name consumerName, count, kept int) bool {
	had, ofSessions := st.consumers.owned(string(cmd.Name))
	all, owned, most := st.consumers.len()+count, had+count, MaxOwnedConsumers
	if !st.entry.Format.Has(rule.PositionQuotas) {
		return all <= MaxOwnedConsumers
	}
	if cmd.Gateway {
		most = min(MaxGatewayConsumers+kept, MaxGatewayFilters)
	}
	if name.gateway != "" && st.entry.Format.Has(rule.MQTTSessionPositions) {
		most += ofSessions
		if name.ofSession() {
			most = owned - count - ofSessions + maxSessionPositions
		}
	}
	limit := min(st.limits.Of(capacity.Positions), MaxConsumers)
	shared := lessReserve(limit) // the rest is only for a credential's first
	if !st.entry.Format.Has(rule.GrowingLimits) {
		shared = limit / 2
	}
	return owned == 1 && all <= limit || owned <= most && all <= shared
}

func (st *State) noteDeletion(name consumerName) {
	if name.gateway == "" {
		st.lineage.NoteDeletion(name.name)
	}
	if st.entry.Format.Has(rule.LateCommandChecks) {
		*st.changes.deletion(name), st.changes.position = st.entry.At, st.entry.At
	}
}

// dropConsumer deletes the first position of a name, and any other shares, and notes that for commands which come late.
func (st *State) dropConsumer(ref flat.Ref) {
	gone := st.removeConsumer(ref)
	st.noteDeletion(gone.consumerName)
	if st.entry.Format.Has(rule.LateCommandChecks) {
		st.changes.abandon(&gone)
	}
	if !st.entry.Format.Has(rule.ReleaseByTopic) && st.consumers.slowestOf([]byte(gone.prefix)) == nil {
		// Topics that the sweep took for covered may not be any longer.
		st.retention.sweep = sweep{}
	}
}

// removeConsumer is dropConsumer without the notes.
func (st *State) removeConsumer(ref flat.Ref) (gone consumer) {
	gone = *st.consumers.at(ref)
	st.entry.Fold(xxh3.HashString(gone.name), uint64(st.entry.At))
	st.dropShares(&gone)
	st.kafka.Drop(gone.kafkaSource(), gone.name)
	st.listPosition(ref)
	st.follows.countGateway(&st.consumers, gone.gateway, -1)
	st.consumers.remove(ref)
	st.follows.countGateway(&st.consumers, gone.gateway, +1)
	st.follows.begin(gone.gateway, st.entry.At)
	return gone
}

// DropPosition deletes the position that an operator names: a shared name, or with
// an owner also a gateway's. It spares one that the operator cannot have seen.
func (st *State) DropPosition(name, owner string) error {
	ref := st.consumers.find(consumerName{gateway: owner, name: name})
	if ref == 0 {
		ref = st.consumers.find(consumerName{name: name})
	}
	if ref == 0 {
		return ErrNoConsumer
	}
	if c := st.consumers.at(ref); owner != "" && c.owner != owner || st.entry.Unseen(c.created) {
		return ErrNoConsumer
	}
	st.dropConsumer(ref)
	return nil
}

// ErrNoConsumer is why DropPosition changed nothing.
var ErrNoConsumer = errors.New("no consumer has this name")
