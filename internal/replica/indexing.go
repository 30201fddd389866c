package replica

import (
	"time"

	"corvale.example/harrowgate/internal/replica/logindex"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// The index's builder pauses for indexPause after a step that leaves it behind, so that
// making a whole index leaves the disk to the log. While what it needs is still in memory
// it takes up to indexSteps at once, or it would have to read a fast log back from the disk.
// Once it has caught up it rests for indexRest, or until the log has grown by a step's worth.
const (
	indexPause = 2 * TickInterval
	indexRest  = 10 * TickInterval
	indexSteps = 16
)

// indexing keeps the index in step with the applied log, beside all other work.
type indexing struct {
	index    *logindex.Index
	builder  *logindex.Builder
	unit     int // the bytes of log that a step reads
	stepping bool
	behind   bool
	due      time.Duration
	seen     vsr.Op // applied, when a step last left nothing to do
}

// startIndexing makes each of the index's smallest files describe as much log as
// lies between two checkpoints.
func (n *Node) startIndexing() {
	x := &n.reads.indexing
	x.index = logindex.New(n.disk.Folder())
	x.unit = int(n.config.CheckpointBytes / logindex.FileUnits)
	x.builder = logindex.NewBuilder(x.index, n.machine.broker.NewDecoder(), n.disk, int64(x.unit))
}

func (n *Node) advanceIndex() {
	x, applied := &n.reads.indexing, n.applied.op
	if x.stepping || applied == x.seen || n.host.Now() < x.due && (x.behind || n.disk.Reach(x.seen+1, x.unit) > applied) {
		return
	}
	x.stepping = true
	var more bool
	n.host.Spawn(func() {
		for range indexSteps {
			if more = x.builder.Step(); !more || !n.disk.Cached(x.builder.Next()) {
				return
			}
		}
	}, func() {
		if x.stepping, x.behind, x.due = false, more, n.host.Now()+indexPause; !more {
			x.seen, x.due = applied, n.host.Now()+indexRest
		}
	})
}
