package session

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
)

// A session is stranded if its writer had not finished with it when another writer of the credential came. That
// writer may return much later with requests in flight, so the receipt is kept apart from the credential's last two.
// It is a copy of a fact that never changes. So losing it can only turn an outcome into "unknown".

// maxStranded bounds the stranded sessions of one credential. The oldest makes way.
const maxStranded = 8

type strandedSession struct {
	stub
	refused uint16
}

// strandedSessions are one credential's, newest first, and at most one for each writer. An id is 0 where there is none.
type strandedSessions [maxStranded]strandedSession

// strandedCredentials returns for how many credentials a table keeps those.
func (l Limits) strandedCredentials() int { return max(l.Slots, l.Receipts/16) }

func (t *Table) strand(credential *Key, s strandedSession) {
	if !t.strands {
		return
	}
	r := t.stranded.Find(credential)
	if r == 0 {
		if t.stranded.Len() >= t.limits.strandedCredentials() {
			t.stranded.Remove(t.stranded.Oldest())
		}
		r, _ = t.stranded.Add(credential)
	}
	list := t.stranded.Use(r)
	replaced := slices.IndexFunc(list[:], func(old strandedSession) bool { return old.id == 0 || writerOf(&old.nonce) == writerOf(&s.nonce) })
	if replaced < 0 {
		replaced = maxStranded - 1
	}
	copy(list[1:], list[:replaced])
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
