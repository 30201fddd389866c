package sim

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// This file is a Kafka consumer group in a cluster that is being split, with its oracle. It has one member, which reads each
// group's partitions at a pace of their own, and edges that tell each child how far it has come in the parent.

const kafkaHeirsHolder = 1 << 63

type kafkaHeirs struct {
	*kafkaGroup
	serial uint64
	native nativeTurns
	groups [mostSplits + 2]struct {
		resting time.Duration // its partitions are not read until then
		shares  [kafkaShares]struct {
			place    wire.Commit // the member's
			highest  wire.Commit // that the log has taken a commit of
			position wire.Commit
		}
	}
}

func (c *cluster) addKafkaHeirs(seed uint64) {
	w := c.first()
	h := &kafkaHeirs{kafkaGroup: w.newKafkaGroup(seed), native: nativeTurns{occur: seed%2 == 0, had: map[writtenAt]bool{}}}
	w.kafka, c.kafka = nil, h
	w.self.every(30*ms, func() { h.read(pick(h.dice, c.groups...)) })
	w.self.every(60*ms, func() { h.relay(pick(h.dice, c.groups...)) })
}

// call sends a request to a group through any edge. Only a success is followed up.
func (h *kafkaHeirs) call(g *World, m wire.KafkaRequest, then func(*wire.KafkaAnswer)) {
	e := pick(h.dice, g.edges...)
	if e.proc.dead || e.core.Uplink.Ready(e.proc.Now()) != nil || e.core.Uplink.Format() < wire.Format8 {
		return
	}
	m.Shares, m.Prefix, m.AwaitsParent = kafkaShares, kafkaTopic.Prefix, true
	h.send(e, &m, func(a *wire.KafkaAnswer) {
		switch a.Result {
		case wire.OK:
			then(a)
		case wire.Fenced:
			if h.native.began() {
				h.groups[g.index].shares[0].place = 0 // it joins again
			}
		case wire.Truncated:
			if !h.native.began() {
				g.failf("a Kafka consumer group was refused, though no native reader has had its position")
			}
			g.count("kafka: refused after a native reader", 1)
			h.nativeTurn(pick(h.dice, h.w.cluster.groups...), true)
		}
	})
}

func (w *World) origin() wire.Commit {
	if split := w.cluster.owners.SplitOf(w.index); split != nil {
		return split.At
	}
	return 0
}

func (o *oracle) kafkaRecords(share int, after, through wire.Commit) []*write {
	return slices.DeleteFunc(o.between([]byte(kafkaTopic.Prefix), after, through), func(wr *write) bool {
		return !wire.Share{Index: uint16(share), Count: kafkaShares}.Has([]byte(wr.device.cred.name))
	})
}

// read fetches from a group's partitions, and commits that.
func (h *kafkaHeirs) read(g *World) {
	own := &h.groups[g.index]
	if h.chance(0.03) {
		own.resting = h.w.now + pick(h.dice, 300*ms, time.Second, 4*time.Second)
	}
	if _, split := g.cluster.owners.LastSplit(g.index); h.native.occur && !h.w.healed && own.shares[0].position < split && h.chance(0.3) {
		h.nativeTurn(g, h.chance(0.5))
	}
	if h.native.occur && !h.w.healed && g.cluster.owners.Version() == 0 && own.shares[0].place != 0 {
		return // so that it has a backlog at the split
	}
	if h.w.now < own.resting || g.oracle.positions[crewName] == 0 { // the clerks' oracle lets nothing be released before they begin
		return
	}
	if own.shares[0].place == 0 {
		h.call(g, wire.KafkaRequest{Op: wire.KafkaOffsets, Take: true, Holder: kafkaHeirsHolder, Name: kafkaPosition}, func(a *wire.KafkaAnswer) {
			if slices.ContainsFunc(a.Items, isOvertaken) {
				h.takeBack(g)
				return
			}
			for share := range own.shares {
				own.shares[share].place = a.Items[share].After
			}
		})
		return
	}
	_, head := g.oracle.reference.Applied()
	var items []wire.KafkaItem
	for share, s := range own.shares {
		item := wire.KafkaItem{Share: uint16(share), After: s.place, Through: head}
		records := g.oracle.kafkaRecords(share, max(s.place, g.origin()), head)
		if most := 1 + h.dice.IntN(8); len(records) > most && !h.w.healed {
			records, item.Through = records[:most], records[most-1].commit
		}
		if len(records) > 0 {
			item.Last = records[len(records)-1].commit
		}
		items = append(items, item)
	}
	h.call(g, wire.KafkaRequest{Op: wire.KafkaFetched, Items: items}, func(*wire.KafkaAnswer) {
		var commits []wire.KafkaItem
		for share, item := range items {
			s := &own.shares[share]
			if s.place = max(s.place, item.Last); h.chance(0.1) {
				if had := g.oracle.kafkaRecords(share, g.origin(), s.place); len(had) > 0 { // it seeks back
					s.place = pick(h.dice, had...).commit - 1
				}
			}
			commits = append(commits, wire.KafkaItem{Share: item.Share, Through: s.place})
		}
		h.serial++
		h.call(g, wire.KafkaRequest{Op: wire.KafkaCommit, Holder: kafkaHeirsHolder, Serial: h.serial, Name: kafkaPosition, Items: commits}, func(a *wire.KafkaAnswer) {
			if slices.ContainsFunc(a.Items[:len(commits)], func(p wire.KafkaPlace) bool { return isOvertaken(p) || p.Result == wire.Gap }) {
				own.shares[0].place = 0
			}
		})
	})
}

