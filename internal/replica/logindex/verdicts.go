package logindex

import (
	"bytes"
	"sync"

	"corvale.example/harrowgate/internal/replica/vsr"
)

const (
	// maxVerdictBytes holds the verdicts of about twelve million writes.
	maxVerdictBytes = 64 << 20
	verdictOverhead = 64
)

// farVerdicts remembers verdicts that the log carries long after their entries,
// as it does in overload. Every pass over a few entries would otherwise read a
// whole pipeline of further ones. The first to be noted are the first to go.
type farVerdicts struct {
	mu    sync.Mutex
	byOp  map[vsr.Op][]byte
	order []vsr.Op
	bytes int
}

// Verdicts implements logread.Index.
func (x *Index) Verdicts(op vsr.Op) (verdicts []byte, found bool) {
	x.far.mu.Lock()
	defer x.far.mu.Unlock()
	verdicts, found = x.far.byOp[op]
	return verdicts, found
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
const farShare = 8

// A trail is the entries that a builder has read last, without a break.
type trail struct {
	first vsr.Op // the first of them all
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

// far reports whether op is on the trail, and far before its last entry.
func (t *trail) far(op, last vsr.Op) bool { return op >= t.first && op+vsr.Op(len(t.sizes)) < last }
