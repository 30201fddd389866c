package logread

import (
	"cmp"
	"fmt"
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Reads from the log start small, for a reader at the tail or one that skips,
// and double while it keeps going.
const (
	firstChunk = 64 << 10
	lastChunk  = 512 << 10
	// maxBeyond bounds noteBeyond.
	maxBeyond = 64 << 20
)

// A viewport is a Reader's view of the log: the entry that it is at, and those
// read ahead in search of that entry's verdicts. It decodes each of them once.
type viewport struct {
	decoder Decoder
	log     Log
	index   Index // may be nil
	want    func(topic []byte) bool

	entries []vsr.Entry // consecutive and applied
	chunk   int
	end     wire.Commit // no record above it is wanted; 0 if that is not known
	toEnd   int         // about how many bytes of log are left until then; 0 if that is not known
	cost    int         // bytes read, until the Reader has counted them

	decoded  vsr.Op // entries up to this one have given what they hold to writes and carried
	unbroken vsr.Op // it has decoded every entry from this one on
	// writes[taken:] are wanted, and in commit order. Only their verdicts say
	// which of them are records.
	writes  []wire.Record
	taken   int
	filled  int       // the most that writes has held. A share that the cache serves must not pay for clearing all its room.
	carried []carried // in log order
}

type carried struct {
	op       vsr.Op
	verdicts []byte
}

func (w *viewport) reset() {
	clear(w.writes[:w.filled])
	*w = viewport{decoder: w.decoder, log: w.log, index: w.index, want: w.want, writes: w.writes[:0]}
}

// read returns entries from op on. What the disk holds beyond applied may yet be replaced.
func (w *viewport) read(op vsr.Op, maxBytes int, applied vsr.Op) ([]vsr.Entry, error) {
	if op == 0 || op > applied {
		return nil, vsr.ErrMissing
	}
	entries, err := w.log.Read(op, maxBytes)
	if err != nil {
		return nil, fmt.Errorf("read op %d: %w", op, err)
	}
	return entries[:min(vsr.Op(len(entries)), applied-op+1)], nil
}

// moveTo returns entry op and lets go of the earlier ones.
func (w *viewport) moveTo(op, applied vsr.Op) (vsr.Entry, error) {
	if len(w.entries) > 0 {
		skip := op - w.entries[0].Op
		if skip > vsr.Op(len(w.entries)) {
			skip, w.chunk = vsr.Op(len(w.entries)), 0
		}
		w.entries = w.entries[skip:]
	}
	return w.entry(op, applied)
}

// entry returns entry op, which is in the viewport or next after it.
func (w *viewport) entry(op, applied vsr.Op) (vsr.Entry, error) {
	if n := len(w.entries); n == 0 || op > w.entries[n-1].Op {
		w.chunk = min(max(2*w.chunk, firstChunk), lastChunk)
		entries, err := w.read(op, min(w.chunk, cmp.Or(w.toEnd, w.chunk)), applied)
		if err != nil {
			return vsr.Entry{}, err
		}
		w.measure(entries)
		w.entries = append(w.entries, entries...)
	}
	e := w.entries[op-w.entries[0].Op]
	if op > w.decoded {
		if op > w.decoded+1 {
			w.unbroken = op
		}
		w.decoded = op
		if w.taken >= len(w.writes)/2 {
			w.writes, w.taken = append(w.writes[:0], w.writes[w.taken:]...), 0
		}
		w.writes = w.decoder.Decode(w.writes, &e, w.want, w.carry)
		w.filled = max(w.filled, len(w.writes))
	}
	return e, nil
}

// measure counts entries that have just been read, and judges by them how far the end is.
func (w *viewport) measure(entries []vsr.Entry) {
	size, last := 0, entries[len(entries)-1].Last
	for i := range entries {
		size += entries[i].Size()
	}
	w.cost, w.toEnd = w.cost+size, 0
	if numbers := last + 1 - entries[0].First(); last < w.end && numbers > 0 {
		w.toEnd = 1 + int(min(float64(size)*float64(w.end-last)/float64(numbers), lastChunk))
	}
}

func (w *viewport) carry(op vsr.Op, verdicts []byte) {
	w.carried = append(w.carried, carried{op, verdicts})
}

// records returns the wanted records of e, the viewport's first entry, that lie
// above after. They are valid until the next call on the viewport.
func (w *viewport) records(e *vsr.Entry, after wire.Commit) ([]wire.Record, error) {
	w.taken += w.countThrough(max(after, e.First()-1))
	count := w.countThrough(e.Last)
	if count == 0 {
		w.forget(e.Op)
		return nil, nil
	}
	verdicts, err := w.verdicts(e.Op)
	if err != nil {
		return nil, err
	}
	writes := w.writes[w.taken:][:count]
	w.taken += count
	return w.decoder.Judge(writes, e, verdicts), nil
}

func (w *viewport) countThrough(commit wire.Commit) int {
	rest := w.writes[w.taken:]
	return sort.Search(len(rest), func(i int) bool { return rest[i].Commit > commit })
}

// verdicts returns the verdicts of op, which holds a write.
func (w *viewport) verdicts(op vsr.Op) ([]byte, error) {
	w.forget(op)
	if len(w.carried) == 0 {
		verdicts, pending, applied := w.decoder.Pending(op)
		if pending {
			return verdicts, nil
		}
		if w.index != nil {
			if verdicts, found := w.index.Verdicts(op); found {
				return verdicts, nil
			}
		}
		archive, archived := w.log.(Archive)
		if archived {
			if searched := archive.Searched(op); searched > w.decoded {
				first, err := w.searchOn(archive, op, searched, applied)
				if err != nil {
					return nil, err
				}
				return first.of(op)
			}
		}
		before := w.cost
		for ; len(w.carried) == 0 && w.decoded < applied; w.forget(op) {
			if _, err := w.entry(w.decoded+1, applied); err != nil {
				if archived {
					archive.NoteSearched(op, w.decoded, w.cost-before)
				}
				return nil, err
			}
		}
		if distance := w.cost - before; w.index != nil && distance > 2*lastChunk {
			w.noteBeyond(min(4*distance, maxBeyond), applied)
		}
	}
	if len(w.carried) == 0 {
		return carried{}.of(op)
	}
	return w.carried[0].of(op)
}

// of takes the first verdicts for an op or a later one. Only the first word on an entry counts: the state machine does not check repeats.
func (c carried) of(op vsr.Op) ([]byte, error) {
	if c.op != op {
		return nil, fmt.Errorf("the verdicts of op %d: %w", op, vsr.ErrMissing)
	}
	return c.verdicts, nil
}

// noteBeyond tells the index the verdicts that the viewport has found, and those in about so many
// further bytes of log. The next passes would each come as far again for a few of them.
func (w *viewport) noteBeyond(bytes int, applied vsr.Op) {
	note := func(of vsr.Op, verdicts []byte) {
		if of >= w.unbroken {
			w.index.NoteVerdicts(of, verdicts)
		}
	}
	for _, c := range w.carried {
		note(c.op, c.verdicts)
	}
	for op := w.decoded + 1; bytes > 0 && op <= applied; {
		entries, err := w.read(op, lastChunk, applied)
		if err != nil {
			return // whoever needs that entry meets it
		}
		for i := range entries {
			e := &entries[i]
			w.decoder.Decode(nil, e, func([]byte) bool { return false }, note)
			op, bytes = op+1, bytes-e.Size()
		}
	}
}

// forget drops the verdicts of entries before op.
func (w *viewport) forget(op vsr.Op) {
	for len(w.carried) > 0 && w.carried[0].op < op {
		w.carried = w.carried[1:]
	}
}
