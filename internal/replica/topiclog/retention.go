package topiclog

import (
	"sort"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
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

// Marks lie a 256th of the disks' log apart, in bytes or in time, so that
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
	done    sweepResult // of the last whole pass
	current sweepResult
	visited int // topics, in the current pass
}

// A sweepResult says that no record up to through keeps the log from being trimmed.
type sweepResult struct {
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
	// From format 8 on a Fit can ask for more. While space is short, a pass then takes hurriedEntries empty ones, of up to sweepMost topics.
	hurriedEntries = 64
)

// Retain ends an entry: it leaves a mark if one is due and raises the floor.
func (st *State) Retain(size int, empty bool) {
	r := &st.retention
	last, local := r.before(st.entry.Commit), st.localFloor()
	if st.entry.Commit > last.commit &&
		(st.entry.Bytes-last.bytes >= max(minMarkBytes, (st.entry.Bytes-local.bytes)/marksPerLog) ||
			st.entry.Time-last.time >= max(minMarkTime, (st.entry.Time-local.time)/marksPerLog)) {
		r.marks = append(r.marks, mark{st.entry.Commit, st.entry.LastRecord, st.entry.Bytes, st.entry.Time})
	}
	share := func(every time.Duration) int { return int(min(sweepMost, sweepLeast+st.entry.Elapsed/every)) }
	if st.entry.Format.Has(rule.ReleaseByTopic) {
		n := share(max(sweepEvery, sweepPass/time.Duration(st.topics.slots+1)))
		if needed := int64(st.topics.slots) * int64(size) * sweepsPerKeep / max(1, st.limits.Current().KeepBytes); !st.host.DiskFull() {
			n = min(n, share(sweepAtEase)+int(min(needed, sweepMost)))
		}
		if st.entry.Format.Has(rule.BoundedSweep) && (empty || n > sweepStep) {
			n = sweepStep
		}
		mostNew := n
		if st.entry.Format.Has(rule.GradualLedgerEntry) && !empty && !st.host.DiskFull() && st.RetainedBytes() < 2*uint64(st.limits.Current().KeepBytes) {
			mostNew = share(sweepAtEase) + size/bytesPerNewLeaf
		}
		paced := st.pacedStep(size, empty)
		st.releaseTopics(max(n, min(paced, sweepStep)), max(mostNew, paced))
		// Readers wait while the ledger is changed, so a long step is taken in parts.
		for paced -= sweepStep; paced > 0 && st.Sweeping(); paced -= sweepStep {
			st.releaseTopics(min(paced, sweepStep), sweepStep)
		}
		st.visitAsked()
		return
	}
	st.sweepTopics(share(sweepEvery))
	for len(r.marks) > 0 && (st.overLimit(&r.marks[0]) || st.isReadThrough(&r.marks[0])) {
		r.floor, r.marks = r.marks[0], r.marks[1:]
	}
}

// pacedStep returns how many topics the sweep must visit with an entry, to keep up with a disk that is filling.
func (st *State) pacedStep(size int, empty bool) int {
	switch pass := st.release.fit.Pass; {
	case pass <= 0:
		return 0
	case empty && (st.host.DiskFull() || st.limits.Current().KeepBytes == 0):
		return min(st.topics.slots/hurriedEntries, sweepMost)
	default:
		return int(min(int64(st.topics.slots)*int64(size)/pass, 2*sweepMost))
	}
}

// RetainedBytes returns the size of the log above the floor.
func (st *State) RetainedBytes() uint64 { return st.entry.Bytes - st.retention.floor.bytes }

// overLimit reports whether the operator's limits release the log up to m.
func (st *State) overLimit(m *mark) bool {
	return st.limits.Current().MaxAge > 0 && st.entry.Time-m.time >= st.limits.Current().MaxAge ||
		st.limits.Current().MaxBytes > 0 && st.RetainedBytes() > uint64(st.limits.Current().MaxBytes)
}

// isReadThrough reports whether the log up to m has been read and is not kept.
func (st *State) isReadThrough(m *mark) bool {
	if m.commit > st.retention.sweep.done.through || !st.host.DiskFull() && st.entry.Bytes-m.bytes < uint64(st.limits.Current().KeepBytes) {
		return false
	}
	slowest := st.consumers.slowest()
	return slowest == nil || m.commit <= slowest.position
}

func (st *State) sweepTopics(n int) {
	s, floor := &st.retention.sweep, st.retention.floor.commit
	if s.visited == 0 {
		s.current = sweepResult{through: st.entry.Commit}
	}
	for ; n > 0 && s.visited < st.topics.slots; n-- {
		s.visited++
		ref := flat.Ref(s.visited)
		t := st.topics.pool.At(ref)
		if t.last > floor && t.first <= s.current.through && st.consumers.slowestOf(st.topics.name(ref)) == nil {
			s.current = sweepResult{through: t.first - 1, topic: ref}
		}
	}
	if s.visited == st.topics.slots {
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
func (st *State) Floor() wire.Commit { return st.retention.floor.commit }

// A Pin says what holds the log from Commit on. At most one of
// the other fields is set; none is if nothing pins the log.
type Pin struct {
	Commit   wire.Commit
	Consumer string // the named consumer that is furthest behind
	Topic    string // a topic with a record that no named consumer covers
	Followed string // a prefix that a gateway was issued to follow, and has no position over
}

func (st *State) pin() Pin {
	pin := Pin{Commit: st.entry.Commit}
	if f := st.retention.sweep.done; f.topic != 0 {
		topic := st.topics.name(f.topic)
		pin = Pin{Commit: f.through, Topic: string(topic)}
		if c := st.consumers.slowestOf(topic); c != nil && st.entry.Format.Has(rule.ReleaseByTopic) {
			pin = Pin{Commit: f.through, Consumer: c.name}
			if prefix := st.follows.followed(c.gateway, c.prefix); c.standing != active && prefix != nil {
				pin = Pin{Commit: f.through, Followed: *prefix}
			}
		}
		if prefix := st.follows.holding(topic, st.entry.Format); prefix != nil {
			pin = Pin{Commit: f.through, Followed: string(prefix)}
		}
	}
	if !st.entry.Format.Has(rule.ReleaseByTopic) {
		if c := st.consumers.slowest(); c != nil && c.position < pin.Commit {
			pin = Pin{Commit: c.position, Consumer: c.name}
		}
	}
	pin.Commit = max(pin.Commit, st.Floor())
	return pin
}

// HeldFrom returns a commit number through which no record holds the log.
func (st *State) HeldFrom() wire.Commit { return max(st.Floor(), st.retention.sweep.done.through) }

// Sweeping reports whether the sweep is in the middle of a pass over the topics.
func (st *State) Sweeping() bool { return st.retention.sweep.visited > 0 }

// PassBytes returns the log that a pass of the sweep takes, if it is made of empty entries.
func (st *State) PassBytes() int64 { return int64(st.topics.slots/sweepStep+1) * vsr.HeaderSize }
