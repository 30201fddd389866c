package logindex

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"corvale.example/harrowgate/internal/replica/logread"
	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// fanIn runs of one level are merged into one of the next, up to topLevel.
	fanIn    = 8
	topLevel = 3
	// Runs from fileLevel up are files. A restart makes the smaller ones again.
	fileLevel = 2
	// FileUnits is how many runs of level 0 go into the smallest file.
	FileUnits = fanIn * fanIn
	// A run may be 1/maxShare of the size of its stretch of the log.
	maxShare = 4
)

// A Builder keeps an Index in step with the log. One goroutine at a time may use it.
type Builder struct {
	index   *Index
	decoder logread.Decoder
	log     logread.Log
	unit    int64
	loaded  bool
	trail   trail
	sealed  int // the size of the last run that it gathered, which the next will probably have too

	// The run that is being gathered.
	open     stretch
	text     []byte
	writes   []write
	spare    []write // for sorting them
	verdicts []byte  // items
}

// A write is a topic, in Builder.text, and the entry that names it.
type write struct {
	key        uint64 // see sortKey
	start, end uint32
	op         vsr.Op
}

// NewBuilder returns a builder whose smallest runs describe unit bytes of log.
func NewBuilder(index *Index, decoder logread.Decoder, log logread.Log, unit int64) *Builder {
	return &Builder{index: index, decoder: decoder, log: log, unit: unit}
}

// Step does a bounded piece of work, and reports whether more may be left. It has
// no errors: what cannot be done now is left for later, and scanned meanwhile.
func (b *Builder) Step() (more bool) {
	if !b.loaded {
		b.load()
	}
	view := b.decoder.View()
	retained := b.log.Locate(view.Skips.Next(max(view.Floor, view.Local)))
	b.index.far.release(retained)
	for _, r := range b.index.list() {
		if r.until <= retained || r.damaged.Load() {
			b.replace([]*run{r}, nil)
		}
	}
	return b.mergeSome() || retained != 0 && b.gather(retained, view.Op)
}

// Next returns the entry that the builder expects to read next.
func (b *Builder) Next() vsr.Op { return b.open.until }

// load takes over the files that describe this log, and removes the others.
func (b *Builder) load() {
	fs := b.index.fs
	names, err := fs.List()
	b.loaded = err == nil
	if err != nil {
		return
	}
	var runs []*run
	for _, name := range names {
		if !strings.HasPrefix(name, filePrefix) {
			continue
		}
		if r, err := open(fs, name); err == nil && b.describesLog(r) {
			runs = append(runs, r)
		} else {
			_ = fs.Remove(name) // or at the next start
		}
	}
	// A crash may have left a merged run beside its parts.
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(b.until, a.until)) })
	var end vsr.Op
	for _, r := range runs {
		if r.from < end {
			_ = fs.Remove(r.name())
		} else {
			end = r.until
			b.replace(nil, r)
		}
	}
}

func (b *Builder) describesLog(r *run) bool {
	entries, err := b.log.Read(r.until-1, 1)
	return err == nil && entries[0].Sum == r.sum
}

// replace takes runs out of the index, and puts one in unless it is nil.
func (b *Builder) replace(old []*run, made *run) {
	x := b.index
	runs := slices.DeleteFunc(slices.Clone(x.list()), func(r *run) bool { return slices.Contains(old, r) })
	if made != nil {
		runs = slices.Insert(runs, search(runs, made.from), made)
	}
	x.mu.Lock()
	x.runs = runs
	x.mu.Unlock()
	for _, r := range old {
		if r.fileBytes > 0 {
			_ = x.fs.Remove(r.name()) // or at the next start
		}
	}
}

// mergeSome merges the first runs that are due, if any.
func (b *Builder) mergeSome() bool {
	runs, start := b.index.list(), 0
	for i, r := range runs {
		if i > 0 && (r.level != runs[i-1].level || r.from != runs[i-1].until || r.unlisted != runs[i-1].unlisted) {
			start = i
		}
		if parts := runs[start : i+1]; len(parts) == fanIn && r.level < topLevel {
			verdicts, ok := verdictItems(b.index.fs, parts)
			if merged := merge(b.index.fs, parts, len(verdicts)); ok && merged != nil {
				b.finish(parts, merged, verdicts)
			}
			return true
		}
	}
	return false
}

