package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"

	"corvale.example/harrowgate/internal/proto/kafka"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// kafkaHistory is what the log and the coordinators have said of the consumer group.
type kafkaHistory struct {
	generations map[string]int32     // the latest of each coordinator, by the start of its members' ids
	fetched     map[wire.Commit]bool // the records that the log has noted
	holder      uint64
	shares      [kafkaShares]struct {
		holder, serial      uint64 // of the last commit
		committed, position wire.Commit
		highest             wire.Commit // that was ever committed
		start               wire.Commit // of the position
		rewound             bool        // the last commit went back, in format 6
	}
}

func (g *kafkaGroup) recordsOf(share uint16, after, through wire.Commit) []*write {
	return g.w.oracle.kafkaRecords(int(share), after, through)
}

// mayBeGone reports whether the cluster may have released or discarded a record of the topic above a number.
func (g *kafkaGroup) mayBeGone(after wire.Commit) bool {
	o := g.w.oracle
	return slices.ContainsFunc(o.between([]byte(kafkaTopic.Prefix), after, o.lastRecord()), func(wr *write) bool { return wr.read || wr.discarded != 0 })
}

func (g *kafkaGroup) learnGeneration(joined *kmsg.JoinGroupResponse) {
	coordinator, _, _ := strings.Cut(joined.MemberID, "-")
	g.generations[coordinator] = joined.Generation
	g.w.count("kafka: rebalance of several members", uint64(wire.Flag(len(joined.Members) > 1, 1)))
}

// checkAssignment returns the shares of an assignment, which must be from the leader of the member's own generation.
func (m *kafkaMember) checkAssignment(assignment []byte) []byte {
	if len(assignment) == 0 || assignment[0] != byte(m.generation) {
		m.w.failf("a Kafka client of generation %d was assigned %v", m.generation, assignment)
	}
	return assignment[1:]
}

func (g *kafkaGroup) checkAdmission(member string, generation int32, code kafka.Code) {
	coordinator, _, _ := strings.Cut(member, "-")
	if latest := g.generations[coordinator]; generation != latest && code == 0 {
		g.w.failf("a Kafka client of generation %d may commit in generation %d", generation, latest)
	}
}

// learn follows a command in the log, and checks its answer.
func (g *kafkaGroup) learn(e vsr.Entry, cmd *wire.Command, frame wire.Frame) {
	var m wire.KafkaRequest
	var a wire.KafkaAnswer
	if m.Decode(cmd.Body) != nil || a.Decode(frame.Body()) != nil {
		g.w.failf("op %d has a Kafka request or answer that is malformed", e.Op)
	}
	if g.w.count("kafka: "+a.Result.String(), 1); a.Result != wire.OK {
		return
	}
	if m.Take {
		g.holder = m.Holder
	}
	switch m.Op {
	case wire.KafkaOffsets:
		for share, s := range g.shares {
			if s.serial != 0 && a.Items[share].After != s.committed {
				g.w.failf("op %d gives Kafka partition %d the offset %d, after a commit of %d", e.Op, share, a.Items[share].After, s.committed)
			}
		}
	case wire.KafkaFetched:
		for _, item := range m.Items {
			for _, wr := range g.recordsOf(item.Share, item.After, item.Through) {
				g.fetched[wr.commit] = true
			}
		}
	case wire.KafkaCommit:
		if m.Holder != g.holder {
			g.w.failf("op %d takes a Kafka commit from a coordinator that has been replaced", e.Op)
		}
		for i, item := range m.Items {
			if s := &g.shares[item.Share]; a.Items[i].Result != wire.OK {
				g.w.count("kafka: commit refused", 1)
			} else if s.holder == m.Holder && m.Serial <= s.serial {
				g.w.count("kafka: late copy of a commit", 1)
			} else {
				s.rewound = item.Through < s.committed && m.Client != 0
				s.holder, s.serial, s.committed, s.highest = m.Holder, m.Serial, item.Through, max(s.highest, item.Through)
			}
		}
	}
}

// checkPosition requires that a share's position has passed only records that were both fetched and committed, or may be released.
// After a commit that goes back, it must hold the later records again.
func (g *kafkaGroup) checkPosition(p *broker.Consumer) {
	s := &g.shares[p.Share.Index]
	for _, wr := range g.recordsOf(p.Share.Index, s.position, p.Position) {
		if !wr.read && (!g.fetched[wr.commit] || wr.commit > s.highest) {
			g.w.failf("the position of Kafka partition %d passed over record %d, which is unread", p.Share.Index, wr.commit)
		}
	}
	if s.rewound {
		for _, wr := range g.recordsOf(p.Share.Index, s.committed, p.Position) {
			if g.fetched[wr.commit] && wr.commit > s.start {
				g.w.failf("Kafka partition %d has gone back to %d, and does not hold record %d", p.Share.Index, s.committed, wr.commit)
			}
		}
	}
	s.start = cmp.Or(s.start, p.Position)
	g.w.count("kafka: position lowered", uint64(wire.Flag(p.Position < s.position, 1)))
	g.w.count("kafka: idle partition's position raised", uint64(wire.Flag(s.position != 0 && p.Position > max(s.position, s.highest), 1)))
	s.position = p.Position
}

// finish requires that the group ceases to hold any record, also in partitions that have none.
func (g *kafkaGroup) finish() {
	if g == nil {
		return
	}
	end := g.w.oracle.lastRecord()
	g.w.await(healLimit, func() string {
		for share, s := range g.shares {
			if held := g.w.oracle.between([]byte(kafkaTopic.Prefix), s.position, end); len(held) > 0 {
				return fmt.Sprintf("Kafka partition %d holds record %d", share, held[0].commit)
			}
		}
		return ""
	})
	g.stopped = true
}
