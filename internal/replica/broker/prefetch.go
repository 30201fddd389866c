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
	group, later []apply.Step // of the agenda: those that have been prefetched, and the rest

	// guesses has the likely topic, or 0, of each of the group's writes. The first is the agenda's write guessed.
	guesses []flat.Ref
	guessed int
	sure    bool            // they were scouted, so their names have been compared
	clients tablehook.Hooks // of the client table
	tags    flat.Lookups
	readers []uint64 // the hashes of the gateways that use their positions
	logged  bool     // the commands are an entry's, so they may confirm fleet commands
}

// start begins an entry, with its agenda if it was decoded ahead.
func (a *lookahead) start(e *vsr.Entry, decoded *agenda) {
	a.group, a.later, a.logged = nil, nil, true
	if decoded == nil {
		a.walk.Start(e)
		return
	}
	a.run, decoded.run, a.later = decoded.run, a.run, decoded.steps
	decoded.recycle()
}

// over is start for commands that are in no entry.
func (a *lookahead) over(commands []byte) {
	a.walk.Over(commands, 1, math.MaxUint64)
	a.group, a.later, a.logged = nil, nil, false
}

// next moves b.entry.Step to the next command, if there is one.
func (b *Broker) next() bool {
	a := &b.ahead
	if len(a.group) == 0 {
		if len(a.later) == 0 {
			if len(a.walk.Rest()) == 0 {
				return false
			}
			a.fill(groupWrites)
			if len(a.steps) == 0 {
				return false
			}
			a.later = a.steps
		}
		b.scouting.latch.Pause()
		b.prefetchGroup()
	}
	b.entry.Step, a.group = &a.group[0], a.group[1:]
	if b.scouting.on {
		a.clients.LikelyReceipt(b.entry.ReceiptHint)
	}
	return true
}

// topicOfWrite is topiclog.State.TopicFor for the running command's write i.
func (b *Broker) topicOfWrite(i int) flat.Ref {
	a := &b.ahead
	guess := a.guesses[b.entry.FirstTopic+i-a.guessed]
	if guess != 0 && a.sure && a.numbering == b.topicLog.Prefetcher().Numbering() {
		return guess
	}
	return b.topicLog.TopicFor(b.entry.Submit.Writes[i].Topic, guess)
}

// prefetchGroup takes the next group from the agenda.
func (b *Broker) prefetchGroup() {
	a, table, steps, writes := &b.ahead, tablehook.Of(b.table), 0, 0
	queuesTags := b.tags.Queues()
	for ; steps < min(groupSize, len(a.later)) && writes < groupWrites; steps++ {
		s := &a.later[steps]
		key := &s.Command.Key
		switch {
		case s.Command.Kind == wire.KindClose:
			table.Expect(tablehook.WillClose, key, 0)
		case s.Command.Kind == wire.KindPosition && s.Command.Gateway:
			a.readers = append(a.readers, topiclog.Hash(s.Command.Name))
			if a.logged && b.fates.Awaits() {
				b.fates.ExpectReader(wire.ReaderOf(*key))
			}
		case s.WellFormed && s.Submit.Session == 0:
			table.Expect(tablehook.WillRegister, key, s.ReceiptHint)
		case s.WellFormed:
			table.Expect(tablehook.WillRequest, key, 0)
		}
		writes += len(s.Submit.Writes)
		if !s.Ordinary || b.splits.Map != nil || s.Submit.Session == 0 && s.Submit.Tenure != wire.Yield {
			flat.FetchBytes(s.Command.Name)
		}
		if s.WellFormed && s.Submit.AsksTag || len(s.Submit.Writes) > 0 && !queuesTags {
			a.tags.Add(key)
		}
	}
	a.clients = table
	a.group, a.later, a.guessed = a.later[:steps], a.later[steps:], a.later[0].FirstTopic
	if a.sure = a.guessed+writes <= len(a.found) && a.numbering == b.topicLog.Prefetcher().Numbering(); a.sure {
		a.guesses = append(a.guesses[:0], a.found[a.guessed:][:writes]...)
		b.topicLog.Prefetcher().Topics(a.guesses)
	} else {
		for i := range writes {
			flat.FetchBytes(a.writes[a.guessed+i].Topic)
		}
		a.guesses = b.topicLog.Prefetcher().Guess(a.guesses[:0], a.topics[a.guessed:][:writes])
	}
	b.topicLog.Prefetcher().SavedTopics(a.guesses)
	b.tags.Prefetch(&a.tags)
	if slices.Contains(a.guesses, 0) {
		for i := range a.group {
			b.topicLog.Prefetcher().Maker(&a.group[i].Command.Key)
		}
	}
	table.Prefetch()
	// Another core may have decoded the commands.
	flat.FetchSlice(a.writes[a.guessed:][:writes])
	flat.FetchSlice(a.later[:min(groupSize, len(a.later))])
	if len(a.readers) > 0 {
		b.topicLog.Prefetcher().Positions(a.readers)
		a.readers = a.readers[:0]
		prefetchConfirmations(&b.fates, b.topicLog.Prefetcher())
	}
}

// prefetchConfirmations asks for the fleet commands that the group's gateways may confirm, and for their topics.
func prefetchConfirmations(commands *fates.Table, topics topiclog.Prefetcher) {
	if !commands.Awaits() {
		return
	}
	hashes := make([]uint64, 0, groupSize)
	commands.PrefetchConfirmations(func(topic []byte) { hashes = append(hashes, topiclog.Hash(topic)) })
	topics.Guess(make([]flat.Ref, 0, groupSize), hashes)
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
