package session

import "corvale.example/harrowgate/internal/base/flat"

// A session is stranded if its writer had not finished with it when another writer of the credential came. That
// writer may return much later with requests in flight, so the receipt is kept apart from the credential's last two.
// It is a copy of a fact that never changes. So losing it can only turn an outcome into "unknown".

// maxStranded bounds the stranded sessions of one credential. The oldest that ran nothing makes way, or else the oldest.
const maxStranded = 8

type strandedSession struct {
	stub
	refused uint16
}

// strandedSessions are one credential's, newest first. An id is 0 where there is none.
type strandedSessions [maxStranded]strandedSession

// strandedCredentials returns for how many credentials a table keeps those.
func (l Limits) strandedCredentials() int { return max(l.Slots, l.Receipts/16) }

// findStranded runs before the end of session s is noted in m, its credential's memory.
func (t *Table) findStranded(credential *Key, m *memory, s *slot, how ending) {
	writer := writerOf(&s.nonce)
	if s.watermark > 0 && m.replies > 0 && writerOf(&m.kept[0].nonce) != writer { // replies are kept until their writer has finished
		t.strand(credential, strandedSession{m.kept[0], m.refused[0]})
	}
	// A session that ran nothing leaves no nonce. The voucher in m shows whether the last writer was another.
	if m.voucher.isOf(writer) {
		return
	}
	if m.latest > m.kept[0].id {
		t.strand(credential, strandedSession{stub: stub{id: m.latest}})
	}
	if s.watermark == 0 && how != finished && m.voucher.end != 0 { // if s has none, that voucher stays and will not show this
		t.strand(credential, strandedSession{stub: stub{id: s.id}})
	}
}

// placeFor returns the index of the entry that makes way for s.
func (list *strandedSessions) placeFor(s *strandedSession) int {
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

func (t *Table) strand(credential *Key, s strandedSession) {
	r := t.stranded.Find(credential)
	if r == 0 {
		if t.stranded.Len() >= t.limits.strandedCredentials() {
			t.stranded.Remove(t.stranded.Oldest())
		}
		r, _ = t.stranded.Add(credential)
	}
	list := t.stranded.Use(r)
	copy(list[1:], list[:list.placeFor(&s)])
	list[0] = s
	t.fold(uint64(s.id), uint64(t.stranded.Len()))
}

// orStranded returns a receipt that is known, or else that of the credential's stranded session that matches.
func (t *Table) orStranded(receipt Receipt, credential *Key, matches func(*stub) bool) Receipt {
	if receipt.Known {
		return receipt
	}
	r := t.stranded.Find(credential)
	if r == 0 {
		return receipt
	}
	for _, s := range t.stranded.At(r) {
		switch {
		case s.id == 0 || !matches(&s.stub):
		case s.watermark == 0:
			return Receipt{Known: true}
		default:
			return s.receipt(s.refused)
		}
	}
	return receipt
}

func (s *Snapshot) encodeStranded(e *flat.Encoder) {
	e.Uint(uint64(s.stranded.Len()))
	for key, list := range s.stranded.All() {
		e.Raw(key[:])
		for _, each := range list {
			if e.Uint(uint64(each.id)); each.id == 0 {
				break
			}
			e.Raw(each.nonce[:])
			e.Uints(uint64(each.watermark), uint64(each.refused))
			e.Word(uint64(each.digest))
		}
	}
}

func (t *Table) decodeStranded(d *flat.Decoder) {
	for range d.List("credentials with stranded sessions", MaxReceipts) {
		_, list := add(d, &t.stranded)
		for i := range list {
			s := &list[i]
			if s.id = ID(d.Uint()); s.id == 0 {
				break
			}
			s.nonce, s.watermark, s.refused, s.digest = d.Key(), RequestNum(d.Uint()), refusals(d), Digest(d.Word())
		}
	}
}
