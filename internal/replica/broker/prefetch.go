package broker

import (
	"math"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// lookaheadCommands is how far ahead apply looks: enough to overlap many cache
// misses, and little enough that what is loaded stays in the cache until used.
const lookaheadCommands = 64

// lookahead decodes an entry ahead of apply.
type lookahead struct {
	walk       walker
	steps      [lookaheadCommands]step
	ready      []step // those that have yet to run
	topics     []uint64
	tagged     []uint64
	prefetcher flat.Prefetcher
}

func (a *lookahead) start(e *vsr.Entry) {
	a.walk.start(e)
	a.ready = nil
}

// over is start for commands that are in no entry.
func (a *lookahead) over(commands []byte) {
	a.walk.over(commands, 1, math.MaxUint64)
	a.ready = nil
}

// next moves b.walk to the next command, if there is one.
func (b *Broker) next() bool {
	a := &b.ahead
	if len(a.ready) == 0 {
		count := 0
		for ; count < len(a.steps) && a.walk.read(&a.steps[count]); count++ {
			a.steps[count].command.FillKey()
		}
		if count == 0 {
			return false
		}
		a.ready = a.steps[:count]
		b.prefetch()
	}
	b.walk, a.ready = &a.ready[0], a.ready[1:]
	return true
}

// prefetch loads the sessions, receipts, topics and tags of the commands that are ready.
func (b *Broker) prefetch() {
	a := &b.ahead
	a.topics, a.tagged = a.topics[:0], a.tagged[:0]
	for i := range a.ready {
		s := &a.ready[i]
		switch {
		case s.command.Kind == wire.KindClose:
			b.table.Expect(session.WillClose, &s.command.Key)
			continue
		case !s.wellFormed:
			continue
		case s.submit.Session == 0:
			b.table.Expect(session.WillRegister, &s.command.Key)
		default:
			b.table.Expect(session.WillRequest, &s.command.Key)
		}
		for i := range s.submit.Writes {
			a.topics = append(a.topics, topicHash(s.submit.Writes[i].Topic))
		}
		if len(s.submit.Writes) > 0 && s.submit.Writes[0].Tag != 0 {
			a.tagged = append(a.tagged, flat.Hash(&s.command.Key))
		}
	}
	b.table.Prefetch()
	b.topics.prefetch(&a.prefetcher, a.topics)
	b.tags.last.Prefetch(&a.prefetcher, a.tagged, true)
}

func (t *topics) prefetch(p *flat.Prefetcher, hashes []uint64) {
	refs := t.index.Prefetch(p, hashes)
	var sum uint64
	for _, ref := range refs {
		sum += t.names.spans[ref-1] + t.pool.At(ref).last
	}
	for _, ref := range refs {
		if name := t.names.of(ref); len(name) > 0 {
			sum += uint64(name[0] + name[len(name)-1])
		}
	}
	p.Keep(sum)
}

const (
	// sweepBatch is how many topics the sweep loads at a time.
	sweepBatch = 16
	// climbLevels is how far up the ledger a change to a topic usually goes.
	climbLevels = 5
)

// prefetch loads what set will read for the topics from first on, of which there are up to sweepBatch.
func (l *ledger) prefetch(p *flat.Prefetcher, first flat.Ref) {
	var buffer [sweepBatch]link
	forks := buffer[:0]
	for ref := first; int(ref) <= l.count && len(forks) < len(buffer); ref++ {
		forks = append(forks, l.leaves.At(ref).parent)
	}
	var sum uint64
	for range climbLevels {
		forks = slices.DeleteFunc(forks, func(to link) bool { return to == 0 })
		for _, to := range forks {
			n := l.forks.At(flat.Ref(to))
			sum += n.began + uint64(n.children[1])
		}
		for i, to := range forks {
			n := l.forks.At(flat.Ref(to))
			left, right := l.at(n.children[0]), l.at(n.children[1])
			sum, forks[i] = sum+left.began+left.newest+right.began+right.newest, n.parent
		}
	}
	p.Keep(sum)
}
