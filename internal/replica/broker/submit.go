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
		o.Admission = b.table.Register(session.Commit(w.at), w.registration())
		if id = uint64(o.Admission.Session); id == 0 {
			writes = 0
		} else if !o.Admission.Yielded && o.Admission.Decision != session.Passing {
			b.table.NameHolder(*key, w.command.Name)
		}
	case writes == 0:
		o.Ended = !b.table.KeepAlive(session.Commit(w.at), *key, session.ID(id))
		b.table.NameHolder(*key, w.command.Name) // its session may be older than format 2
	}
	for i := 0; i < writes && !o.Ended; i++ {
		at := w.firstWrite() + uint64(i)
		decided := b.table.Request(session.Commit(at), w.request(id, i), func() (uint64, bool) { return b.write(at, id, i) })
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
		Credential: w.command.Key, Nonce: s.Nonce, Since: session.Commit(s.Since),
		Window: int(s.Window), Finished: s.Finished, Abridged: w.command.Packed, Priority: w.command.Priority,
		Tenure: session.Tenure(s.Tenure), First: session.RequestNum(s.First), Requests: len(s.Writes),
	}
}

// request describes write i of the submit, in session id.
func (w *step) request(id uint64, i int) session.Request {
	return session.Request{
		Credential: w.command.Key, Session: session.ID(id),
		Number: session.RequestNum(w.submit.First + uint64(i)), Checksum: session.Checksum(w.submit.Writes[i].Checksum),
	}
}

// write makes a record of write i and returns its offset, or why it is refused.
func (b *Broker) write(at, id uint64, i int) (value uint64, refused bool) {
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
		b.fold(write.Tag, at)
	}

	v := verdict{commit: at, offset: offset}
	if w.submit.Session == 0 {
		v.session = id
	}
	b.verdict.add(v)
	b.fold(b.topicMark(ref, name)+offset, at)
	return offset, false
}

func (b *Broker) close(out *[]byte) {
	w := b.walk
	var c wire.Close
	if c.Decode(w.command.Body) != nil {
		b.skip(out)
		return
	}
	b.table.Close(session.Commit(w.at), w.command.Key, session.ID(c.Session))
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
