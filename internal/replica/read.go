package replica

import (
	"bytes"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxWait bounds a long poll.
	maxWait = 30 * time.Second
	// readPatience is how long a read waits for this replica to catch up with
	// it, or for an applied entry to reach the disk, before it is told to retry.
	readPatience = time.Second
	// maxIdleScanners bounds the scanners kept for their buffers.
	maxIdleScanners = 4
	// largeFrame is the size from which records leave in the buffer that they
	// were gathered in, rather than in a copy.
	largeFrame = 512 << 10
)

// frames holds buffers in which to gather records.
var frames spare.Buffers

// Sent takes back a frame that a node handed to a link, once nothing refers to
// it any more. A host need not call it.
func Sent(frame []byte) {
	if len(frame) >= largeFrame && wire.Frame(frame).Type() == wire.TypeRecords {
		buf := frame // only this copy escapes
		frames.Put(&buf)
	}
}

// reads holds the long polls. They are looked at on each Tick rather than on
// each entry, so that a thousand consumers at the tail cost writers nothing.
type reads struct {
	waiting  []*read
	scanners []*scanner
	ahead    readAhead
}

type read struct {
	wire.Read
	edge     *Edge
	began    time.Duration
	deadline time.Duration
	caughtUp bool // it has found nothing through After
}

func (n *Node) beginRead(from *Edge, request wire.Read) error {
	if from.read != nil {
		return fmt.Errorf("%w: a read before the last one on this link was answered", wire.ErrMalformed)
	}
	n.edges.remove(from)
	now := n.host.Now()
	request.Prefix = bytes.Clone(request.Prefix)
	wait := min(time.Duration(request.Wait)*time.Millisecond, maxWait)
	from.read = &read{Read: request, edge: from, began: now, deadline: now + wait}
	n.advanceRead(from.read)
	return nil
}

func (n *Node) pollReads() {
	n.reads.ahead.expire(n.host.Now())
	waiting := n.reads.waiting
	n.reads.waiting = waiting[:0] // advanceRead puts back at most the read that it is given
	for _, r := range waiting {
		n.advanceRead(r)
	}
	clear(waiting[len(n.reads.waiting):])
}

func (n *Node) advanceRead(r *read) {
	now, behind := n.host.Now(), n.applied.commit < r.AtLeast
	switch {
	case r.edge.send == nil:
	case !n.vsr.Serving() || behind && now >= max(r.deadline, r.began+readPatience):
		refusal := wire.Records{ID: r.ID, Result: wire.RetryLater, Through: r.After}
		n.finishRead(r, refusal.Append(nil))
	case behind || r.caughtUp && n.applied.commit <= r.After && now < r.deadline:
		n.reads.waiting = append(n.reads.waiting, r)
	default:
		n.scan(r)
	}
}

func (n *Node) scan(r *read) {
	s := n.takeScanner()
	s.next, s.run = 0, 0
	var frame []byte
	var head wire.Records
	n.host.Spawn(func() {
		// An error comes with a frame that says retry_later, and replication mends the hole.
		buf := frames.Get()
		if frame, head, _ = s.reader.Read(*buf, &r.Read); len(frame) < largeFrame {
			*buf, frame = frame, bytes.Clone(frame)
			frames.Put(buf)
		}
	}, func() {
		if head.Through < head.Head && s.run >= n.config.EntryBytes/2 {
			n.prefetch(s.next, aheadChunks)
		}
		if len(n.reads.scanners) < maxIdleScanners {
			n.reads.scanners = append(n.reads.scanners, s)
		}
		switch now := n.host.Now(); {
		case head.Result == wire.RetryLater && now < r.began+readPatience:
			r.caughtUp = false
			n.reads.waiting = append(n.reads.waiting, r)
		case head.Result != wire.OK || head.Count > 0 || now >= r.deadline:
			n.finishRead(r, frame)
		case head.Through < head.Head:
			r.After, r.caughtUp = head.Through, false
			n.advanceRead(r)
		default:
			r.After, r.caughtUp = head.Through, true
			n.reads.waiting = append(n.reads.waiting, r)
		}
	})
}

func (n *Node) takeScanner() *scanner {
	last := len(n.reads.scanners) - 1
	if last < 0 {
		s := &scanner{ahead: &n.reads.ahead}
		s.reader = n.machine.broker.NewReader(s)
		return s
	}
	s := n.reads.scanners[last]
	n.reads.scanners = n.reads.scanners[:last]
	return s
}

func (n *Node) finishRead(r *read, frame []byte) {
	r.edge.read = nil
	if r.edge.send != nil {
		r.edge.send(frame)
	}
}
