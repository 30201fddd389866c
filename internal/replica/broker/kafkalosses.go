package broker

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/offsets"
)

// This file has the rules of format 6 for Kafka consumer groups that meet records which are gone.
//
// Every client is told of a loss, and its edge then leads it back to the records that remain. A fetch names no group,
// so each of the credential's groups remembers the refusal until the client is back, and records the loss when that is passed.

// kafkaLossShown is how long a position counts as truncated after its group has passed over a loss.
const kafkaLossShown = 24 * time.Hour

// changeRefusals replaces the refusals of each item's share, in all of the credential's groups.
func (k *kafkaCall) changeRefusals(change func(item int, s offsets.Share) offsets.Refusals) {
	for _, g := range k.groups() {
		news := false
		for i, item := range k.Items {
			s := &g.Shares[item.Share]
			if next := change(i, *s); !slices.Equal(next, s.Refusals) {
				s.Refusals, news = next, true
			}
		}
		if news {
			k.changed = append(k.changed, g)
		}
	}
}

func (k *kafkaCall) refused() {
	k.changeRefusals(func(i int, s offsets.Share) offsets.Refusals {
		return s.Refusals.Add(k.Connection, min(k.Items[i].After, k.b.commit))
	})
}

// returned ends the refusals of a connection whose client has reset its offset, at its edge or by a commit.
func (k *kafkaCall) returned() {
	groups := k.groups()
	for _, item := range k.Items {
		result := wire.NotFound
		if item.Marks&wire.KafkaReset != 0 || slices.ContainsFunc(groups, func(g *offsets.Group) bool {
			r, _ := g.Shares[item.Share].Refusals.Find(k.Connection)
			return r.Reset
		}) {
			result = wire.OK
		}
		k.answer.Items = append(k.answer.Items, wire.KafkaPlace{Result: result})
	}
	k.changeRefusals(func(i int, s offsets.Share) offsets.Refusals {
		if k.answer.Items[i].Result != wire.OK {
			return s.Refusals
		}
		return s.Refusals.Without(k.Connection)
	})
}

// noteJumps follows the beginning of a read.
func (k *kafkaCall) noteJumps() {
	k.changeRefusals(func(i int, s offsets.Share) offsets.Refusals {
		if after := k.Items[i].After; s.Position < after && after <= k.b.commit {
			return s.Refusals.Begin(after)
		}
		return s.Refusals
	})
}

// mayHaveJumped reports whether a member's commit may pass records that it skipped after a refusal, and that only
// another client has fetched. The members must then join again, which takes them back to the group's offsets.
func (k *kafkaCall) mayHaveJumped(g *offsets.Group) bool {
	return k.Member && slices.ContainsFunc(k.Items, func(item wire.KafkaItem) bool {
		s := g.Shares[item.Share]
		through := k.meant(&s, item)
		return through > s.Position && s.Refusals.Jumped(through)
	})
}

// formerMemberMayHaveJumped is the same for a commit that names no member, in a group that is read by members. aiokafka sends one before it rejoins.
func (k *kafkaCall) formerMemberMayHaveJumped(g *offsets.Group, s *offsets.Share, through wire.Commit) bool {
	return !k.Member && g.Joined && through > s.Position && s.Refusals.Passed(through)
}

// noteAsked follows a client's question for a group's offsets, and reports whether the group has changed.
// All members of a new coordinator begin at those offsets, so no earlier refusal can mislead them.
func (k *kafkaCall) noteAsked(g *offsets.Group) bool {
	if !k.Asked || k.b.consumers.at(k.position(k.Name, 0)).holder != k.Holder || g.AskedUnder == k.Holder && g.Joined == k.Member {
		return false
	}
	if g.AskedUnder != k.Holder {
		for index := range g.Shares {
			g.Shares[index].Refusals = nil
		}
	}
	g.AskedUnder, g.Joined = k.Holder, k.Member
	return true
}

// meant returns the number through which an item commits. KafkaJS answers a refusal by committing the name of one end.
// That leaves the group where it is, and meant marks those refusals in the share.
func (k *kafkaCall) meant(s *offsets.Share, item wire.KafkaItem) wire.Commit {
	stays := false
	switch {
	case !k.Member:
	case item.Marks&wire.KafkaLatest != 0:
		s.Refusals, stays = s.Refusals.Reset(0, s.Reach())
	case item.Marks&wire.KafkaEarliest != 0:
		s.Refusals, stays = s.Refusals.Reset(s.Committed, s.Reach())
	}
	if stays {
		return s.Committed
	}
	return item.Through
}

// mayHaveLost reports whether records of the prefix above a share's position have been released or discarded since it was made.
func (k *kafkaCall) mayHaveLost(g *offsets.Group, index uint16) bool {
	c := k.b.consumers.at(k.position(g.Name, index))
	return k.lacks(g, index, c.position) || k.b.discards.ReachBetween([]byte(k.Prefix), c.accepted, none) > c.position
}

// canHold reports whether a position that went back to a number would hold every later record that can still be read.
// A release is final, though the log keeps the record for a while. It also refuses a number before the oldest record, if some after it are gone.
func (k *kafkaCall) canHold(after wire.Commit) bool {
	l, floor := k.b.release.ledger, k.b.Floor()
	s := search{scope: scope{prefix: k.Prefix}, after: after, floor: none}
	if oldest := l.prefix([]byte(k.Prefix)).oldest; after >= min(floor, oldest-1) {
		s.after = max(after, floor)
	}
	if s.after >= k.b.release.bound.commit { // the sweep has released nothing above here, and discarded records cannot be read
		s.accepted = l.lastDiscard
	}
	return k.b.lacks(s) == logread.LacksNone
}

// rewindConsumer lowers a position, which then counts as new.
func (b *Broker) rewindConsumer(ref flat.Ref, to wire.Commit) {
	b.consumers.change(ref, func(c *consumer) { c.position, c.acceptance = to, acceptance{} })
	b.consumers.advance(ref, to, b.time) // which puts it in order among its prefix's positions
	b.excuseNewcomer(ref)
}

// listStragglers completes the answer to a commit after which a group has committed every record that was fetched.
// A position holds its whole prefix, so a share without records may still hold the other shares'. The edge moves it past them.
func (k *kafkaCall) listStragglers(g *offsets.Group) {
	var newest wire.Commit
	for _, s := range g.Shares {
		if s.Newest > s.Position {
			return
		}
		newest = max(newest, s.Newest)
	}
	if k.b.format < wire.Format6 || !slices.ContainsFunc(g.Shares, func(s offsets.Share) bool { return s.Reach() < newest }) {
		return
	}
	for _, s := range g.Shares {
		place := wire.KafkaPlace{Result: wire.OK}
		if s.Reach() < newest {
			place = wire.KafkaPlace{Result: wire.Gap, Place: k.b.views.Place(s.Reach()), Bound: newest}
		}
		k.answer.Items = append(k.answer.Items, place)
	}
}

// kafkaLosses returns a test of whether a position's consumer group has lately passed over a loss. Any goroutine may use it.
func (b *Broker) kafkaLosses() func(*consumer) bool {
	table, now := b.kafka.Clone(), b.time
	return func(c *consumer) bool {
		loss := table.Loss(c.kafkaSource(), c.name, c.index)
		return loss.Through != 0 && now-loss.At < kafkaLossShown
	}
}
