package salvage

import (
	"bytes"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// An ending follows the survivor's log to its end.
//
// The survivor does not know whether its last entries were committed. They are kept, since they may
// have been acknowledged. But a later primary may have replaced them, and that has two consequences.
//
// It may have told their writers that they were too late and never will run. So their deadlines are
// judged as of the salvage, which commits them.
//
// And it may have given their numbers to other records, which readers have passed. If the survivor may have been
// deposed, the gap therefore comes before those entries. A reader that did have them then gets them twice.
type ending struct {
	seam    Seam
	last    vsr.Header // of the survivor's log
	deposed bool       // the survivor led the last entry's view, or knows of a later one

	head    vsr.Header  // of the successor's log so far
	shared  wire.Commit // the last number that means the same in both logs
	gap     wire.Commit // that has been put before the uncertain entries
	changed bool
}

func newEnding(found vsr.Recovered, seam Seam) *ending {
	led := int(found.Head.View%vsr.View(max(found.Meta.Replicas, 1))) == seam.Survivor
	return &ending{
		seam: seam, last: found.Head, deposed: led || found.Meta.View > found.Head.View,
		head: found.Checkpoint, shared: found.Checkpoint.Last,
	}
}

// take returns the next entry as the successor has it.
func (n *ending) take(e vsr.Entry, lead time.Duration) vsr.Entry {
	h := e.Header
	if h.Op > n.last.Commit {
		if n.deposed && n.gap == 0 && h.Numbers > 0 && wire.Format(h.Format) >= wire.Format3 {
			n.gap, n.changed = n.skip(lead), true
		}
		if hasDeadlines(e) {
			h.Clock, n.changed = n.seam.clock(h, lead), true
		}
	}
	if n.changed {
		h.Parent, h.Last, h.Clock = n.head.Sum, h.Last+n.gap, max(h.Clock, n.head.Clock)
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

func hasDeadlines(e vsr.Entry) bool {
	var cmd wire.Command
	var submit wire.Submit
	for commands := e.Body(); e.Kind == vsr.KindBatch && len(commands) > 0; {
		var err error
		if commands, err = cmd.Next(commands); err != nil {
			return false
		}
		if cmd.Kind == wire.KindSubmit && cmd.DecodeSubmit(&submit) == nil &&
			slices.ContainsFunc(submit.Writes, func(w wire.Write) bool { return w.Deadline != 0 }) {
			return true
		}
	}
	return false
}
