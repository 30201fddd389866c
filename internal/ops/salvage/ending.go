package salvage

import (
	"bytes"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An ending follows the survivor's log to its end.
//
// The survivor does not know whether its last entries were committed. They may have been acknowledged, so
// they are kept, with their own times: a write among them runs as it did, or would have, in the old cluster.
//
// But a later primary may have replaced them, and given their numbers to other records, which readers have passed.
// No survivor can rule that out: a backup may have been cut off with its primary. The gap therefore comes
// before those entries. A reader that did have them then gets them twice.
type ending struct {
	seam Seam
	last vsr.Header // of the survivor's log

	head   vsr.Header  // of the successor's log so far
	shared wire.Commit // the last number that means the same in both logs
	gap    wire.Commit // that has been put before the uncertain entries
}

func newEnding(found vsr.Recovered, seam Seam) *ending {
	return &ending{
		seam: seam, last: found.Head,
		head: found.Checkpoint, shared: found.Checkpoint.Last,
	}
}

// take returns the next entry as the successor has it.
func (n *ending) take(e vsr.Entry, lead time.Duration) vsr.Entry {
	h := e.Header
	if n.gap == 0 && h.Op > n.last.Commit && h.Numbers > 0 && wire.Format(h.Format) >= wire.Format3 {
		n.gap = n.skip(lead)
	}
	if n.gap > 0 {
		h.Parent, h.Last = n.head.Sum, h.Last+n.gap
		e = vsr.Seal(h, bytes.Clone(e.Bytes))
	}
	n.head = e.Header
	if n.gap == 0 {
		n.shared = e.Last
	}
	return e
}

// skip returns how many numbers have yet to be passed over.
func (n *ending) skip(lead time.Duration) wire.Commit {
	if n.gap > 0 {
		return 0
	}
	return replica.SkipAfter(n.last, n.seam.clock(n.last, lead), n.seam.Random)
}
