package broker

import (
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/session"
)

// submit runs a registration, a keep-alive or writes.
func (b *Broker) submit(out *[]byte) {
	w := b.walk
	s, key := &w.submit, &w.command.Key
	o := answer.Outcome{Commit: w.end(), Requests: b.decided[:0]}
	b.verdict.needed = b.verdict.needed || len(s.Writes) > 0

	id, writes := s.Session, len(s.Writes)
	switch {
	case id == 0:
		o.Admission = b.table.Register(w.at, w.registration())
		if id = o.Admission.Session; id == 0 {
			writes = 0
		} else if !o.Admission.Yielded && o.Admission.Decision != session.Passing {
			b.table.NameHolder(*key, w.command.Name)
		}
	case writes == 0:
		o.Ended = !b.table.KeepAlive(w.at, *key, id)
		b.table.NameHolder(*key, w.command.Name) // its session may be older than format 2
	}
	for i := 0; i < writes && !o.Ended; i++ {
		at := w.firstWrite() + wire.Commit(i)
		decided := b.table.Request(at, w.request(id, i), func() (uint64, bool) { return b.write(at, id, i) })
		if o.Ended = decided.Verdict == session.Ended; !o.Ended {
			o.Requests = append(o.Requests, decided)
		}
	}
	if out != nil {
		if s.AsksTag {
			o.LastTag = new(b.lastTag(key))
		}
		*out = b.answers.Submit(*out, b.table, key, s, &o)
	}
}

func (w *step) registration() session.Registration {
	s := &w.submit
	return session.Registration{
		Credential: w.command.Key, Nonce: s.Nonce, Since: s.Since,
		Window: int(s.Window), Finished: s.Finished, Abridged: w.command.Packed, Priority: w.command.Priority,
		Tenure: session.Tenure(s.Tenure), First: s.First, Requests: len(s.Writes),
	}
}

// request describes write i of the submit, in session id.
func (w *step) request(id wire.SessionID, i int) session.Request {
	return session.Request{
		Credential: w.command.Key, Session: id,
		Number: w.submit.First + wire.RequestNum(i), Checksum: session.Checksum(w.submit.Writes[i].Checksum),
	}
}

// write makes a record of write i and returns its offset, or why it is refused.
func (b *Broker) write(at wire.Commit, id wire.SessionID, i int) (value uint64, refused bool) {
	w := b.walk
	if w.command.Denied>>i&1 == 1 {
		return wire.RefusedForbidden, true
	}
	write := &w.submit.Writes[i]
	if write.Deadline != 0 && uint64(b.clock.UnixMilli()) > write.Deadline {
		return wire.RefusedLate, true
	}
	name := write.Topic
	ref := b.topicFor(name)
	if ref == 0 {
		return wire.RefusedTopicLimit, true
	}
	t := b.topics.pool.Edit(ref)
	b.noteRecord(ref, t, at)
	offset := t.records
	t.records, t.last, b.lastRecord = offset+1, at, at

	if write.Tag != 0 {
		b.tags.set(&w.command.Key, lastTag{write.Tag, at})
		b.fold(write.Tag, uint64(at))
	}

	v := verdict{commit: at, offset: offset}
	if w.submit.Session == 0 {
		v.session = id
	}
	b.verdict.add(v)
	b.fold(b.topicMark(ref, name)+offset, uint64(at))
	return offset, false
}

func (b *Broker) close(out *[]byte) {
	w := b.walk
	var c wire.Close
	if c.Decode(w.command.Body) != nil {
		b.skip(out)
		return
	}
	b.table.Close(w.at, w.command.Key, c.Session)
	if c.Quiet {
		noAnswer(out)
	} else if out != nil {
		*out = answer.Closed(*out, b.table, &w.command.Key, c.Session, w.at)
	}
}

// barrier does nothing but use a commit number.
func (b *Broker) barrier(out *[]byte) {
	if out != nil {
		*out = answer.Barrier(*out, b.walk.at)
	}
}
