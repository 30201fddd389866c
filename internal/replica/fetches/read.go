package fetches

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/base/prefixes"
	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/coldlog"
	"corvale.example/harrowgate/internal/replica/logread"
)

const (
	// maxWait bounds a long poll.
	maxWait = 30 * time.Second
	// Patience is how long a read waits for this replica to catch up with
	// it, or for an applied entry to reach the disk, before it is told to retry.
	Patience = time.Second
	// A frame's memory is used again from smallFrame on. From largeFrame on, it is sent in the buffer in which it was gathered.
	smallFrame, largeFrame = 8 << 10, spare.MaxSized
)

// frames holds buffers in which to gather records.
var frames spare.Buffers

// Sent takes back a frame that a Scheduler handed to a link, once nothing refers to
// it any more. A host need not call it.
func Sent(frame []byte) {
	switch f := wire.Frame(frame); {
	case len(f) < smallFrame || f.Type() != wire.TypeDelivery:
	case len(f) >= largeFrame:
		frames.Put(new(frame))
	case cap(f) == spare.Capacity(len(f)):
		spare.Return(new(frame))
	}
}

// A Request is a checked frame of a link that reads.
type Request struct {
	kind  wire.Type // 0 if the frame is of another sort
	fetch wire.Fetch
	watch wire.Watch
}

// Reads reports whether the frame last parsed was of a link that reads.
func (r *Request) Reads() bool { return r.kind != 0 }

// Parse checks a frame, which r then aliases, unless it is of another sort.
func (r *Request) Parse(frame wire.Frame) (err error) {
	r.kind = frame.Type()
	switch r.kind {
	case wire.TypeFetch:
		err = r.fetch.Decode(frame.Body())
	case wire.TypeWatch:
		err = r.watch.Decode(frame.Body())
	case wire.TypeTail:
		var m wire.Tail
		err = m.Decode(frame.Body())
		r.fetch = wire.Fetch{ID: m.ID, After: m.After, View: m.View, MaxBytes: m.MaxBytes, Wait: m.Wait}
	default:
		r.kind = 0
	}
	return err
}

// A Link is one connection from an edge, and what it has asked for.
type Link struct {
	// Send takes each answer. It is nil once the link has ended.
	Send func(frame []byte)
	// Runs says that its edge understands a wire.Run.
	Runs bool

	unanswered int
	room       int // that their frames may take
	watched    prefixes.Set
	tailing    bool // so watched is in use, and must not change
}

type read struct {
	logread.Query
	kind     wire.Type
	link     *Link
	began    time.Duration
	deadline time.Duration
	ready    time.Duration // since when it has waited for a pass that gets it somewhere
	caughtUp bool          // it has found nothing through After
	lacked   *coldlog.Log  // of its last pass, while it waits for the archive
}

func (r *read) room() int { return int(min(cmp.Or(r.Room, wire.MaxFrame), wire.MaxFrame)) }

// Begin takes a link's request, and keeps none of its bytes. After an error the host closes the link.
func (s *Scheduler) Begin(link *Link, request *Request) error {
	now := s.host.Now()
	s.asked = now
	if link.tailing && request.kind != wire.TypeFetch {
		return fmt.Errorf("%w: frame type %d came while a tail was unanswered", wire.ErrMalformed, request.kind)
	}
	if request.kind == wire.TypeWatch {
		return link.watch(&request.watch)
	}
	r := &read{kind: request.kind, link: link, began: now}
	r.Fetch, r.deadline = request.fetch, now+min(time.Duration(request.fetch.Wait)*time.Millisecond, maxWait)
	r.Prefix, r.Filter = bytes.Clone(r.Prefix), bytes.Clone(r.Filter)
	if link.unanswered == wire.MaxFetches || link.room+r.room() > wire.MaxFetchRoom {
		return ErrFlooded
	}
	link.unanswered, link.room = link.unanswered+1, link.room+r.room()
	if r.kind == wire.TypeTail {
		// It waits for a tick, so that all the edges' feeds share a pass.
		link.tailing, r.Set, r.Runs, r.caughtUp = true, &link.watched, link.Runs, true
		s.waiting = append(s.waiting, r)
		return nil
	}
	s.advanceRead(r)
	s.startPasses()
	return nil
}

func (l *Link) watch(m *wire.Watch) error {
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

// Tick looks at the reads that wait for the log. Doing so on each tick,
// rather than on each entry, makes them cost writers nothing.
func (s *Scheduler) Tick() {
	s.advanceIndex()
	s.ahead.expire(s.host.Now())
	s.shares.Expire(s.host.Now())
	s.watchParked()
	waiting := s.waiting
	s.waiting = waiting[:0] // advanceRead puts back at most the read that it is given
	for _, r := range waiting {
		s.advanceRead(r)
	}
	clear(waiting[len(s.waiting):])
	s.startPasses()
}

func (s *Scheduler) advanceRead(r *read) {
	now, behind := s.host.Now(), s.applied.Commit < r.AtLeast
	switch {
	case r.link.Send == nil:
	case !s.config.Serving() || behind && now >= max(r.deadline, r.began+Patience):
		s.refuse(r)
	case behind || r.caughtUp && s.applied.Commit <= r.After && now < r.deadline, s.awaitsShares(r):
		s.waiting = append(s.waiting, r)
	default:
		r.ready = now
		s.queueRead(r)
	}
}

func (s *Scheduler) refuse(r *read) { s.refuseFor(r, wire.RetryLater, "") }

// passed decides what becomes of a read after a pass.
func (s *Scheduler) passed(r *read) {
	now, a := s.host.Now(), &r.Answer
	switch {
	case a.Result == wire.RetryLater && now < r.began+Patience:
		// Replication mends the hole.
		r.caughtUp = false
		s.waiting = append(s.waiting, r)
	case a.Result == wire.OK && a.Through == r.After && !a.Full && a.Through < min(a.Head, cmp.Or(r.Until, a.Head)):
		s.queueRead(r) // the pass ended before it came to this one
	case a.Result != wire.OK || a.Count > 0 || a.Full || a.Released && a.Through > r.After || now >= r.deadline || r.kind == wire.TypeTail:
		s.finishRead(r)
	default:
		r.GoOn()
		r.caughtUp = a.Through >= a.Head || r.Until != 0 && a.Through >= r.Until
		if r.caughtUp {
			s.waiting = append(s.waiting, r)
		} else {
			s.advanceRead(r)
		}
	}
}

func (s *Scheduler) finishRead(r *read) {
	if r.Answer.Foreign && r.Until == 0 {
		s.config.Foreign(r.After)
	}
	link := r.link
	link.unanswered, link.room = link.unanswered-1, link.room-r.room()
	link.tailing = link.tailing && r.kind != wire.TypeTail
	if r.link.Send != nil {
		r.link.Send(r.Frame)
	}
}
