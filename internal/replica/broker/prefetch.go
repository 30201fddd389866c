package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// prefetchNumbers is how far ahead apply looks: enough to overlap many cache
// misses, and little enough that what is loaded stays in the cache until used.
const prefetchNumbers = 192

// lookahead walks an entry ahead of apply.
type lookahead struct {
	walk       walker
	through    uint64     // the last commit number prefetched for
	keys       []wire.Key // of the commands prefetched for, which may have cost a hash each
	taken      int        // of keys
	topics     []uint64
	prefetcher flat.Prefetcher
}

func (a *lookahead) start(e *vsr.Entry) {
	a.walk.start(e)
	a.through = 0
}

// nextKey returns the key of the next command to be applied.
func (a *lookahead) nextKey() wire.Key {
	a.taken++
	return a.keys[a.taken-1]
}

// prefetch loads the sessions, receipts and topics of the next few commands.
func (b *Broker) prefetch() {
	a, w := &b.ahead, &b.ahead.walk
	a.topics, a.keys, a.taken = a.topics[:0], a.keys[:0], 0
	for stop := b.walk.at + prefetchNumbers; a.through < stop && w.next(); a.through = w.end() {
		w.command.FillKey()
		a.keys = append(a.keys, w.command.Key)
		switch {
		case w.command.Kind == wire.KindClose:
			b.table.Expect(session.WillClose, &w.command.Key)
			continue
		case !w.wellFormed:
			continue
		case w.submit.Session == 0:
			b.table.Expect(session.WillRegister, &w.command.Key)
		default:
			b.table.Expect(session.WillRequest, &w.command.Key)
		}
		for i := range w.submit.Writes {
			a.topics = append(a.topics, topicHash(w.submit.Writes[i].Topic))
		}
	}
	b.table.Prefetch()
	b.topics.prefetch(&a.prefetcher, a.topics)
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
