package broker

import (
	"sort"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// retention moves the floor from mark to mark. Every replica reaches the same
// floor at the same entry. The rules of format 1, in which any position holds
// the whole log after it, are here, and those of format 2 in release.go.
type retention struct {
	floor mark
	marks []mark // above the floor, oldest first
	sweep sweep
}

// A mark is the end of an entry.
type mark struct {
	commit     wire.Commit
	lastRecord wire.Commit // the highest record at or below commit
	bytes      uint64      // of the log up to here
	time       time.Duration
}

// truncates reports whether a floor at m has released a record above after.
// Position 0 stands for the oldest record that is retained.
func (m *mark) truncates(after wire.Commit) bool { return after != 0 && after < m.lastRecord }

// Marks lie a 256th of the retained log apart, in bytes or in time, so that
// their number grows only with the logarithm of its size.
const (
	marksPerLog  = 256
	minMarkBytes = 256
	minMarkTime  = 100 * time.Millisecond
)

// A sweep looks for the oldest record that holds the log: in format 1 one that
// no named consumer covers, and later one that is unread and not kept. It visits
// a few topics with each entry, so neither a write nor a change of consumers
// has to look at them all.
type sweep struct {
	done    finding // of the last whole pass
	current finding
	visited int // topics, in the current pass
}

// A finding says that no record up to through holds the log.
type finding struct {
	through wire.Commit
	topic   flat.Ref // has the record that ends the run; 0 if the pass's start does
}

// Each entry's share of the sweep grows with the time since the last one.
const (
	sweepLeast = 16
	sweepMost  = 16384
	sweepEvery = 5 * time.Microsecond
	// From format 2 on each visit changes the ledger, so a few topics are not gone over and over.
	sweepPass = 250 * time.Millisecond
	// Many are gone over more slowly while the disk has room, but sweepsPerKeep times in each Limits.KeepBytes of log.
	sweepAtEase   = 8 * sweepEvery
	sweepsPerKeep = 4
	// From format 3 on no entry visits more than sweepStep topics, and an empty one visits that many.
	sweepStep = 2048
	// A topic's first release enters it in the ledger, which costs as much as a write. A fleet that was installed at once is due for that
	// at once. So from format 6 on one is entered for each bytesPerNewLeaf of log, until the log is twice as long as Limits.KeepBytes.
	bytesPerNewLeaf = 384
)

// retain ends an entry: it leaves a mark if one is due and raises the floor.
func (b *Broker) retain(elapsed time.Duration, size int, empty bool) {
	b.reviewFates(elapsed, empty)
	r := &b.retention
	last := r.before(b.entry.Commit)
	if b.entry.Commit > last.commit &&
		(b.entry.Bytes-last.bytes >= max(minMarkBytes, b.retained()/marksPerLog) ||
			b.entry.Time-last.time >= max(minMarkTime, (b.entry.Time-r.floor.time)/marksPerLog)) {
		r.marks = append(r.marks, mark{b.entry.Commit, b.entry.LastRecord, b.entry.Bytes, b.entry.Time})
	}
	share := func(every time.Duration) int { return int(min(sweepMost, sweepLeast+elapsed/every)) }
	if b.entry.Format >= wire.Format2 {
		n := share(max(sweepEvery, sweepPass/time.Duration(b.topics.slots+1)))
		if needed := int64(b.topics.slots) * int64(size) * sweepsPerKeep / max(1, b.limits.Current().KeepBytes); !b.table.Frozen() {
			n = min(n, share(sweepAtEase)+int(min(needed, sweepMost)))
		}
		if b.entry.Format >= wire.Format3 && (empty || n > sweepStep) {
			n = sweepStep
		}
		mostNew := n
		if b.entry.Format >= wire.Format6 && !empty && !b.table.Frozen() && b.retained() < 2*uint64(b.limits.Current().KeepBytes) {
			mostNew = share(sweepAtEase) + size/bytesPerNewLeaf
		}
		b.releaseTopics(n, mostNew)
		return
	}
	b.sweepTopics(share(sweepEvery))
	for len(r.marks) > 0 && (b.overLimit(&r.marks[0]) || b.finishedWith(&r.marks[0])) {
		r.floor, r.marks = r.marks[0], r.marks[1:]
	}
}

func (b *Broker) retained() uint64 { return b.entry.Bytes - b.retention.floor.bytes }

// overLimit reports whether the operator's limits release the log up to m.
func (b *Broker) overLimit(m *mark) bool {
	return b.limits.Current().MaxAge > 0 && b.entry.Time-m.time >= b.limits.Current().MaxAge ||
		b.limits.Current().MaxBytes > 0 && b.retained() > uint64(b.limits.Current().MaxBytes)
}

// finishedWith reports whether the log up to m has been read and is not kept.
func (b *Broker) finishedWith(m *mark) bool {
	if m.commit > b.retention.sweep.done.through || !b.table.Frozen() && b.entry.Bytes-m.bytes < uint64(b.limits.Current().KeepBytes) {
		return false
	}
	slowest := b.consumers.slowest()
	return slowest == nil || m.commit <= slowest.position
}

func (b *Broker) sweepTopics(n int) {
	s, floor := &b.retention.sweep, b.retention.floor.commit
	if s.visited == 0 {
		s.current = finding{through: b.entry.Commit}
	}
	for ; n > 0 && s.visited < b.topics.slots; n-- {
		s.visited++
		ref := flat.Ref(s.visited)
		t := b.topics.pool.At(ref)
		if t.last > floor && t.first <= s.current.through && b.consumers.slowestOf(b.topics.name(ref)) == nil {
			s.current = finding{through: t.first - 1, topic: ref}
		}
	}
	if s.visited == b.topics.slots {
		s.done, s.visited = s.current, 0
	}
}

// before returns the last mark at or below commit, or the floor.
func (r *retention) before(commit wire.Commit) mark {
	if i := sort.Search(len(r.marks), func(i int) bool { return r.marks[i].commit > commit }); i > 0 {
		return r.marks[i-1]
	}
	return r.floor
}

// Floor returns the commit number at or below which no entry will be read again.
func (b *Broker) Floor() wire.Commit { return b.retention.floor.commit }

// A Pin says what holds the log from Commit on. At most one of
// the other fields is set; none is if nothing pins the log.
type Pin struct {
	Commit   wire.Commit
	Consumer string // the named consumer that is furthest behind
	Topic    string // a topic with a record that no named consumer covers
	Followed string // a prefix that a gateway was issued to follow, and has no position over
}

func (b *Broker) pin() Pin {
	pin := Pin{Commit: b.entry.Commit}
	if f := b.retention.sweep.done; f.topic != 0 {
		topic := b.topics.name(f.topic)
		pin = Pin{Commit: f.through, Topic: string(topic)}
		if c := b.consumers.slowestOf(topic); c != nil && b.entry.Format >= wire.Format2 {
			pin = Pin{Commit: f.through, Consumer: c.name}
			if prefix := b.follows.followed(c.gateway, c.prefix); c.standing != active && prefix != nil {
				pin = Pin{Commit: f.through, Followed: *prefix}
			}
		}
		if prefix := b.follows.holding(topic, b.entry.Format); prefix != nil {
			pin = Pin{Commit: f.through, Followed: string(prefix)}
		}
	}
	if b.entry.Format < wire.Format2 {
		if c := b.consumers.slowest(); c != nil && c.position < pin.Commit {
			pin = Pin{Commit: c.position, Consumer: c.name}
		}
	}
	pin.Commit = max(pin.Commit, b.Floor())
	return pin
}
