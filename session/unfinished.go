package session

import "encoding/binary"

// A credential's memory says whether the writer of its latest session has finished with that session. If the session ran
// something, its replies are kept until then. If it ran nothing it has no receipt, and its nonce takes the place of the replies.
// A writer finishes with a session by closing it, by naming it in a registration, or by registering once its receipt's protection has ended.

// awaitedNonce returns the nonce of the latest session, if its writer has not finished with it.
func (m *memory) awaitedNonce() (nonce Nonce, awaited bool) {
	if m.marks&emptyAwaited == 0 {
		return m.kept[0].nonce, m.replies > 0
	}
	binary.LittleEndian.PutUint64(nonce[:], uint64(m.last.commit))
	binary.LittleEndian.PutUint64(nonce[8:], m.last.value)
	return nonce, true
}

// noteEmpty records the end of a session that ran nothing. m keeps no replies.
func (m *memory) noteEmpty(nonce *Nonce, awaited bool) {
	m.marks, m.last = m.marks&^emptyAwaited|finishedWith, outcome{}
	if awaited {
		m.marks ^= finishedWith | emptyAwaited
		m.last = outcome{Commit(binary.LittleEndian.Uint64(nonce[:])), binary.LittleEndian.Uint64(nonce[8:])}
	}
}

// noteFinished takes from a registration which ended sessions its writer has finished with. It runs while they are still protected.
func (t *Table) noteFinished(r *Registration, o occupants) {
	m := t.memoryAt(o.memory)
	nonce, awaited := m.awaitedNonce()
	named := r.finishes(&nonce) && (awaited || m.latest == m.kept[0].id) // any earlier session may be stranded
	if awaited && (named || writerOf(&nonce) == writerOf(&r.Nonce) && !t.isProtected(m)) {
		t.finishLatest(t.history.Edit(o.memory))
	}
	if !named && r.Finished != (Nonce{}) && (o.own == 0 || !r.finishes(&t.slots.At(o.own).nonce)) {
		t.finishStranded(&r.Credential, func(s *stub) bool { return r.finishes(&s.nonce) })
	}
}

// noteClosed is the same for the close of an ended session.
func (t *Table) noteClosed(credential *Key, id ID) {
	if r := t.history.Find(credential); r != 0 && t.history.At(r).latest == id && t.history.At(r).marks&emptyAwaited != 0 {
		t.finishLatest(t.history.Edit(r))
	}
	t.finishStranded(credential, func(s *stub) bool { return s.id == id })
}

func (t *Table) finishLatest(m *memory) {
	if m.marks&emptyAwaited != 0 {
		m.noteEmpty(nil, false)
	} else {
		t.dropReplies(m.kept[0].id, &m.keptReplies)
	}
}

// strandUnfinished runs before the end of session s is noted in m, its credential's memory.
func (t *Table) strandUnfinished(credential *Key, m *memory, s *slot) {
	if m.replies > 0 {
		t.strand(credential, strandedSession{m.kept[0], keptReplies{last: m.last, refused: m.refused, replies: m.replies, marks: m.marks & inRow}})
	}
	switch nonce, _ := m.awaitedNonce(); {
	case m.marks&emptyAwaited != 0:
		t.strand(credential, strandedSession{stub: stub{id: m.latest, nonce: nonce}})
	case m.marks&finishedWith == 0: // it may have ended under the older rule
		t.guessEmptyStranded(credential, m, s)
	}
	m.replies, m.marks, m.last = 0, m.marks&outran, outcome{}
}
