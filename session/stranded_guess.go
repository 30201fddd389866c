package session

// Before snapshot version 7 a table does not know whether a session that ran nothing was finished with, and keeps
// no replies of stranded sessions. Logs of that time must replay as they first did.

// guessStranded is strandUnfinished for such a table.
func (t *Table) guessStranded(credential *Key, m *memory, s *slot, how ending) {
	writer := writerOf(&s.nonce)
	if s.watermark > 0 && m.replies > 0 && writerOf(&m.kept[0].nonce) != writer { // replies are kept until their writer has finished
		t.strand(credential, strandedSession{m.kept[0], keptReplies{refused: m.refused}})
	}
	t.guessEmptyStranded(credential, m, s)
	if s.watermark == 0 && how != finished && m.voucher.end != 0 && !m.voucher.isOf(writer) { // if s has none, that voucher stays and will not show this
		t.strand(credential, strandedSession{stub: stub{id: s.id}})
	}
}

// guessEmptyStranded takes the voucher in m for a sign of whether the last writer was another than that of s.
func (t *Table) guessEmptyStranded(credential *Key, m *memory, s *slot) {
	if m.latest > m.kept[0].id && !m.voucher.isOf(writerOf(&s.nonce)) {
		t.strand(credential, strandedSession{stub: stub{id: m.latest}})
	}
}

// guessPlaceFor is placeFor for such a table. The oldest entry that ran nothing makes way, or else the oldest.
func (list *strandedSessions) guessPlaceFor(s *strandedSession) int {
	place := maxStranded - 1
	for i := range list {
		old := &list[i]
		if old.id == 0 || old.id == s.id || old.watermark > 0 && s.watermark > 0 && writerOf(&old.nonce) == writerOf(&s.nonce) {
			return i
		} else if old.watermark == 0 {
			place = i // its writer may well have finished
		}
	}
	return place
}
