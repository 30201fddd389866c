package replica

import (
	"time"

	"corvale.example/harrowgate/internal/replica/logindex"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The index's builder rests between steps: for indexPause if it is behind, so
// that making a whole index leaves the disk to the log, and otherwise for indexRest.
const (
	indexPause = 2 * TickInterval
	indexRest  = 10 * TickInterval
)

// indexing keeps the index in step with the applied log, beside all other work.
type indexing struct {
	index    *logindex.Index
	builder  *logindex.Builder
	stepping bool
	due      time.Duration
	seen     vsr.Op // applied, when a step last left nothing to do
}

// startIndexing makes each of the index's smallest files describe as much log as
// lies between two checkpoints.
func (n *Node) startIndexing() {
	x := &n.reads.indexing
	x.index = logindex.New(n.disk.Folder())
	x.builder = logindex.NewBuilder(x.index, n.machine.broker.NewDecoder(), n.disk, n.config.CheckpointBytes/logindex.FileUnits)
}

func (n *Node) advanceIndex() {
	x, applied := &n.reads.indexing, n.applied.op
	if x.stepping || n.host.Now() < x.due || applied == x.seen {
		return
	}
	x.stepping = true
	var more bool
	n.host.Spawn(func() { more = x.builder.Step() }, func() {
		if x.stepping, x.due = false, n.host.Now()+indexPause; !more {
			x.seen, x.due = applied, n.host.Now()+indexRest
		}
	})
}
