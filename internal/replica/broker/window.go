package broker

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Reads from the log start small, for a reader at the tail or one that skips,
// and double while it keeps going.
const (
	firstChunk = 64 << 10
	lastChunk  = 512 << 10
)

// A window is a Reader's view of the log: the entry that it is at, and those
// read ahead in search of that entry's verdicts. It walks each of them once.
type window struct {
	broker  *Broker
	log     Log
	prefix  []byte
	entries []vsr.Entry // consecutive and applied
	chunk   int

	walk   walker
	warmer flat.Prefetcher
	walked vsr.Op // entries up to this one have given what they hold to writes and seen
	// writes[taken:] match the prefix, and are in commit order. They lack offsets,
	// and only their verdicts say which of them are records.
	writes []wire.Record
	taken  int
	seen   []verdictsCommand

	searched vsr.Op   // entries up to this one have given their verdicts to found
	found    [][]byte // the unused items of accepted verdicts commands, in log order
	copied   []byte   // one entry's pending verdicts
}

type verdictsCommand struct {
	at    uint64
	items []byte
}

func (w *window) reset() { *w = window{broker: w.broker, log: w.log, copied: w.copied} }

// moveTo returns entry op and lets go of the earlier ones.
func (w *window) moveTo(op, applied vsr.Op) (vsr.Entry, error) {
	if op == 0 || op > applied {
		return vsr.Entry{}, vsr.ErrMissing
	}
	if len(w.entries) > 0 {
		skip := op - w.entries[0].Op
		if skip > vsr.Op(len(w.entries)) {
			skip, w.chunk = vsr.Op(len(w.entries)), 0
		}
		w.entries = w.entries[skip:]
	}
	return w.entry(op, applied)
}

// entry returns entry op, which is in the window or next after it.
func (w *window) entry(op, applied vsr.Op) (vsr.Entry, error) {
	if n := len(w.entries); n == 0 || op > w.entries[n-1].Op {
		w.chunk = min(max(2*w.chunk, firstChunk), lastChunk)
		entries, err := w.log.Read(op, w.chunk)
		if err != nil {
			return vsr.Entry{}, fmt.Errorf("read op %d: %w", op, err)
		}
		// What the disk holds beyond applied may yet be replaced.
		w.entries = append(w.entries, entries[:min(vsr.Op(len(entries)), applied-op+1)]...)
	}
	e := w.entries[op-w.entries[0].Op]
	if op > w.walked {
		w.collect(&e)
	}
	return e, nil
}

func (w *window) collect(e *vsr.Entry) {
	if w.walked = e.Op; w.taken >= len(w.writes)/2 {
		w.writes, w.taken = append(w.writes[:0], w.writes[w.taken:]...), 0
	}
	w.warmer.Bytes(e.Bytes) // another core read them, and the walk would wait for one cache line after another
	walk, submit := &w.walk, &w.walk.submit
	for walk.start(e); walk.next(); {
		if walk.command.Kind == kindVerdicts {
			w.seen = append(w.seen, verdictsCommand{walk.at, walk.command.Body})
		}
		for i := 0; walk.wellFormed && i < len(submit.Writes); i++ {
			if write := &submit.Writes[i]; bytes.HasPrefix(write.Topic, w.prefix) {
				w.writes = append(w.writes, wire.Record{})
				r := &w.writes[len(w.writes)-1]
				r.Commit, r.Session, r.Request = walk.firstWrite()+uint64(i), submit.Session, submit.First+uint64(i)
				r.Topic, r.Credential, r.Payload = write.Topic, walk.command.Name, write.Payload
			}
		}
	}
}

// writesIn returns the matching writes with commit numbers in (after, last], and
// forgets those before. They are valid until an entry is next asked for.
func (w *window) writesIn(after, last uint64) []wire.Record {
	w.taken += w.countThrough(after)
	return w.writes[w.taken:][:w.countThrough(last)]
}

func (w *window) countThrough(commit uint64) int {
	rest := w.writes[w.taken:]
	return sort.Search(len(rest), func(i int) bool { return rest[i].Commit > commit })
}

// verdicts returns the verdicts of op, the window's first entry, which holds a
// write. They are valid until the next call.
func (w *window) verdicts(op vsr.Op) ([]byte, error) {
	if verdicts, ok := w.take(op); ok {
		return verdicts, nil
	}

	b := w.broker
	b.mu.Lock()
	applied, voided := max(b.visible.op, b.pending.carrier), b.pending.voided
	first, verdicts, _ := nextItem(itemsAfter(b.pending.items, op-1))
	if first == op {
		w.copied = append(w.copied[:0], verdicts...)
	}
	b.mu.Unlock()
	if first == op {
		return w.copied, nil
	}

	for w.searched = max(w.searched, op); w.searched < applied; {
		e, err := w.entry(w.searched+1, applied)
		if err != nil {
			return nil, err
		}
		w.search(&e, voided)
		if verdicts, ok := w.take(op); ok {
			return verdicts, nil
		}
	}
	return nil, fmt.Errorf("the verdicts of op %d: %w", op, vsr.ErrMissing)
}

func (w *window) search(e *vsr.Entry, voided []span) {
	w.searched = e.Op
	for ; len(w.seen) > 0 && w.seen[0].at <= e.Last; w.seen = w.seen[1:] {
		at := w.seen[0].at
		if at >= e.First() && !slices.ContainsFunc(voided, func(s span) bool { return s.first <= at && at <= s.last }) {
			w.found = append(w.found, w.seen[0].items)
		}
	}
}

// take returns the first item found for op, and forgets those before it.
func (w *window) take(op vsr.Op) ([]byte, bool) {
	for len(w.found) > 0 {
		if w.found[0] = itemsAfter(w.found[0], op-1); len(w.found[0]) > 0 {
			first, verdicts, _ := nextItem(w.found[0])
			return verdicts, first == op
		}
		w.found = w.found[1:]
	}
	return nil, false
}
