package replica

import (
	"bytes"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/window"
	"corvale.example/harrowgate/internal/proto/wire"
)

// bulkTurn is how often a bulk batch may pass light ones that came after it.
const bulkTurn = 50 * time.Millisecond

// An intake keeps the primary's pipeline short. Whatever has entered the pipeline
// delays every later write, so batches wait here, in three classes:
//
//   - priority and control batches do not wait;
//   - light ones enter while the pipeline holds less than twice their window;
//   - bulk ones enter while it holds less than theirs.
//
// No batch passes an earlier one of its own class or of a more urgent one, so a
// gateway's writes keep their order. The edges send little bulk before it is
// answered, which leaves most of a backlog with them, to be shared out by gateway.
type intake struct {
	lightWindow, bulkWindow window.Window
	light, bulk             []waitingBatch
	bytes                   int           // of those
	bulkEntered             time.Duration // last
	bulkLevel               uint64        // where the share of the edge last served began
	arrivals                uint64
}

type waitingBatch struct {
	sender
	commands []byte
	arrival  uint64 // its place among all
}

// Bulk's window has a low floor, since on a slow cluster the floor alone would be a long
// queue in front of everybody. The other's lets a new primary take all that has waited.
var (
	lightWindow = window.Window{Floor: 2 << 20, Ceiling: 12 << 20, Slack: 16 * time.Millisecond}
	bulkWindow  = window.Window{Floor: 128 << 10, Ceiling: 12 << 20, Slack: 20 * time.Millisecond}
)

// passed takes the length of an entry's trip through the pipeline.
func (in *intake) passed(now, trip time.Duration) {
	in.lightWindow.Passed(now, trip)
	in.bulkWindow.Passed(now, trip)
}

// take accepts an edge's batch for the log.
func (n *Node) take(s sender, b *wire.Batch) {
	in, queue := &n.term.intake, &n.term.intake.light
	if b.Bulk {
		queue = &in.bulk
	}
	if b.Priority {
		in.bulkWindow.Hurry(n.host.Now())
	}
	if b.Priority || b.Control || len(in.light)+len(*queue) == 0 && n.hasPipelineRoom(b.Bulk) {
		n.enqueue(s, b.Commands)
		return
	}
	s.size = len(b.Commands)
	in.arrivals++
	in.bytes += s.size
	n.countQueued(&s, s.size)
	*queue = append(*queue, waitingBatch{sender: s, commands: bytes.Clone(b.Commands), arrival: in.arrivals})
}

func (n *Node) hasPipelineRoom(bulk bool) bool {
	in := &n.term.intake
	inside := int(n.budget.unwritten) - in.bytes
	if bulk {
		return in.bulkWindow.Admits(inside)
	}
	return in.lightWindow.Admits(inside / 2)
}

// admitWaiting moves batches from the intake to the queue of entries.
func (n *Node) admitWaiting(now time.Duration) {
	for in := &n.term.intake; len(in.light)+len(in.bulk) > 0; {
		var b waitingBatch
		switch {
		case !n.hasPipelineRoom(false):
			return
		case len(in.light) == 0 && n.hasPipelineRoom(true), in.bulkOverdue(now):
			b, in.bulkEntered = in.takeBulk(), now
		case len(in.light) > 0:
			b, in.light[0], in.light = in.light[0], waitingBatch{}, in.light[1:]
		default:
			return
		}
		in.bytes -= b.size
		// An edge whose link has ended sends the batch again.
		if n.countQueued(&b.sender, -b.size); b.edge.send != nil {
			n.enqueue(b.sender, b.commands)
		}
	}
}

// takeBulk gives the edges equal shares, by bytes. In one queue for all, each edge's window would
// follow the others' delay, and they would take turns to starve.
func (in *intake) takeBulk() waitingBatch {
	next := 0
	for i := range in.bulk {
		if len(in.light) > 0 && in.bulk[i].arrival > in.light[0].arrival {
			break
		}
		if in.bulk[i].edge.bulkServed < in.bulk[next].edge.bulkServed {
			next = i
		}
	}
	b := in.bulk[next]
	in.bulk = slices.Delete(in.bulk, next, next+1)
	in.bulkLevel = max(in.bulkLevel, b.edge.bulkServed)
	b.edge.bulkServed = in.bulkLevel + uint64(b.size)
	return b
}

// bulkOverdue keeps light batches from shutting out bulk altogether.
func (in *intake) bulkOverdue(now time.Duration) bool {
	return len(in.bulk) > 0 && now >= in.bulkEntered+bulkTurn && (len(in.light) == 0 || in.bulk[0].arrival < in.light[0].arrival)
}

// waiting returns how long writes wait to reach the primary, at the median edge
// of those that are sending. It is 0 when they wait for something else.
func (n *Node) waiting() time.Duration {
	// Less than a primary takes to give way, or it would do so whenever a backlog ended in silence.
	const recent = 300 * time.Millisecond
	if n.term == nil || n.term.full || n.applied.Pressure {
		return 0
	}
	var waits []time.Duration
	now := n.host.Now()
	for _, e := range n.edges.list {
		if e.batched > 0 && now-e.batched < recent {
			waits = append(waits, e.waited)
		}
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}