// relay does for a child what kafkadoor does, with its ancestors' oracles in place of searches.
func (h *kafkaHeirs) relay(child *World) {
	var splits []*wire.GroupSplit
	for s := h.w.cluster.owners.SplitOf(child.index); s != nil; s = h.w.cluster.owners.SplitOf(s.Parent) {
		splits = append(splits, s)
	}
	if len(splits) == 0 {
		return
	}
	h.call(child, wire.KafkaRequest{Op: wire.KafkaNextHeir}, func(listed *wire.KafkaAnswer) {
		if listed.Heir != nil {
			h.askAncestors(child, splits, wire.KafkaRequest{Op: wire.KafkaPassed, Name: listed.Heir.Name, Serial: uint64(listed.Heir.Made)})
		}
	})
}

// askAncestors completes a request with what the parents of some splits say, the latest first, and sends it.
func (h *kafkaHeirs) askAncestors(child *World, splits []*wire.GroupSplit, m wire.KafkaRequest) {
	if len(splits) == 0 {
		h.call(child, m, func(*wire.KafkaAnswer) {})
		return
	}
	split, parent := splits[0], h.w.cluster.groups[splits[0].Parent]
	h.call(parent, wire.KafkaRequest{Op: wire.KafkaPositions, Name: m.Name}, func(a *wire.KafkaAnswer) {
		m.Items = slices.Clone(m.Items)
		for share, position := range a.Items {
			if share == len(m.Items) {
				m.Items = append(m.Items, wire.KafkaItem{Share: uint16(share), Through: max(position.After, split.At)})
			}
			if unread := parent.oracle.kafkaRecords(share, max(position.After, parent.origin()), split.At); len(unread) > 0 {
				m.Items[share].Through = unread[0].commit - 1
			}
		}
		h.askAncestors(child, splits[1:], m)
	})
}

// learn follows a command in a group's log.
func (h *kafkaHeirs) learn(g *World, cmd *wire.Command, frame wire.Frame) {
	var m wire.KafkaRequest
	var a wire.KafkaAnswer
	if m.Decode(cmd.Body) != nil || a.Decode(frame.Body()) != nil {
		g.failf("a Kafka request or its answer is malformed")
	}
	if (m.Op == wire.KafkaOffsets || m.Op == wire.KafkaCommit) && !h.native.began() && slices.ContainsFunc(a.Items, isOvertaken) {
		g.failf("a Kafka share counts as overtaken, though no native reader has had its position")
	}
	for share, item := range a.Items {
		if m.Op == wire.KafkaOffsets && item.Result == wire.OK {
			h.requireHad(g, "offset", share, g.origin(), item.After, 0)
		}
	}
	for i, item := range m.Items {
		if s := &h.groups[g.index].shares[item.Share]; m.Op == wire.KafkaCommit && a.Result == wire.OK && a.Items[i].Result == wire.OK {
			s.highest = max(s.highest, item.Through)
		} else if m.Op == wire.KafkaCommit && a.Result == wire.OK && a.Items[i].Result == wire.Gap && !h.native.began() { // it has not fetched what a native reader read
			g.failf("a Kafka client that had fetched everything was refused its commit of %d", item.Through)
		}
	}
}

// checkPosition requires that a position has passed no record which is uncommitted in the group that stored it, unless that may be released.
func (h *kafkaHeirs) checkPosition(g *World, p *broker.Consumer) {
	share := int(p.Share.Index)
	s := &h.groups[g.index].shares[share]
	if p.Position < g.origin() && s.highest > g.origin() {
		g.count("kafka: position waits for the parent's", 1)
	}
	if p.Position < min(s.position, g.origin()) {
		g.count("kafka: position went back with the parent's", 1)
	}
	h.requireHad(g, "position", share, s.position, p.Position, h.native.highest[g.index][share])
	s.position = p.Position
}

// requireHad checks a stretch that has been passed. The records of other groups' gateways may be unread through a number.
func (h *kafkaHeirs) requireHad(g *World, what string, share int, after, through, othersThrough wire.Commit) {
	for _, wr := range g.oracle.kafkaRecords(share, after, through) {
		writer := g.cluster.owners.Writer(g.index, wr.commit)
		had := wr.commit <= h.groups[writer].shares[share].highest || h.native.had[writtenAt{writer, wr.commit}] || wr.commit <= othersThrough && !g.serves(wr)
		if !had && !wr.read && wr.discarded == 0 && !g.oracle.inheritedForOthers(wr) {
			g.failf("the %s of Kafka share %d passed over record %d, which is uncommitted in group %d", what, share, wr.commit, writer)
		}
	}
}

// finish requires that the consumer group ceases to hold any record in any group.
func (h *kafkaHeirs) finish() {
	h.w.await(healLimit, func() string {
		for _, g := range h.w.cluster.groups {
			for share, s := range h.groups[g.index].shares {
				if held := g.oracle.between([]byte(kafkaTopic.Prefix), s.position, g.oracle.lastRecord()); len(held) > 0 {
					return fmt.Sprintf("Kafka share %d holds record %d in group %d", share, held[0].commit, g.index)
				}
			}
		}
		return ""
	})
	h.stopped = true
}
