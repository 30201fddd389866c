package broker

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/fates"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A group has its memory asked for together. It ends with groupSize commands or groupWrites writes.
const groupSize, groupWrites = 32, 128

// lookahead gives out commands, and before each group of them asks for the memory that they will need.
type lookahead struct {
	run
	next, prefetched int      // the steps before these have been given out, and prefetched
	summary          *summary // of the last that was given out

	// guesses has the likely topic, or 0, of each of the group's writes. The first is the run's write guessed.
	guesses []flat.Ref
	guessed int
	sure    bool            // they were scouted, so their names have been compared
	clients tablehook.Hooks // of the client table
	tags    flat.Lookups
	readers []uint64 // the hashes of the gateways that use their positions
	records []uint64 // those of the topics that confirmations or a review will look up
	logged  bool     // the commands are an entry's, so they may confirm fleet commands
	turned  int      // how many of the group's commands have needed their steps
}

// start begins an entry, with its agenda if it was decoded ahead.
func (a *lookahead) start(e *vsr.Entry, decoded *agenda) {
	a.logged = true
	if decoded == nil {
		a.next, a.prefetched = len(a.steps), len(a.steps)
		a.walk.Start(e)
		return
	}
	a.run, decoded.run, a.next, a.prefetched = decoded.run, a.run, 0, 0
	decoded.recycle()
}

// over is start for commands that are in no entry.
func (a *lookahead) over(commands []byte) {
	a.walk.Over(commands, 1, math.MaxUint64)
	a.next, a.prefetched, a.logged = len(a.steps), len(a.steps), false
}

// next moves b.entry.Step to the next command, if there is one.
func (b *Broker) next() bool {
	a := &b.ahead
	if a.next == a.prefetched {
		if a.next == len(a.steps) {
			if len(a.walk.Rest()) == 0 {
				return false
			}
			a.fill(groupWrites, a.logged, b.revocations.Newest())
			if a.next, a.prefetched = 0, 0; len(a.steps) == 0 {
				return false
			}
		}
		b.scouting.latch.Pause()
		b.prefetchGroup()
	}
	b.entry.Step, a.summary = &a.steps[a.next], &a.summaries[a.next]
	a.next++
	return true
}

// turnToStep comes before a command is applied from its step.
func (a *lookahead) turnToStep() {
	if a.turned++; a.summary.plain {
		flat.FetchSlice(a.steps[a.next-1:][:1])
		flat.Fetch(&a.writes[a.summary.firstTopic])
	}
	a.clients.LikelyReceipt(flat.Ref(a.summary.Place))
}

// keysOfPart returns those of the running fleet request's names, and perhaps more.
func (a *lookahead) keysOfPart() []wire.Key { return a.keys[a.summary.firstKey:] }

// knownTopic returns the topic of the run's write i, if prefetching has found it, and otherwise 0.
func (a *lookahead) knownTopic(topics topiclog.Prefetcher, i int) flat.Ref {
	if guess := a.guesses[i-a.guessed]; a.sure && a.numbering == topics.Numbering() || topics.IsNamed(guess, a.writes[i].Topic) {
		return guess
	}
	return 0
}

// topicOfWrite is topiclog.State.TopicFor for the running command's write i.
func (b *Broker) topicOfWrite(i int) flat.Ref {
	if topic := b.ahead.knownTopic(b.topicLog.Prefetcher(), b.entry.FirstTopic+i); topic != 0 {
		return topic
	}
	return b.topicLog.TopicFor(b.entry.Submit.Writes[i].Topic)
}

// expect notes what a step whose summary is not plain will look up.
func (a *lookahead) expect(b *Broker, s *apply.Step, receipt flat.Ref, queuesTags bool) {
	key := &s.Command.Key
	switch {
	case s.Command.Kind == wire.KindClose:
		a.clients.Expect(tablehook.WillClose, key, 0)
	case s.Command.Kind == wire.KindPosition && s.Command.Gateway:
		a.readers = append(a.readers, topiclog.Hash(s.Command.Name))
		if a.logged && b.fates.Awaits() {
			b.fates.ExpectReader(wire.ReaderOf(*key))
		}
	case s.WellFormed && s.Submit.Session == 0:
		a.clients.Expect(tablehook.WillRegister, key, receipt)
	case s.WellFormed:
		a.clients.Expect(tablehook.WillRequest, key, 0)
	}
	if !s.Ordinary || b.splits.Map != nil || s.Submit.Session == 0 && s.Submit.Tenure != wire.Yield {
		flat.FetchBytes(s.Command.Name)
	}
	if s.WellFormed && s.Submit.AsksTag || len(s.Submit.Writes) > 0 && !queuesTags {
		a.tags.Add(key)
	}
}

