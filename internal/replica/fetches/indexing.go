package fetches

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
	indexPause = 10 * time.Millisecond
	indexRest  = 50 * time.Millisecond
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
	next     vsr.Op // the entry that the builder needs next
	seen     vsr.Op // applied, when a step last left nothing to do
}

// startIndexing makes each of the index's smallest files describe as much log as
// lies between two checkpoints.
func (s *Scheduler) startIndexing() {
	x := &s.indexing
	x.index = logindex.New(s.disk.Folder())
	x.unit = int(s.config.CheckpointBytes / logindex.FileUnits)
	x.builder = logindex.NewBuilder(x.index, s.config.NewDecoder(), s.disk, int64(x.unit))
}

// IsIndexing reports whether the index is behind, and so its next step waits for a Tick.
func (s *Scheduler) IsIndexing() bool { return s.behind }

func (s *Scheduler) advanceIndex() {
	x, applied := &s.indexing, s.applied.Op
	if x.stepping || applied == x.seen || s.host.Now() < x.due && (x.behind || s.disk.Reach(x.seen+1, x.unit) > applied) {
		return
	}
	x.stepping = true
	var more bool
	s.host.Spawn(func() {
		for range indexSteps {
			more = x.builder.Step()
			if !more || !s.disk.Cached(x.builder.Next()) {
				return
			}
		}
	}, func() {
		x.stepping, x.behind, x.due, x.next = false, more, s.host.Now()+indexPause, x.builder.Next()
		if !more {
			x.seen, x.due = applied, s.host.Now()+indexRest
		}
	})
}