// finish puts a new run in the place of its parts.
func (b *Builder) finish(parts []*run, r *run, verdicts []byte) {
	if r.unlisted || int64(len(r.data)) > r.logBytes/maxShare {
		r.unlisted, r.pages, r.data = true, nil, nil
	}
	if int64(len(r.data)+len(verdicts)) <= r.logBytes/maxShare {
		r.addVerdicts(verdicts)
	}
	if (!r.unlisted || len(r.verdicts) > 0) && r.level >= fileLevel && r.save(b.index.fs) != nil {
		r.unlisted, r.pages, r.verdicts, r.data = true, nil, nil, nil // the disk may be full, and memory is no place for it
	}
	b.replace(parts, r)
}

// gather reads on in the first stretch of the log that no run describes.
func (b *Builder) gather(from, applied vsr.Op) (more bool) {
	end := applied + 1
	if b.open.until > from {
		from = min(from, b.open.from)
	}
	runs := b.index.list()
	for _, r := range runs[search(runs, from):] {
		if r.from > from {
			end = min(end, r.from)
			break
		}
		from = r.until
	}
	if from != b.open.from {
		b.reset(from)
		b.trail = trail{unjudged: from}
		if i := search(runs, from) - 1; i >= 0 && runs[i].until == from {
			b.trail.unjudged = cmp.Or(runs[i].unjudged, from)
		}
	}
	for b.open.until < end && b.open.logBytes < b.unit {
		entries, err := b.log.Read(b.open.until, int(min(b.unit, 1<<20)))
		if err != nil {
			return false // replication mends the hole
		}
		for i := range entries[:min(vsr.Op(len(entries)), end-b.open.until)] {
			b.note(&entries[i])
		}
	}
	if b.open.logBytes >= b.unit || b.open.until == end && end <= applied {
		b.seal()
		return true
	}
	return false
}

func (b *Builder) reset(from vsr.Op) {
	b.open, b.text, b.writes, b.verdicts = stretch{from: from, until: from}, b.text[:0], b.writes[:0], b.verdicts[:0]
}

// note adds the next entry. Writes that did not become records are listed too.
func (b *Builder) note(e *vsr.Entry) {
	b.trail.add(e, b.unit/farShare)
	var previous []byte
	b.decoder.Decode(nil, e, func(topic []byte) bool {
		if previous == nil || !bytes.Equal(topic, previous) {
			b.text = append(b.text, topic...)
			previous = b.text[len(b.text)-len(topic):]
			b.writes = append(b.writes, write{start: uint32(len(b.text) - len(topic)), end: uint32(len(b.text)), op: e.Op})
		}
		return false
	}, func(op vsr.Op, verdicts []byte) {
		if b.trail.isFirstWord(op) && b.trail.far(op, e.Op) {
			b.verdicts = appendVerdictItem(b.verdicts, op, verdicts)
			b.index.NoteVerdicts(op, verdicts) // the run may stay open for long
		}
	})
	b.open.until, b.open.last, b.open.sum, b.open.unjudged = e.Op+1, e.Last, e.Sum, b.trail.unjudged
	b.open.logBytes += int64(e.Size())
}

func (b *Builder) topic(w write) []byte { return b.text[w.start:w.end] }

// seal makes a run of what has been gathered.
func (b *Builder) seal() {
	b.spare = slices.Grow(b.spare[:0], len(b.writes))
	b.sort(b.writes, 0)
	w := writer{run: &run{stretch: b.open}}
	w.run.data = make([]byte, 0, b.sealed+b.sealed/8)
	var ops []vsr.Op
	for i, shared := 0, 0; i < len(b.writes); {
		topic := b.topic(b.writes[i])
		w.beginItem(topic, shared)
		ops = append(ops[:0], b.writes[i].op)
		for i++; i < len(b.writes); i++ {
			next := b.topic(b.writes[i])
			if shared = sharedBytes(topic, next); shared < len(next) {
				break
			}
			ops = append(ops, b.writes[i].op)
		}
		w.endItem(slices.Compact(ops))
	}
	b.sealed = len(w.run.data)
	b.finish(nil, w.run, b.verdicts)
	b.reset(b.open.until)
}
