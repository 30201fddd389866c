package topiclog

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file lets a salvage take the floor past entries that its survivor has lost. No entry of the log
// repeats these changes, so the state must go into a checkpoint that every replica starts from.

// ReleaseRead releases what has been read, through the first mark at or above a commit number, as a full disk
// would. It returns that mark. The floor passes it once the unread records through there are kept. It needs format 2.
func (st *State) ReleaseRead(commit wire.Commit) (through wire.Commit) {
	t, r := &st.retention, &st.release
	at := slices.IndexFunc(t.marks, func(m mark) bool { return m.commit >= commit })
	if at < 0 {
		at, t.marks = len(t.marks), append(t.marks, mark{st.entry.Commit, st.entry.LastRecord, st.entry.Bytes, st.entry.Time})
	}
	end := t.marks[at]
	if end.commit > r.bound.commit {
		r.bound = end
	}
	// The log cannot begin before its hole, so this is the one release that does not wait for the restore to be finished.
	t.sweep.visited, r.salvaging = 0, true
	st.releaseTopics(st.topics.slots, st.topics.slots)
	r.salvaging = false
	return end.commit
}

// Remaining describes a topic's records that have not been released.
type Remaining struct {
	Topic       string
	First, Last wire.Commit // none is below First, and the latest is Last
	Next        uint64      // the offset after the latest
}

// RemainingThrough lists the topics that may have a record at or below a commit number which has not been released.
func (st *State) RemainingThrough(commit wire.Commit) (list []Remaining) {
	for ref := flat.Ref(1); int(ref) <= st.topics.slots; ref++ {
		if t := st.topics.pool.At(ref); !t.empty() && t.first <= commit {
			list = append(list, Remaining{string(st.topics.name(ref)), t.first, t.last, t.records})
		}
	}
	return list
}

// Lose records that a topic lacks a record at or below a commit number. Once the floor has passed that number, a
// reader from before it is told "truncated". One that skips what is released still gets the topic's other records.
func (st *State) Lose(topic string, through wire.Commit) {
	l := st.release.ledger
	l.lastLoss = st.release.moment(st.entry.Commit) + 1
	l.lastDiscard, l.forgotten = l.lastLoss, l.forgotten.with(forgotten{prefix: topic, released: through, loss: markLoss(l.lastLoss, false)})
}
