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
	distance int64 // in bytes of log, from which they are far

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
func (x *Index) NoteVerdicts(carrier *vsr.Entry, op vsr.Op, verdicts []byte) {
	f := &x.far
	if int64(carrier.Op-op)*int64(carrier.Size()) < f.distance {
		return
	}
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
