package broker

import (
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A position that is made from 0 starts before the oldest record that remains of
// its prefix. That may be a kept one, and later records of other topics may have
// been released already. Its consumer has not missed those, so the position has a
// waiver for them until it has passed them.
//
// Another reader of the same credential and prefix may have missed them, such as one
// whose own position was deleted. So a read says which position it came from, in
// wire.Fetch.Made. One that has resumed at a number of its own is believed too, unless
// this position follows a deleted one: then it must start just where the position was made.
//
// An HTTPS read does not know its position. It has no waiver that another position which it
// may have come from lacks, and none for a discard unless it starts just at the position.
type waiver struct {
	consumer                   flat.Ref
	position, through, created wire.Commit
	opened                     wire.Commit // where it was made, if it follows a deleted position; or else 0
}

// admits reports whether a read can have come from the waiver's position.
func (w *waiver) admits(read *wire.Fetch) bool {
	if read.Made == 0 || read.After < w.position || read.Resumed && w.opened != 0 && w.opened != read.After {
		return false
	}
	return w.created <= read.Made
}

// contested reports whether a read that does not know its position may as well come from one that
// lacks this waiver. At the waiver's position, before the oldest record, only one that is there too counts.
func (w *waiver) contested(others []waiver, after, oldest wire.Commit) bool {
	atStart := after == w.position && after < oldest
	return slices.ContainsFunc(others, func(o waiver) bool {
		return max(o.position, o.through) < w.through && (o.position == after || o.position < after && !atStart)
	})
}

// following returns a hash of all that a read has in common with a position.
func (c *consumer) following() uint64 {
	return flat.Mix(xxh3.HashString(c.owner), xxh3.HashString(c.prefix))
}

type waiverKey struct {
	reader uint64 // see wire.ReaderOf
	prefix string
}

// misses reports whether a record of e above after has been released, other than
// those that a waiver covers.
func (l *ledger) misses(e extent, after, waived wire.Commit) bool {
	return e.released > after && (e.released > waived || l.cut > after)
}

func (c *consumer) reader() uint64 { return wire.ReaderOf(wire.KeyOf(c.owner)) }

func (c *consumer) waiverKey() waiverKey { return waiverKey{c.reader(), c.prefix} }

func (c *consumer) waiver(ref flat.Ref) waiver {
	return waiver{ref, c.position, c.waived, c.created, c.opened}
}

// fileWaivers stores the positions of one credential and prefix, if any of them has a waiver.
func (l *ledger) fileWaivers(key waiverKey, list []waiver) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waivers == nil {
		l.waivers = map[waiverKey][]waiver{}
	}
	l.waivers[key] = list
	if !slices.ContainsFunc(list, func(w waiver) bool { return w.through != 0 }) {
		delete(l.waivers, key)
	}
}

// waive gives a position a waiver, or with 0 takes it away, and brings the ledger up to date with it.
func (b *Broker) waive(ref flat.Ref, through wire.Commit) {
	if b.consumers.pool.At(ref).waived != through {
		b.consumers.pool.Edit(ref).waived = through
	}
	l, c := b.release.ledger, b.consumers.pool.At(ref)
	if l == nil || through == 0 && len(l.waivers) == 0 {
		return
	}
	key := c.waiverKey()
	if list, filed := l.waivers[key]; filed {
		l.fileWaivers(key, append(without(list, ref), c.waiver(ref)))
	} else if through != 0 {
		l.fileWaivers(key, b.waiversLike(ref))
	}
}

// waiversLike lists a position, and the others of its credential and prefix.
func (b *Broker) waiversLike(ref flat.Ref) (list []waiver) {
	c := b.consumers.pool.At(ref)
	candidates := b.consumers.heapOf(c.scope()).order
	if c.gateway != "" {
		candidates = b.consumers.ofGateway[c.gateway]
	} else if b.consumers.owned[c.owner] == 1 {
		candidates = []flat.Ref{ref}
	}
	for _, other := range candidates {
		if o := b.consumers.pool.At(other); o.owner == c.owner && o.prefix == c.prefix {
			list = append(list, o.waiver(other))
		}
	}
	return list
}

// unfile takes a position that is being deleted out of the ledger.
func (b *Broker) unfile(ref flat.Ref) {
	if l := b.release.ledger; l != nil && len(l.waivers) > 0 {
		key := b.consumers.pool.At(ref).waiverKey()
		l.fileWaivers(key, without(l.waivers[key], ref))
	}
}

// without returns a copy, since readers may be using the list.
func without(list []waiver, ref flat.Ref) []waiver {
	return slices.DeleteFunc(slices.Clone(list), func(w waiver) bool { return w.consumer == ref })
}

// reopened notes that an open has been answered with a position that was there already. Before
// format 4 a read may start there too, though a reader of the deleted position can have raised it.
func (b *Broker) reopened(ref flat.Ref) {
	if c := b.consumers.pool.At(ref); b.format < wire.Format4 && c.opened != 0 && c.waived != 0 {
		b.consumers.pool.Edit(ref).opened = c.position
		b.waive(ref, c.waived)
	}
}

// advanceConsumer raises a position.
func (b *Broker) advanceConsumer(ref flat.Ref, position wire.Commit) {
	b.consumers.advance(ref, position, b.time)
	if c := b.consumers.pool.Edit(ref); c.position < c.waived {
		b.waive(ref, c.waived)
	} else {
		c.opened = 0
		b.waive(ref, 0)
	}
}

// place returns where a new position starts, and its waiver. It reports false
// if records of its prefix above after have been released.
func (b *Broker) place(prefix []byte, after wire.Commit) (position, waived wire.Commit, ok bool) {
	// A read after 0 starts wherever the log does, so a position of 0 would hide
	// records lost to an age or size limit. Commit number 1 is never a record.
	floor, l := &b.retention.floor, b.release.ledger
	if l == nil {
		return max(after, floor.commit, 1), 0, !floor.truncates(after)
	}
	e := l.prefix(prefix)
	position = max(after, min(e.oldest-1, l.swept, max(floor.commit, e.released)), 1)
	if after == 0 {
		return position, max(e.released, b.discards.Reach(prefix)), true
	}
	return position, 0, after >= e.released
}

// lostSince reports whether a record of a prefix above a commit number has been released, or
// lies within a discard. That topics of a wider prefix were deleted is too vague to count.
func (b *Broker) lostSince(prefix []byte, since wire.Commit) bool {
	l := b.release.ledger
	if to := l.beneath(prefix); to != 0 && l.at(to).released > since {
		return true
	}
	return b.discards.Reach(prefix) > since || slices.ContainsFunc(l.forgotten, func(f forgotten) bool {
		return f.released > since && hasPrefix([]byte(f.prefix), string(prefix))
	})
}

// truncation returns a test of whether a limit has released records that a
// position had yet to read. Any goroutine may use it.
func (b *Broker) truncation() func(*consumer) bool {
	floor, l := b.retention.floor, b.release.ledger
	if l == nil {
		return func(c *consumer) bool { return floor.truncates(c.position) }
	}
	cut := l.cut
	return func(c *consumer) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		// The ledger may be newer than the position, which only the limits can have passed.
		e := l.prefix([]byte(c.prefix))
		return cut > c.position && l.misses(e, c.position, c.waived)
	}
}
