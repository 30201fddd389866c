package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/session"
)

// With millions of gateways, half of applying a write is waiting for memory, and one core can wait for only a few addresses
// at a time. So the goroutine that decodes an entry ahead also scouts it: it finds each credential's receipt, and each
// write's topic. Those are only hints. Apply checks them, and decides everything in the log's order as it does without them.

// scoutFrom is how many receipts and topics there must be for scouting to pay. Fewer fit the processor's caches.
const scoutFrom = 1 << 19

// scouting is what Apply shares with the goroutine that scouts.
type scouting struct {
	latch flat.Latch // guards what follows, and which receipts and topics there are
	on    bool
}

// scoutScratch is for findReceipts.
type scoutScratch struct {
	hashes [groupSize]uint64
	refs   [groupSize]flat.Ref
}

// beginScouted is called before each entry. Its tables may be new, and may have become large.
func (b *Broker) beginScouted() {
	s := &b.scouting
	tablehook.Of(b.table).SetLatch(&s.latch)
	if !s.on && b.table.Remembered()+b.topicLog.TopicCount() >= scoutFrom {
		s.latch.Close()
		s.on = true
	}
}

// scout gives hints to the steps of an agenda, as far as Apply lets it.
func (b *Broker) scout(a *agenda) {
	s := &b.scouting
	for group := range slices.Chunk(a.steps, groupSize) {
		if !s.latch.Enter() {
			return
		}
		if a.scouted == 0 {
			a.numbering = b.topicLog.Prefetcher().Numbering()
		}
		on := s.on
		if on {
			a.scratch.findReceipts(b.table, group, a.summaries[a.scouted:])
			last := &group[len(group)-1]
			a.found = scoutTopics(b.topicLog.Prefetcher(), a.found, group, a.topics[len(a.found):last.FirstTopic+len(last.Submit.Writes)])
			a.scouted += len(group)
		}
		if s.latch.Leave(); !on {
			return
		}
	}
}

func (c *scoutScratch) findReceipts(clients *session.Table, group []apply.Step, summaries []summary) {
	var registering [groupSize]*summary
	n := 0
	for i := range group {
		if s := &group[i]; s.WellFormed && s.Submit.Session == 0 {
			registering[n], c.hashes[n], n = &summaries[i], flat.Hash(&s.Command.Key), n+1
		}
	}
	tablehook.Of(clients).ScoutReceipts(c.refs[:], c.hashes[:n])
	for i, ref := range c.refs[:n] {
		registering[i].Place = uint32(ref)
	}
}

// scoutTopics appends the topic of each of a group's writes, or 0. It is given the hashes of their names.
func scoutTopics(topics topiclog.Prefetcher, found []flat.Ref, group []apply.Step, hashes []uint64) []flat.Ref {
	found = topics.Guess(found, hashes)
	for i := range group {
		for j := range group[i].Submit.Writes {
			if ref := &found[group[i].FirstTopic+j]; !topics.IsNamed(*ref, group[i].Submit.Writes[j].Topic) {
				*ref = 0
			}
		}
	}
	return found
}
