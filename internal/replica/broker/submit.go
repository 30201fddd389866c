package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/session"
)

// submit runs a registration, a keep-alive or writes.
//
// Here and in what it calls, large structures are filled in place. Go makes one
// field by field and then copies it in wider moves, and the processor cannot begin
// those until every earlier store has reached the cache.
func (b *Broker) submit(out *[]byte) {
	w := b.entry.Step
	s, key := &w.Submit, &w.Command.Key
	b.verdict.needed = b.verdict.needed || len(s.Writes) > 0
	if b.refuseForeign(out, w.End()) {
		return
	}
	if s.MQTT != nil {
		b.mqttSubmit(out)
		return
	}

	id, writes := s.Session, len(s.Writes)
	var o answer.Outcome
	o.Commit = w.End()
	switch {
	case id == 0:
		b.table.RegisterInto(&o.Admission, w.At, b.registration(new(session.Registration)))
		id = o.Admission.Session
		if id == 0 {
			writes, o.RefusedFor = 0, b.refusedFor()
			if o.Admission.Barred {
				o.RefusedFor = b.lineage.UnbrokenFor()
			}
		} else if !o.Admission.Yielded && o.Admission.Decision != session.Passing {
			b.table.NameHolder(*key, w.Command.Name)
		}
	case writes == 0:
		o.Ended = !b.table.KeepAlive(w.At, *key, id)
		b.table.NameHolder(*key, w.Command.Name) // its session may be older than format 2
	}
	for i := 0; i < writes && !o.Ended; i++ {
		at, decided := w.FirstWrite()+wire.Commit(i), &b.decided[i]
		b.table.RequestInto(decided, at, w.Request(new(session.Request), id, i), func() (uint64, bool) { return b.write(at, id, i) })
		o.Ended = decided.Verdict == session.Ended
		if !o.Ended {
			o.Requests = b.decided[:i+1]
		}
	}
	if out != nil {
		if s.AsksTag {
			o.LastTag = new(b.tags.Last(sessions{b}, key))
		}
		*out = b.answers.Submit(*out, b.table, key, s, &o)
	}
}

// write makes a record of write i and returns its offset, or why it is refused.
func (b *Broker) write(at wire.Commit, id wire.SessionID, i int) (value uint64, refused bool) {
	w := b.entry.Step
	if w.Command.Denied>>i&1 == 1 {
		return wire.RefusedForbidden, true
	}
	write := &w.Submit.Writes[i]
	if refusal := b.dates.JudgeDeadline(write.Deadline); refusal != 0 {
		return refusal, true
	}
	name := write.Topic
	if !w.Ordinary && wire.IsAudit(name) && b.entry.Format.Has(rule.AuditTrail) {
		return wire.RefusedForbidden, true
	}
	ref := b.topicOfWrite(i)
	if ref == 0 {
		return wire.RefusedTopicLimit, true
	}
	if w.Submit.Session != 0 {
		id = 0
	}
	b.tags.NoteWrite(sessions{b}, &w.Command.Key, write.Tag, at, w.Submit.MQTT != nil)
	return appendRecord(b, ref, topiclog.DigestMark(b.entry.Format, ref, name), write.Tag, at, id, wire.ShareMarkOf(w.Command.Name)), false
}

// appendRecord returns the offset of a topic's new record. For mark see topiclog.DigestMark, and for id verdict.session.
func appendRecord(b *Broker, topic flat.Ref, mark, tag uint64, at wire.Commit, id wire.SessionID, by wire.ShareMark) uint64 {
	offset := b.topicLog.Append(topic, at, by)
	if tag != 0 {
		b.entry.Fold(tag, uint64(at))
	}
	b.verdict.add(verdict{commit: at, offset: offset, session: id})
	b.entry.Fold(mark+offset, uint64(at))
	return offset
}

func (b *Broker) close(out *[]byte) {
	w := b.entry.Step
	var c wire.Close
	if c.Decode(w.Command.Body) != nil {
		b.entry.SkipMalformed(out)
		return
	}
	if c.Last {
		b.table.ReturnVoucher(w.Command.Key, c.Session) // there is none before format 5
	}
	b.table.Close(w.At, w.Command.Key, c.Session)
	if c.Quiet {
		apply.NoAnswer(out)
	} else if out != nil {
		*out = answer.Closed(*out, b.table, &w.Command.Key, c.Session, w.At)
	}
}

// barrier does nothing but use a commit number.
func (b *Broker) barrier(out *[]byte) {
	if out != nil {
		*out = answer.Barrier(*out, b.entry.At, b.topicLog.LastDiscard(), 0)
	}
}
