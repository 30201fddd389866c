package broker

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// lookahead decodes commands a few ahead of apply, and asks for the memory that
// they will need. That arrives while the ones before them run.
type lookahead struct {
	walk      walker
	steps     [flat.Lead + 1]step // command i is at i % len
	read, ran uint
	topics    topicPipeline
	tags      flat.Pipeline
}

func (a *lookahead) start(e *vsr.Entry) {
	a.walk.start(e)
	a.read, a.ran = 0, 0
}

// over is start for commands that are in no entry.
func (a *lookahead) over(commands []byte) {
	a.walk.over(commands, 1, math.MaxUint64)
	a.read, a.ran = 0, 0
}

// next moves b.walk to the next command, if there is one.
func (b *Broker) next() bool {
	a := &b.ahead
	for i := 0; a.ran == 0 && i < flat.Lead; i++ {
		b.readAhead()
	}
	if b.readAhead(); a.ran == a.read {
		return false
	}
	b.walk = &a.steps[a.ran%uint(len(a.steps))]
	a.ran++
	return true
}

// readAhead decodes one more command, if there is one, and takes every prefetch a step further.
func (b *Broker) readAhead() {
	a := &b.ahead
	var writes []wire.Write
	var tagged uint64
	if s := &a.steps[a.read%uint(len(a.steps))]; a.walk.read(s) {
		a.read++
		flat.FetchBytes(a.walk.rest)
		s.command.FillKey()
		switch key := &s.command.Key; {
		case s.command.Kind == wire.KindClose:
			b.table.Expect(session.WillClose, key)
		case s.wellFormed && s.submit.Session == 0:
			b.table.Expect(session.WillRegister, key)
		case s.wellFormed:
			b.table.Expect(session.WillRequest, key)
		}
		if s.wellFormed {
			if writes = s.submit.Writes; len(writes) > 0 && writes[0].Tag != 0 {
				tagged = flat.Hash(&s.command.Key)
			}
		}
	}
	b.table.Prefetch()
	b.topics.prefetch(&a.topics, writes)
	b.tags.last.Prefetch(&a.tags, tagged)
}

// A topicPipeline is a flat.Pipeline for all the topics of a command.
type topicPipeline struct {
	hashes []uint64
	refs   []flat.Ref
}

func (t *topics) prefetch(p *topicPipeline, writes []wire.Write) {
	for _, ref := range p.refs {
		if int(ref) <= t.len() { // some may have been dropped since
			flat.FetchBytes(t.names.of(ref))
		}
	}
	p.refs = p.refs[:0]
	for _, hash := range p.hashes {
		if ref := t.index.Guess(hash); ref != 0 {
			flat.Fetch(&t.names.spans[ref-1])
			flat.Fetch(t.pool.At(ref))
			p.refs = append(p.refs, ref)
		}
	}
	p.hashes = p.hashes[:0]
	for i := range writes {
		hash := topicHash(writes[i].Topic)
		t.index.Fetch(hash)
		p.hashes = append(p.hashes, hash)
	}
}

const (
	// sweepBatch is how many topics the sweep loads at a time.
	sweepBatch = 16
	// climbLevels is how far up the ledger a change to a topic usually goes.
	climbLevels = 5
)

// prefetch loads what set will read for the topics from first on, of which there are up to sweepBatch.
func (l *ledger) prefetch(first flat.Ref) {
	var buffer [sweepBatch]link
	forks := buffer[:0]
	for ref := first; int(ref) <= l.count && len(forks) < len(buffer); ref++ {
		forks = append(forks, l.leaves.At(ref).parent)
	}
	for range climbLevels {
		forks = slices.DeleteFunc(forks, func(to link) bool { return to == 0 })
		for _, to := range forks {
			flat.Fetch(l.at(to))
		}
		for i, to := range forks {
			n := l.at(to)
			flat.Fetch(l.at(n.children[0]))
			flat.Fetch(l.at(n.children[1]))
			forks[i] = n.parent
		}
	}
}
