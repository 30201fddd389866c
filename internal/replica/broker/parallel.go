package broker

import (
	"bytes"

	"corvale.example/harrowgate/internal/base/crew"
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/tablehook"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A large entry may be applied in three phases. Workers, each for its share of the credentials, find their receipts, tags
// and topics. One goroutine then decides slots, evictions and offsets in the log's order. The workers then record the tags.
// The result is that of applying it serially.
type parallel struct {
	crew   *crew.Crew // nil unless UseWorkers has been called
	shares []*workShare
	// found says that the steps have their receipts and tags, and that topics has those of all writes, or 0.
	found  bool
	topics []flat.Ref
}

type workShare struct {
	steps  []*step
	hashes []uint64
	refs   []flat.Ref
	tags   []pendingTag
	_      [64]byte
}

type pendingTag struct {
	ref flat.Ref
	lastTag
}

// UseWorkers has so many goroutines apply each large entry, the caller's among them.
func (b *Broker) UseWorkers(workers int) {
	b.parallel.crew = crew.New(workers - 1)
	for range workers {
		b.parallel.shares = append(b.parallel.shares, new(workShare))
	}
}

func (p *parallel) shareOf(key *wire.Key) *workShare { return p.shares[int(key[5])*len(p.shares)>>8] }

// findInParallel is the first phase.
func (b *Broker) findInParallel() {
	p, a := &b.parallel, &b.ahead
	if p.found = p.crew != nil && len(a.later) >= 64 && len(a.walk.rest) == 0 && b.format >= wire.Format5; !p.found {
		return
	}
	p.topics = append(p.topics[:0], make([]flat.Ref, len(a.topics))...)
	p.crew.Start(b.findShare)
	b.findShare(0)
	p.crew.Wait()
}

func (b *Broker) findShare(worker int) {
	p, a := &b.parallel, &b.ahead
	w := p.shares[worker]
	w.steps, w.hashes = w.steps[:0], w.hashes[:0]
	for i := range a.later {
		if s := &a.later[i]; s.wellFormed && p.shareOf(&s.command.Key) == w {
			w.steps, w.hashes = append(w.steps, s), append(w.hashes, flat.Hash(&s.command.Key))
		}
	}
	w.refs = b.tags.last.Guess(tablehook.Of(b.table).GuessReceipts(w.refs[:0], w.hashes), w.hashes, false)
	w.hashes = w.hashes[:0]
	for i, s := range w.steps {
		s.receipt, s.tag = w.refs[i], w.refs[len(w.steps)+i]
		if s.tag != 0 && (b.tags.last.Key(s.tag) != s.command.Key || b.tags.last.At(s.tag).commit>>tagEraBits != s.end()>>tagEraBits) {
			s.tag = 0
		}
		w.hashes = append(w.hashes, a.topics[s.firstTopic:][:len(s.submit.Writes)]...)
	}
	w.refs = b.topics.prefetch(w.refs[:0], w.hashes)
	guesses := w.refs
	for _, s := range w.steps {
		for i := range s.submit.Writes {
			if ref := guesses[i]; ref != 0 && bytes.Equal(b.topics.name(ref), s.submit.Writes[i].Topic) {
				p.topics[s.firstTopic+i] = ref
			}
		}
		guesses = guesses[len(s.submit.Writes):]
	}
}

// startRecording begins the third phase, which needs nothing that ending an entry uses.
func (b *Broker) startRecording() (wait func()) {
	p := &b.parallel
	if p.crew == nil || len(p.shares[0].tags) == 0 || b.tags.last.Viewed() {
		b.recordTags()
		return func() {}
	}
	p.crew.Start(func(worker int) {
		if b.recordShare(worker); worker == 1 {
			b.recordShare(0)
		}
	})
	return p.crew.Wait
}

func (b *Broker) recordTags() {
	for worker := range b.parallel.shares {
		b.recordShare(worker)
	}
}

func (b *Broker) recordShare(worker int) {
	w := b.parallel.shares[worker]
	for _, t := range w.tags {
		*b.tags.last.Edit(t.ref) = t.lastTag
	}
	w.tags = w.tags[:0]
}