// prefetchGroup takes the next group from the run.
func (b *Broker) prefetchGroup() {
	a, topics := &b.ahead, b.topicLog.Prefetcher()
	first, writes, queuesTags := a.prefetched, 0, b.tags.Queues()
	a.clients, a.guessed = tablehook.Of(b.table), int(a.summaries[first].firstTopic)
	for end := min(first+groupSize, len(a.steps)); a.prefetched < end && writes < groupWrites; a.prefetched++ {
		if v := &a.summaries[a.prefetched]; v.plain && queuesTags {
			a.clients.Expect(tablehook.WillRegister, &v.Credential, flat.Ref(v.Place))
			for i := 1; i < int(v.Requests); i++ {
				flat.Fetch(&a.writes[int(v.firstTopic)+i])
			}
			writes += int(v.Requests)
		} else {
			a.expect(b, &a.steps[a.prefetched], flat.Ref(v.Place), queuesTags)
			writes += len(a.steps[a.prefetched].Submit.Writes)
		}
	}
	if a.sure = a.guessed+writes <= len(a.found) && a.numbering == topics.Numbering(); a.sure {
		a.guesses = append(a.guesses[:0], a.found[a.guessed:][:writes]...)
		topics.Topics(a.guesses)
	} else {
		for i := range writes {
			flat.FetchBytes(a.writes[a.guessed+i].Topic)
		}
		a.guesses = topics.Guess(a.guesses[:0], a.topics[a.guessed:][:writes])
	}
	topics.SavedTopics(a.guesses)
	b.tags.Prefetch(&a.tags)
	if slices.Contains(a.guesses, 0) {
		topics.Places(a.topics[a.guessed:][:writes]) // only the scout has looked there
		for i := first; i < a.prefetched; i++ {
			topics.Maker(&a.steps[i].Command.Key)
		}
	}
	// Another core may have decoded the commands. The last group says whether steps are needed.
	end := min(a.prefetched+groupSize, len(a.steps))
	flat.FetchSlice(a.summaries[a.prefetched:end])
	a.clients.Prefetch()
	if a.turned > groupSize/8 {
		flat.FetchSlice(a.writes[a.guessed:][:writes])
		flat.FetchSlice(a.steps[a.prefetched:end])
	}
	if a.turned = 0; len(a.readers) > 0 {
		if a.logged {
			b.fates.PrefetchConfirmations(topics.LostThrough(), a.expectTopic)
		}
		a.prefetchReaders(topics)
	}
}

func (a *lookahead) expectTopic(topic []byte) { a.records = append(a.records, topiclog.Hash(topic)) }

// prefetchReaders asks for the positions and the topics that are expected.
func (a *lookahead) prefetchReaders(topics topiclog.Prefetcher) {
	topics.Positions(a.readers)
	topics.Guess(make([]flat.Ref, 0, groupSize), a.records)
	a.readers, a.records = a.readers[:0], a.records[:0]
}

// prospect returns what a review of fleet commands asks.
func (b *Broker) prospect() fates.Prospect {
	a, topics := &b.ahead, b.topicLog.Prefetcher()
	return fates.Prospect{Comes: b.topicLog.ExpectsConfirmation, Prefetch: func() { a.prefetchReaders(topics) }, Expect: func(gateway, topic []byte, commit wire.Commit) {
		if a.readers = append(a.readers, topiclog.Hash(gateway)); commit <= topics.LostThrough() {
			a.expectTopic(topic)
		}
	}}
}

// prefetchRecipients asks for the topics of a fleet command's first groupSize names, and returns the other names.
func prefetchRecipients(topics topiclog.Prefetcher, topic *wire.Template, names wire.Names) (rest wire.Names) {
	var space [wire.MaxTopic]byte
	hashes, rest := make([]uint64, 0, groupSize), names
	for i, name := range names.All() {
		if i == groupSize {
			break
		}
		hashes, rest = append(hashes, topiclog.Hash(topic.AppendTopic(space[:0], name))), rest[1+len(name):]
	}
	topics.Guess(make([]flat.Ref, 0, groupSize), hashes)
	return rest
}
