package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file lets a salvage take the floor past entries that its survivor has lost. No entry of the log
// repeats these changes, so the state must go into a checkpoint that every replica starts from.

// ReleaseRead releases what has been read, through the first mark at or above a commit number, as a full disk
// would. It returns that mark. The floor passes it once the unread records through there are kept. It needs format 2.
func (b *Broker) ReleaseRead(commit wire.Commit) (through wire.Commit) {
	t, r := &b.retention, &b.release
	at := slices.IndexFunc(t.marks, func(m mark) bool { return m.commit >= commit })
	if at < 0 {
		at, t.marks = len(t.marks), append(t.marks, mark{b.entry.Commit, b.entry.LastRecord, b.entry.Bytes, b.entry.Time})
	}
	end := t.marks[at]
	if end.commit > r.bound.commit {
		r.bound = end
	}
	// The log cannot begin before its hole, so this is the one release that does not wait for the restore to be finished.
	t.sweep.visited, r.salvaging = 0, true
	b.releaseTopics(b.topics.slots, b.topics.slots)
	r.salvaging = false
	b.mu.Lock()
	defer b.mu.Unlock()
	b.publish()
	return end.commit
}

// SuspendMaxBytes keeps the entries that a salvage adds from releasing anything by their size. The limit takes all
// kept records at once, so if there are any, resume raises it by that size, in whole MiB. It returns the raised limit, or 0.
func (b *Broker) SuspendMaxBytes() (resume func() (raised int64)) {
	const unit = 1 << 20
	limit, before := b.limits.Current().MaxBytes, b.entry.Bytes
	b.limits.OverrideMaxBytes(0)
	return func() int64 {
		b.limits.OverrideMaxBytes(limit)
		if limit == 0 || len(b.release.kept.parcels) == 0 {
			return 0
		}
		b.limits.OverrideMaxBytes(max(limit, limit+int64(b.entry.Bytes-before+unit-1)/unit*unit)) // which may overflow
		return b.limits.Current().MaxBytes
	}
}

// Remaining describes a topic's records that have not been released.
type Remaining struct {
	Topic       string
	First, Last wire.Commit // none is below First, and the latest is Last
	Next        uint64      // the offset after the latest
}

// RemainingThrough lists the topics that may have a record at or below a commit number which has not been released.
func (b *Broker) RemainingThrough(commit wire.Commit) (list []Remaining) {
	for ref := flat.Ref(1); int(ref) <= b.topics.slots; ref++ {
		if t := b.topics.pool.At(ref); !t.empty() && t.first <= commit {
			list = append(list, Remaining{string(b.topics.name(ref)), t.first, t.last, t.records})
		}
	}
	return list
}

// Lose records that a topic lacks a record at or below a commit number. Once the floor has passed that number, a
// reader from before it is told "truncated". One that skips what is released still gets the topic's other records.
func (b *Broker) Lose(topic string, through wire.Commit) {
	l := b.release.ledger
	l.lastLoss = b.moment(b.entry.Commit) + 1
	l.lastDiscard, l.forgotten = l.lastLoss, l.forgotten.with(forgotten{prefix: topic, released: through, loss: markLoss(l.lastLoss, false)})
}
