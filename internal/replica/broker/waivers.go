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

// fileWaiver brings the ledger up to date with a position.
func (l *ledger) fileWaiver(ref flat.Ref, c *consumer) {
	key := waiverKey{wire.ReaderOf(wire.KeyOf(c.owner)), c.prefix}
	l.mu.Lock()
	defer l.mu.Unlock()
	list := slices.DeleteFunc(l.waivers[key], func(w waiver) bool { return w.consumer == ref })
	if c.waived != 0 {
		list = append(list, waiver{ref, c.position, c.waived, c.created, c.opened})
	}
	if l.waivers == nil {
		l.waivers = map[waiverKey][]waiver{}
	}
	l.waivers[key] = list
	if len(list) == 0 {
		delete(l.waivers, key)
	}
}

// waive gives a position a waiver, or with 0 takes it away.
func (b *Broker) waive(ref flat.Ref, through wire.Commit) {
	if b.consumers.pool.At(ref).waived|through != 0 {
		c := b.consumers.pool.Edit(ref)
		c.waived = through
		b.release.ledger.fileWaiver(ref, c)
	}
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
