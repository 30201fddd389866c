package logindex

import (
	"bytes"
	"sync"

	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// maxVerdictBytes holds the verdicts of about three million writes.
	maxVerdictBytes = 16 << 20
	verdictOverhead = 64
	// maxVerdictDistance is more log than a full pipeline puts between an entry and its verdicts.
	maxVerdictDistance = 128 << 20
)

// farVerdicts remembers verdicts that the log carries long after their entries, for stretches
// that have no run yet. The first to be noted are the first to go.
type farVerdicts struct {
	mu    sync.Mutex
	byOp  map[vsr.Op][]byte
	order []vsr.Op
	bytes int
}

// Verdicts implements logread.Index.
func (x *Index) Verdicts(op vsr.Op) (verdicts []byte, found bool) {
	x.far.mu.Lock()
	verdicts, found = x.far.byOp[op]
	x.far.mu.Unlock()
	if found {
		return verdicts, true
	}
	return x.findVerdicts(op)
}

// NoteVerdicts implements logread.Index.
func (x *Index) NoteVerdicts(op vsr.Op, verdicts []byte) {
	f := &x.far
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, known := f.byOp[op]; known {
		return
	}
	if f.byOp == nil {
		f.byOp = map[vsr.Op][]byte{}
	}
	f.byOp[op], f.order, f.bytes = bytes.Clone(verdicts), append(f.order, op), f.bytes+len(verdicts)+verdictOverhead
	for f.bytes > maxVerdictBytes {
		f.dropFirst()
	}
}

// release drops those at the front that are about entries before op.
func (f *farVerdicts) release(op vsr.Op) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.order) > 0 && f.order[0] < op {
		f.dropFirst()
	}
}

func (f *farVerdicts) dropFirst() {
	f.bytes -= len(f.byOp[f.order[0]]) + verdictOverhead
	delete(f.byOp, f.order[0])
	f.order = f.order[1:]
}

// farShare of a builder's unit lies between an entry and verdicts that are far.
const farShare = 32

// A trail is the entries that a builder has read last, without a break.
type trail struct {
	unjudged vsr.Op // see stretch
	// sizes are those of the newest, which hold less than the distance that is far.
	sizes []int
	bytes int64
}

func (t *trail) add(e *vsr.Entry, distance int64) {
	t.sizes, t.bytes = append(t.sizes, e.Size()), t.bytes+int64(e.Size())
	for ; t.bytes >= distance && len(t.sizes) > 0; t.sizes = t.sizes[1:] {
		t.bytes -= int64(t.sizes[0])
	}
}

// isFirstWord notes that the last entry carries an op's verdicts, and reports whether no earlier entry can have.
func (t *trail) isFirstWord(op vsr.Op) bool {
	first := op >= t.unjudged
	t.unjudged = max(t.unjudged, op+1)
	return first
}

// far reports whether op is far before the trail's last entry, or before the trail.
func (t *trail) far(op, last vsr.Op) bool { return op+vsr.Op(len(t.sizes)) < last }
