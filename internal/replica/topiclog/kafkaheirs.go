package topiclog

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/offsets"
)

// This file has rule.KafkaFollowsParent.
//
// A Kafka consumer group reads the records from before a split in the parent's partitions. If the parent loses them, only the
// child has those of its gateways. So the group's position in the child stays before the first that the group has yet to commit
// in the parent. Its offsets in the child's own partitions go ahead meanwhile. Edges bring the news from the parent.

// nextHeir finds a position that waits for the parent, or would have to if the one in the parent went back.
func (k *kafkaCall) nextHeir() {
	for i, g := range k.st.kafka.From(k.Serial) {
		first := k.position(g.Name, 0)
		if first == 0 || k.st.consumers.at(first).kafkaSource() != g.Source {
			continue
		}
		l := k.st.release.ledger
		depends := min(l.prefix([]byte(g.Prefix)).oldest, l.swept+1) <= k.origin() // a record from before the split may remain
		for index, s := range g.Shares {
			depends = depends || k.st.consumers.pool.At(k.position(g.Name, uint16(index))).position < s.Position
		}
		if depends {
			k.answer.Heir = &wire.KafkaHeir{Owner: g.Owner, Prefix: g.Prefix, Name: g.Name, Made: k.st.consumers.at(first).created, Next: k.Serial + uint64(i) + 1}
			k.listPositions(g)
			return
		}
	}
}

func (k *kafkaCall) listPositions(g *offsets.Group) {
	for index, s := range g.Shares {
		at := k.st.consumers.pool.At(k.position(g.Name, uint16(index))).position
		k.answer.Items = append(k.answer.Items, wire.KafkaPlace{Result: wire.OK, Place: k.st.lineage.Views().Place(at), Bound: max(at, s.Position)})
	}
}

func (k *kafkaCall) listProgress() {
	for index, s := range k.group(k.Name).Shares {
		at := k.st.consumers.pool.At(k.position(k.Name, uint16(index))).position
		k.answer.Items = append(k.answer.Items, wire.KafkaPlace{Result: wire.OK, Place: k.st.lineage.Views().Place(s.Position), Bound: at})
	}
}

// overtaken reports whether another kind of reader has advanced a share's position over log from before one of this group's splits.
// Such a reader gets the moved gateways' records from the child, so that position does not say that anybody has had them.
// The consumer group's offset therefore stays where it was, until takeBack.
func (k *kafkaCall) overtaken(name string, index uint16) bool {
	own := k.st.host.Ownership()
	_, split := own.Map.LastSplit(own.Group)
	if !k.AwaitsParent || k.made || split <= k.origin() {
		return false
	}
	var reached wire.Commit
	if g, found := k.st.kafka.Find(k.source, name); found {
		reached = g.Shares[index].Position
	}
	c := k.st.consumers.at(k.position(name, index))
	return max(reached, k.origin()) < min(split, c.position) && !c.neverHeld() && !k.firstHeld[index]
}

// takeBack moves overtaken shares, and their positions, to the number through which every gateway's records have been read.
func (k *kafkaCall) takeBack() {
	own, g := k.st.host.Ownership(), k.group(k.Name)
	if count, _ := own.Map.LastSplit(own.Group); uint64(count) > k.Serial {
		k.answer.Result = wire.RetryLater // the edge has not asked every child
		return
	}
	for _, item := range k.Items {
		if !k.overtaken(k.Name, item.Share) {
			continue
		}
		s, at := &g.Shares[item.Share], k.st.consumers.pool.At(k.position(k.Name, item.Share)).position
		to := max(s.Position, k.origin(), k.st.lineage.Skips().Shared(min(at, item.Through)), wire.BeforeRecords)
		if to < at && !k.canHold(to) {
			k.answer.Result = wire.Truncated
			return
		}
		*s = s.At(min(to, at))
	}
	k.changed = append(k.changed, g)
}

func (k *kafkaCall) passed() {
	g := k.group(k.Name)
	for _, item := range k.Items {
		if k.positionAfter(g, item) != k.st.consumers.pool.At(k.position(g.Name, item.Share)).position {
			k.changed = append(k.changed, g)
			return
		}
	}
}

// positionAfter returns where the command leaves the position of an item's share, given the group as it has decided it.
func (k *kafkaCall) positionAfter(g *offsets.Group, item wire.KafkaItem) wire.Commit {
	c, own := k.st.consumers.at(k.position(g.Name, item.Share)), g.Shares[item.Share].Position
	switch {
	case k.Op != wire.KafkaTakeBack && k.overtaken(g.Name, item.Share):
		return c.position
	case k.Op == wire.KafkaPassed && item.Through < k.origin():
	case k.Op != wire.KafkaPassed && k.AwaitsParent && c.position < k.origin():
		return c.position
	default:
		return own
	}
	to := min(own, k.st.lineage.Skips().Shared(item.Through))
	if to >= c.position {
		return to
	}
	// The parent's position has gone back. This one follows as far as it can hold records, unless another kind of
	// reader has taken it, or it would forget a loss.
	to = max(to, k.st.release.ledger.prefix([]byte(k.Prefix)).released, wire.BeforeRecords)
	if to >= min(c.position, k.origin()) || c.holder != g.Holder || k.mayHaveLost(g, item.Share) || !k.canHold(to) {
		return c.position
	}
	return to
}
