package broker

import (
	"bytes"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/answer"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/internal/replica/topiclog"
	"corvale.example/harrowgate/session"
)

// A summary goes with each step of a run. Most of a large fleet's commands are a registration with a plain write or two,
// and for those it has all that applying needs, in a third of the memory. Another core has usually written both.
type summary struct {
	session.OneOff     // Place is also set for any other registration that was scouted
	at, heard          wire.Commit
	name               uint64 // its wire.NameHash
	tag                uint64
	size               uint32 // see writers.sample
	offset, firstTopic uint32 // see apply.Step
	firstKey           uint32 // see run.keys
	author             wire.ShareMark
	plain              bool // otherwise only those three and Place are set
}

// fill describes a step whose key is filled in.
func (v *summary) fill(s *apply.Step) {
	c, m := &s.Command, &s.Submit
	v.offset, v.firstTopic, v.Place = uint32(s.Offset), uint32(s.FirstTopic), 0
	v.plain = s.Ordinary && c.Packed && c.Denied == 0 && m.Session == 0 && m.Nonce != wire.Nonce{} && m.Tenure == wire.Yield && !m.AsksTag &&
		m.Window <= session.MaxWindow && m.First == 1 && len(m.Writes) >= 1 && len(m.Writes) <= min(session.MaxOneOff, int(m.Window))
	for i := 0; v.plain && i < len(m.Writes); i++ {
		v.plain = m.Writes[i].Deadline == 0 && (i == 0 || bytes.Equal(m.Writes[i].Topic, m.Writes[0].Topic))
	}
	if v.plain {
		v.Credential, v.Nonce, v.Since, v.Window, v.Requests, v.Priority = c.Key, m.Nonce, m.Since, m.Window, uint8(len(m.Writes)), c.Priority
		v.Voucher, v.Checksum, v.Finished = wire.VoucherTerm(&m.Nonce), session.Checksum(m.Writes[0].Checksum), [flat.AbridgedSize]byte(m.Finished[:])
		v.at, v.heard, v.name, v.tag, v.size = s.At, c.Heard, wire.NameHash(c.Name), m.Writes[0].Tag, uint32(len(c.Name)+len(c.Body))
		v.author = wire.ShareMarkOf(c.Name)
	}
}

// pass does what Broker.command would with the running command, whose summary is plain, and reports true.
// If anything about it is unusual, it does nothing.
func (v *summary) pass(b *Broker, part *Part) bool {
	if !b.table.Passes(v.at, &v.OneOff) || b.writers.due < int64(v.size) || b.lineage.Skips().Holds(v.Since) ||
		b.splits.DisownsHashed(v.name, &v.Credential) || v.heard < b.revocations.Newest() && b.revocations.SenderMayBeRevoked() {
		return false
	}
	topic := b.ahead.knownTopic(b.topicLog.Prefetcher(), int(v.firstTopic))
	if topic == 0 {
		return false
	}
	b.writers.due -= int64(v.size)
	b.verdict.needed = true
	id, mark := wire.SessionID(v.at), topiclog.DigestMark(b.entry.Format, topic, nil)
	b.tags.NoteWrite(sessions{b}, &v.Credential, v.tag, v.at+1, false)
	offset := appendRecord(b, topic, mark, v.tag, v.at+1, id, v.author)
	var later [session.MaxOneOff - 1]session.Checksum
	for i := range int(v.Requests) - 1 {
		w, at := &b.ahead.writes[int(v.firstTopic)+1+i], v.at+2+wire.Commit(i)
		later[i] = session.Checksum(w.Checksum)
		b.tags.NoteWrite(sessions{b}, &v.Credential, w.Tag, at, false)
		appendRecord(b, topic, mark, w.Tag, at, id, v.author)
	}
	digest, voucher := b.table.Pass(v.at, &v.OneOff, later[:v.Requests-1], offset)
	if part != nil {
		part.Answers = answer.Passed(part.Answers, b.table, id, &v.OneOff, offset, digest, voucher)
	}
	return true
}
