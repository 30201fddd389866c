package session

import (
	"encoding/binary"
	"math"

	"corvale.example/harrowgate/internal/base/flat"
)

// A spill holds the vouchers that are not in a credential's memory: those of its further writers, and those of
// credentials that are not remembered. Each credential's are numbered from 0, without gaps.
type spill struct{ flat.LRU[spilledVoucher] }

type spilledVoucher struct {
	voucher
	number uint8
}

// spillKey returns the key of a credential's voucher. Given that key, it returns the credential.
func spillKey(credential *Key, number int) *Key {
	key := *credential
	binary.LittleEndian.PutUint64(key[8:], binary.LittleEndian.Uint64(key[8:])^uint64(number)*0x9e3779b97f4a7c15)
	return &key
}

// find returns the first of a credential's vouchers that matches, or 0.
func (s *spill) find(credential *Key, matches func(*voucher) bool) flat.Ref {
	for number := range min(MaxVouchers, s.Len()) {
		if ref := s.Find(spillKey(credential, number)); ref == 0 || matches(&s.At(ref).voucher) {
			return ref
		}
	}
	return 0
}

func (s *spill) count(credential *Key) (n int) {
	for s.Find(spillKey(credential, n)) != 0 {
		n++
	}
	return n
}

// add returns a place for another voucher of a credential.
func (s *spill) add(credential *Key) *voucher {
	number := s.count(credential)
	_, v := s.Add(spillKey(credential, number))
	v.number = uint8(number)
	return &v.voucher
}

// remove drops a voucher, and moves its credential's last one into the gap.
func (s *spill) remove(ref flat.Ref) {
	credential := spillKey(s.KeyAt(ref), int(s.At(ref).number))
	last := s.Find(spillKey(credential, s.count(credential)-1))
	if moved := s.At(last).voucher; last != ref {
		s.Edit(ref).voucher = moved
	}
	s.Remove(last)
}

// What version 4 adds to a snapshot. snapshot.go has the layout.

func (v *voucher) encode(e *flat.Encoder, near ID) {
	if e.Uint(uint64(v.end)); v.end != 0 {
		e.Uints(uint64(v.writer), uint64(v.last^near))
	}
}

func (v *voucher) decode(d *flat.Decoder, near ID) {
	if v.end = uint32(d.AtMost("the end of a voucher", math.MaxUint32)); v.end != 0 {
		v.writer, v.last = uint32(d.AtMost("a writer", math.MaxUint32)), ID(d.Uint())^near
	}
}

func (s *Snapshot) encodeSpilled(e *flat.Encoder) {
	e.Uint(uint64(s.spilled.Len()))
	for key, v := range s.spilled.All() {
		e.Raw(key[:])
		e.Uint(uint64(v.number))
		v.encode(e, 0)
	}
}

// decodeSpilled follows the credentials, of which so many have a voucher in their memory.
func (t *Table) decodeSpilled(d *flat.Decoder, inMemory int) {
	for range d.List("vouchers", 2*MaxReceipts+MaxSlots) {
		_, v := add(d, &t.spilled.LRU)
		v.number = uint8(d.AtMost("a voucher's number", MaxVouchers-1))
		if v.decode(d, 0); v.end == 0 {
			d.Fail("a voucher has no term")
		}
		t.mayHaveBars = t.mayHaveBars || v.isBar()
	}
	if found := inMemory + t.spilled.Len(); found != t.vouchers {
		d.Fail("it counts %d vouchers, and has %d", t.vouchers, found)
	}
	for ref := t.spilled.Oldest(); ref != 0; ref = t.spilled.Newer(ref) {
		if n := int(t.spilled.At(ref).number); n > 0 && t.spilled.count(spillKey(t.spilled.KeyAt(ref), n)) <= n {
			d.Fail("a credential's vouchers are numbered with a gap")
		}
	}
}
