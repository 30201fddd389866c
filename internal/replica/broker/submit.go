package broker

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/session"
)

// submit runs a registration, a keep-alive or writes.
func (b *Broker) submit(out *[]byte) {
	w := &b.walk
	s, key := &w.submit, w.command.Key
	a := b.newAnswer(w.end())
	b.verdict.needed = b.verdict.needed || len(s.Writes) > 0

	switch {
	case s.Session == 0:
		admit(&a, b.table.Register(session.Commit(w.at), w.registration()))
	case len(s.Writes) == 0 && !b.table.KeepAlive(session.Commit(w.at), key, session.ID(s.Session)):
		a.Result = wire.SessionEnded
	}
	if live(a.Result) {
		b.runWrites(&a)
	}
	if out != nil {
		*out = b.appendAnswer(*out, &a)
	}
}

// newAnswer starts the answer to the submit that b.walk is at.
func (b *Broker) newAnswer(committed uint64) wire.Answer {
	s := &b.walk.submit
	return wire.Answer{Result: wire.OK, Session: s.Session, Commit: committed, Nonce: s.Nonce, First: s.First, Replies: b.replies[:0]}
}

func live(r wire.Result) bool { return r == wire.OK || r == wire.Registered }

func (w *walker) registration() session.Registration {
	s := &w.submit
	return session.Registration{
		Credential: w.command.Key, Nonce: s.Nonce, Since: session.Commit(s.Since),
		Window: int(s.Window), Finished: s.Finished, Priority: w.command.Priority,
	}
}

// request describes write i of the submit, in session id.
func (w *walker) request(id uint64, i int) session.Request {
	return session.Request{
		Credential: w.command.Key, Session: session.ID(id),
		Number: session.RequestNum(w.submit.First + uint64(i)), Checksum: session.Checksum(w.submit.Writes[i].Checksum),
	}
}

func (b *Broker) runWrites(a *wire.Answer) {
	w := &b.walk
	for i := range w.submit.Writes {
		at := w.firstWrite() + uint64(i)
		answer := b.table.Request(session.Commit(at), w.request(a.Session, i), func() (uint64, bool) {
			return b.write(at, a.Session, i)
		})
		if answer.Verdict == session.Ended {
			a.Result = wire.SessionEnded
			return
		}
		a.Next, a.Replies = uint64(answer.Expected), append(a.Replies, reply(answer))
	}
}

// write makes a record of write i and returns its offset, or why it is refused.
func (b *Broker) write(at, id uint64, i int) (value uint64, refused bool) {
	w := &b.walk
	if w.command.Denied>>i&1 == 1 {
		return wire.RefusedForbidden, true
	}
	ref, hash := b.topics.find(w.submit.Writes[i].Topic)
	if ref == 0 {
		if b.topics.len() >= b.limits.Topics {
			return wire.RefusedTopicLimit, true
		}
		ref = b.topics.add(w.submit.Writes[i].Topic, hash)
	}
	t := b.topics.pool.Edit(ref)
	if t.last <= b.retention.floor.commit {
		t.first = at
	}
	offset := t.records
	t.records, t.last, b.lastRecord = offset+1, at, at

	v := verdict{commit: at, offset: offset}
	if w.submit.Session == 0 {
		v.session = id
	}
	b.verdict.add(v)
	b.fold(hash+offset, at)
	return offset, false
}

func (b *Broker) close(out *[]byte) {
	w := &b.walk
	var c wire.Close
	if c.Decode(w.command.Body) != nil {
		b.skip(out)
		return
	}
	b.table.Close(session.Commit(w.at), w.command.Key, session.ID(c.Session))
	if c.Quiet {
		noAnswer(out)
	} else if out != nil {
		*out = b.appendAnswer(*out, &wire.Answer{Result: wire.Closed, Session: c.Session, Commit: w.at})
	}
}

// appendAnswer adds what the table knows of a's session, and encodes a.
func (b *Broker) appendAnswer(dst []byte, a *wire.Answer) []byte {
	key := b.walk.command.Key
	switch {
	case live(a.Result):
		a.Pressure = b.table.Pressure()
		if a.Next == 0 {
			a.Next = uint64(b.table.Expected(key, session.ID(a.Session)))
		}
	case a.Result == wire.SessionEnded || a.Result == wire.Closed:
		attach(a, b.table.Receipt(session.Commit(a.Commit), key, session.ID(a.Session)))
	}
	return a.Append(dst)
}

func attach(a *wire.Answer, r session.Receipt) {
	a.Known = r.Known
	a.Receipt = wire.Receipt{Session: uint64(r.Session), Through: uint64(r.Watermark), Refused: r.Refused, Digest: uint64(r.Digest)}
}

// Slots mostly come free because their holders close, long before any lease
// ends, so a client is told to come back within these times at the latest.
const (
	retryBusy   = time.Second
	retryLeast  = 100 * time.Millisecond
	retrySpread = 400 * time.Millisecond // by nonce, so that a herd does not return together
)

// admit puts the outcome of a registration into a.
func admit(a *wire.Answer, admission session.Admission) {
	switch admission.Decision {
	case session.Opened, session.TookOver, session.Resumed:
		a.Result, a.Session = wire.Registered, uint64(admission.Session)
	case session.Outdated:
		a.Result = wire.Stale
		attach(a, admission.Receipt)
	case session.Busy:
		retryLater(a, min(admission.RetryAfter, retryBusy))
		a.Taken = true
	case session.Full:
		retryLater(a, min(admission.RetryAfter, spread(&a.Nonce)))
	default:
		a.Result = wire.Invalid
	}
}

func spread(id *[16]byte) time.Duration {
	return retryLeast + time.Duration(flat.Hash(id)%uint64(retrySpread))
}

func retryLater(a *wire.Answer, after time.Duration) {
	a.Result, a.RetryAfter = wire.RetryLater, milliseconds(after)
}

func milliseconds(d time.Duration) uint32 {
	return uint32((d + time.Millisecond - 1) / time.Millisecond)
}

var results = [...]wire.Result{
	session.Applied: wire.Applied, session.Replayed: wire.Replayed, session.AlreadyApplied: wire.AlreadyApplied,
	session.Conflict: wire.Conflict, session.Stale: wire.Stale, session.Gap: wire.Gap, session.Undecided: wire.RetryLater,
}

func reply(a session.Answer) wire.Reply {
	r := wire.Reply{Result: results[a.Verdict], Commit: uint64(a.Reply.Commit), Offset: a.Reply.Value}
	if a.Reply.Refused {
		r.Result = wire.Refused
	}
	return r
}
