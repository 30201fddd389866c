package tags

import (
	"slices"
	"sync"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// No write's outcome depends on the table, and in a large one each write waits for two cache misses. So from format 7 on an
// entry only queues notes, and another goroutine enters them while the next entry is applied. Nobody can tell: whatever reads
// the table settles it first, and an entry's notes always reach the digest at the end of the next entry.

// A note says that a credential has stored a record.
type note struct {
	key    wire.Key
	tag    uint64
	commit wire.Commit
	second uint32
	mqtt   bool
}

const (
	// Another goroutine is worth waking for handOverFrom notes, in a table of largeFrom credentials.
	handOverFrom, largeFrom = 256, 1 << 16
	// notesTogether have their memory asked for together.
	notesTogether = 32
)

// notes are what the table does not show yet.
type notes struct {
	queued []note // of the running entry; at most one for each of its commit numbers
	digest uint64 // of that entry's other notes
	count  int    // the table's credentials, apart from those that queued and handed will add

	// The rest belongs to the other goroutine until entering is done.
	entering   sync.WaitGroup
	handed     []note
	lastDigest uint64 // of the notes of the entry before
	lookups    flat.Lookups
}

// Queues reports whether the next note will be queued. Entering it then needs nothing outside the table: no credential is displaced
// or moved, and none has records that the table does not know of.
func (t *Table) Queues() bool {
	n := &t.notes
	return t.entry.Format.Has(rule.TagsLagInDigest) && t.unlisted == 0 && !t.crowdedBy(n.count+len(n.handed)+len(n.queued)+1)
}

// EndEntry follows an entry's last command.
func (t *Table) EndEntry() {
	n := &t.notes
	if t.await(); len(n.queued) < handOverFrom || n.count < largeFrom {
		t.settle()
	}
	t.entry.Digest ^= n.lastDigest
	n.lastDigest, n.digest = n.digest, 0
	if len(n.queued) > 0 {
		n.handed, n.queued = n.queued, n.handed
		n.entering.Go(func() { n.lastDigest ^= t.enterAll(n.handed) })
	}
}

// await returns once no other goroutine uses the table.
func (t *Table) await() {
	if n := &t.notes; len(n.handed) > 0 {
		n.entering.Wait()
		n.handed, n.count = n.handed[:0], t.last.Len()
	}
}

// settle makes the table show every note so far.
func (t *Table) settle() {
	t.await()
	if n := &t.notes; len(n.queued) > 0 {
		n.digest ^= t.enterAll(n.queued)
		n.queued = n.queued[:0]
	}
	t.notes.count = t.last.Len()
}

// enterAll enters queued notes, and returns their digest.
func (t *Table) enterAll(list []note) (digest uint64) {
	var ref flat.Ref
	for group := range slices.Chunk(list, notesTogether) {
		for i := range group {
			if i == 0 || group[i].key != group[i-1].key {
				t.notes.lookups.Add(&group[i].key)
			}
		}
		likely := t.last.PrefetchInPlace(&t.notes.lookups)
		for i := range group {
			n := &group[i]
			if len(likely) > 0 && *t.last.KeyAt(likely[0]) == n.key {
				ref, likely = likely[0], likely[1:]
			} else if ref = t.last.FindLikely(&n.key, ref); ref == 0 {
				ref, _ = t.last.Add(&n.key)
			}
			w := t.last.Edit(ref)
			if w.stored == 0 {
				w.runs = runsOf(w.tag)
			}
			digest ^= flat.Mix(w.date(n), uint64(n.commit))
			w.keep(n)
		}
	}
	return digest
}
