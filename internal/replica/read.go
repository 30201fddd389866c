package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

const (
	// maxWait bounds a long poll.
	maxWait = 30 * time.Second
	// readPatience is how long a read waits for this replica to catch up with
	// it, or for an applied entry to reach the disk, before it is told to retry.
	readPatience = time.Second
	// largeFrame is the size from which a frame's memory is used again.
	largeFrame = 512 << 10
)

// frames holds buffers in which to gather records.
var frames spare.Buffers

// Sent takes back a frame that a node handed to a link, once nothing refers to
// it any more. A host need not call it.
func Sent(frame []byte) {
	if f := wire.Frame(frame); len(f) >= largeFrame && f.Type() == wire.TypeDelivery {
		buf := frame // only this copy escapes
		frames.Put(&buf)
	}
}

// A readRequest is a checked frame of a link that reads.
type readRequest struct {
	kind  wire.Type // 0 if the frame is of another sort
	fetch wire.Fetch
	watch wire.Watch
}

func (r *readRequest) parse(frame wire.Frame) (err error) {
	switch r.kind = frame.Type(); r.kind {
	case wire.TypeFetch:
		err = r.fetch.Decode(frame.Body())
	case wire.TypeWatch:
		err = r.watch.Decode(frame.Body())
	case wire.TypeTail:
		var m wire.Tail
		err = m.Decode(frame.Body())
		r.fetch = wire.Fetch{ID: m.ID, After: m.After, MaxBytes: m.MaxBytes, Wait: m.Wait}
	default:
		r.kind = 0
	}
	return err
}

// linkReads is what one link has asked for.
type linkReads struct {
	unanswered int
	room       int // that their frames may take
	watched    prefixes.Set
	tailing    bool // so watched is in use, and must not change
}

type read struct {
	logread.Query
	kind     wire.Type
	edge     *Edge
	began    time.Duration
	deadline time.Duration
	ready    time.Duration // since when it has waited for a pass that gets it somewhere
	caughtUp bool          // it has found nothing through After
}

func (r *read) room() int { return int(min(cmp.Or(r.Room, wire.MaxFrame), wire.MaxFrame)) }

func (n *Node) beginRead(from *Edge, request *readRequest) error {
	n.edges.remove(from)
	link, now := &from.reads, n.host.Now()
	if link.tailing && request.kind != wire.TypeFetch {
		return fmt.Errorf("%w: frame type %d came while a tail was unanswered", wire.ErrMalformed, request.kind)
	}
	if request.kind == wire.TypeWatch {
		return link.watch(&request.watch)
	}
	r := &read{kind: request.kind, edge: from, began: now}
	r.Fetch, r.deadline = request.fetch, now+min(time.Duration(request.fetch.Wait)*time.Millisecond, maxWait)
	r.Prefix = bytes.Clone(r.Prefix)
	if link.unanswered == wire.MaxFetches || link.room+r.room() > wire.MaxFetchRoom {
		return ErrFlooded
	}
	link.unanswered, link.room = link.unanswered+1, link.room+r.room()
	if r.kind == wire.TypeTail {
		// It waits for a tick, so that all the edges' feeds share a pass.
		link.tailing, r.Set, r.caughtUp = true, &link.watched, true
		n.reads.waiting = append(n.reads.waiting, r)
		return nil
	}
	n.advanceRead(r)
	n.startPasses()
	return nil
}

func (l *linkReads) watch(m *wire.Watch) error {
	switch {
	case m.Remove:
		l.watched.Delete(string(m.Prefix))
	case l.watched.Len() == wire.MaxWatched:
		return ErrFlooded
	default:
		l.watched.Put(string(m.Prefix), struct{}{})
	}
	return nil
}

// pollReads looks at the reads that wait for the log. Doing so on each Tick,
// rather than on each entry, makes them cost writers nothing.
func (n *Node) pollReads() {
	n.advanceIndex()
	n.reads.ahead.expire(n.host.Now())
	n.vsr.SetReaders(n.reads.running[far] + min(len(n.reads.ready[far]), maxPasses[far]))
	waiting := n.reads.waiting
	n.reads.waiting = waiting[:0] // advanceRead puts back at most the read that it is given
	for _, r := range waiting {
		n.advanceRead(r)
	}
	clear(waiting[len(n.reads.waiting):])
	n.startPasses()
}

func (n *Node) advanceRead(r *read) {
	now, behind := n.host.Now(), n.applied.commit < r.AtLeast
	switch {
	case r.edge.send == nil:
	case !n.vsr.Serving() || behind && now >= max(r.deadline, r.began+readPatience):
		r.Answer = wire.Delivery{ID: r.ID, Result: wire.RetryLater, Through: r.After}
		r.Frame = r.Answer.Append(nil)
		n.finishRead(r)
	case behind || r.caughtUp && n.applied.commit <= r.After && now < r.deadline:
		n.reads.waiting = append(n.reads.waiting, r)
	default:
		r.ready = now
		n.queueRead(r)
	}
}

// passed decides what becomes of a read after a pass.
func (n *Node) passed(r *read) {
	now, a := n.host.Now(), &r.Answer
	switch {
	case a.Result == wire.RetryLater && now < r.began+readPatience:
		// Replication mends the hole.
		r.caughtUp = false
		n.reads.waiting = append(n.reads.waiting, r)
	case a.Result == wire.OK && a.Through == r.After && !a.Full && a.Through < min(a.Head, cmp.Or(r.Until, a.Head)):
		n.queueRead(r) // the pass ended before it came to this one
	case a.Result != wire.OK || a.Count > 0 || a.Full || a.Released && a.Through > r.After || now >= r.deadline || r.kind == wire.TypeTail:
		n.finishRead(r)
	default:
		r.Onward = false
		r.After, r.caughtUp = a.Through, a.Through >= a.Head || r.Until != 0 && a.Through >= r.Until
		if r.caughtUp {
			n.reads.waiting = append(n.reads.waiting, r)
		} else {
			n.advanceRead(r)
		}
	}
}

func (n *Node) finishRead(r *read) {
	if r.Answer.Foreign && r.Until == 0 {
		n.noteNumber(r.After)
	}
	link := &r.edge.reads
	link.unanswered, link.room = link.unanswered-1, link.room-r.room()
	link.tailing = link.tailing && r.kind != wire.TypeTail
	if r.edge.send != nil {
		r.edge.send(r.Frame)
	}
}
