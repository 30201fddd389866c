package vsr

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A tail is the end of the log, in memory. It holds at least every entry that
// is not yet both committed and synced.
type tail struct {
	base       Header // the entry before the first slot
	baseEnd    int64
	slots      []slot
	lastRoster Op          // no later entry is a roster
	dropped    wire.Commit // the highest number of the entries that have been dropped for a deadline
}

type slot struct {
	Entry
	tag any
	end int64 // running total of bytes, this entry included

	deadline uint64 // once surveyed: see Config.deadlineOf
	surveyed bool

	// What the primary did with an entry of its own.
	proposed, grace time.Duration
	decoded         bool // it was given to LaneDecode
}

func (t *tail) holds(op Op) bool { return op > t.base.Op && op <= t.head().Op }

func (t *tail) at(op Op) *slot { return &t.slots[op-t.base.Op-1] }

// header returns the header of the base or a later entry.
func (t *tail) header(op Op) *Header {
	if op == t.base.Op {
		return &t.base
	}
	return &t.at(op).Header
}

func (t *tail) head() *Header { return t.header(t.base.Op + Op(len(t.slots))) }

func (t *tail) end(op Op) int64 {
	if op <= t.base.Op {
		return t.baseEnd
	}
	return t.at(op).end
}

// bytesAfter returns the size of the entries held after op.
func (t *tail) bytesAfter(op Op) int64 { return t.end(t.head().Op) - t.end(op) }

func (t *tail) push(e Entry, tag any) {
	if e.Kind == KindRoster {
		t.lastRoster = e.Op
	}
	t.slots = append(t.slots, slot{Entry: e, tag: tag, end: t.end(t.head().Op) + int64(e.Size())})
}

// cut removes the entries after op.
func (t *tail) cut(op Op) {
	clear(t.slots[op-t.base.Op:])
	t.slots = t.slots[:op-t.base.Op]
}

func (t *tail) dropFirst() {
	t.base, t.baseEnd = t.slots[0].Header, t.slots[0].end
	t.slots[0] = slot{}
	t.slots = t.slots[1:]
}

// entries returns those from one op through another, and stops once they pass maxBytes.
func (t *tail) entries(from, through Op, maxBytes int64) []Entry {
	var list []Entry
	for op := from; op <= through && maxBytes > 0; op++ {
		list = append(list, t.at(op).Entry)
		maxBytes -= int64(t.at(op).Size())
	}
	return list
}

// loadTail reads the entries that are not known to be committed.
func (r *Replica) loadTail(found Recovered) error {
	r.log.base = found.Checkpoint
	for next := max(r.commit, found.Checkpoint.Op+1); next <= found.Head.Op; {
		list, err := r.disk.Read(next, r.cfg.ChunkBytes)
		if err != nil {
			return err
		}
		for _, e := range list {
			if e.Op == r.commit {
				r.log.base = e.Header
			} else {
				r.log.push(e, nil)
			}
		}
		next += Op(len(list))
	}
	r.backup.match = r.commit
	return nil
}

// evict keeps the tail within its limit. A primary keeps what it has yet to
// apply, for the tags' sake.
func (r *Replica) evict() {
	done := min(r.commit, r.writer.synced)
	if r.mode == leading && r.primary.open {
		done = min(done, r.applier.started)
	}
	for r.log.base.Op < done && r.log.end(done)-r.log.baseEnd > r.cfg.TailBytes {
		r.log.dropFirst()
	}
}
