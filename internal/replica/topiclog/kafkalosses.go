package topiclog

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/offsets"
)

// This file has the rules of format 6 for Kafka consumer groups that meet records which are gone.
//
// An error at a loss makes most clients skip to the end, or ends their program. So the
// readers of a consumer group get none. They go on with the records that remain, and the group records the loss.

// kafkaLossShown is how long a position counts as truncated after its group has passed over a loss.
const kafkaLossShown = 24 * time.Hour

// reads reports whether the call's client is among a group's readers.
func (k *kafkaCall) reads(g *offsets.Group) bool { return g.Readers.Has(k.st.entry.Format, k.Client) }

func (k *kafkaCall) recognize() {
	all := k.groups()
	read := slices.DeleteFunc(slices.Clone(all), func(g *offsets.Group) bool { return !k.reads(g) })
	unnamed, _ := k.st.kafka.Find(k.source, "")
	for _, item := range k.Items {
		result := wire.NotFound
		switch {
		case slices.ContainsFunc(read, func(g *offsets.Group) bool { return g.Shares[item.Share].Spans(item.After) }):
			result = wire.OK
		case len(read) > 0 || k.reads(unnamed):
			result = wire.Gap
		case len(all) > 0:
			result = wire.Conflict
		}
		var lowest wire.Commit
		for i, g := range all {
			if position := g.Shares[item.Share].Position; i == 0 || position < lowest {
				lowest = position
			}
		}
		standing := wire.KafkaPlace{Result: result, Bound: lowest}
		if item.After > 0 && item.After <= k.st.entry.Commit && !k.st.lineage.Skips().Holds(item.After) &&
			unnamed.Shares[item.Share].Covers(offsets.Span{After: item.After - 1, Through: item.After}) {
			standing.Place = k.st.lineage.Views().Place(item.After)
		}
		k.answer.Items = append(k.answer.Items, standing)
	}
}

// assigned keeps a member's id in the group without a name. A position would hold the log for a member that never commits.
func (k *kafkaCall) assigned() {
	if g, _ := k.st.kafka.Find(k.source, ""); !k.reads(g) {
		g = g.Clone()
		g.Readers = g.Readers.With(k.st.entry.Format, k.Client)
		k.changed = append(k.changed, g)
	}
}

// mayHaveLost reports whether records of the prefix above a share's position have been released or discarded since it was made.
func (k *kafkaCall) mayHaveLost(g *offsets.Group, index uint16) bool {
	c, position := k.st.consumers.at(k.position(g.Name, index)), g.Shares[index].Position
	return k.lacks(g, index, position) || k.st.discards.ReachBetween([]byte(k.Prefix), c.accepted, none) > position
}

// canHold reports whether a position that went back to a number would hold every later record that can still be read.
// A release is final, though the log keeps the record for a while. It also refuses a number before the oldest record, if some after it are gone.
func (k *kafkaCall) canHold(after wire.Commit) bool {
	l, floor := k.st.release.ledger, k.st.Floor()
	s := search{Scope: Scope{prefix: k.Prefix}, after: after, floor: none}
	if oldest := l.prefix([]byte(k.Prefix)).oldest; after >= min(floor, oldest-1) {
		s.after = max(after, floor)
	}
	if s.after >= k.st.release.bound.commit { // the sweep has released nothing above here, and discarded records cannot be read
		s.accepted = l.lastDiscard
	}
	return k.st.lacks(s) == logread.LacksNone
}

// rewindConsumer lowers a position, which then counts as new.
func (st *State) rewindConsumer(ref flat.Ref, to wire.Commit) {
	st.consumers.change(ref, func(c *consumer) { c.position, c.acceptance = to, acceptance{} })
	st.consumers.advance(ref, to, st.entry.Time) // which puts it in order among its prefix's positions
	st.markNewNotTruncated(ref)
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
	if !k.st.entry.Format.Has(rule.KafkaStragglers) || !slices.ContainsFunc(g.Shares, func(s offsets.Share) bool { return s.Reach() < newest }) {
		return
	}
	for _, s := range g.Shares {
		place := wire.KafkaPlace{Result: wire.OK}
		if s.Reach() < newest {
			place = wire.KafkaPlace{Result: wire.Gap, Place: k.st.lineage.Views().Place(s.Reach()), Bound: newest}
		}
		k.answer.Items = append(k.answer.Items, place)
	}
}

// kafkaLosses returns a test of whether a position's consumer group has lately passed over a loss. Any goroutine may use it.
func (st *State) kafkaLosses() func(*consumer) bool {
	table, now := st.kafka.Clone(), st.entry.Time
	return func(c *consumer) bool {
		loss := table.Loss(c.kafkaSource(), c.name, c.index)
		return loss.Through != 0 && now-loss.At < kafkaLossShown
	}
}
