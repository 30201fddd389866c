package session

import (
	"encoding/binary"
	"math"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// All programs of a credential share its receipts and its horizon. So a program that has paused cannot know that the
// table could still tell it "this never ran": others may have used up the receipts, or the table may have dropped them.
//
// A voucher gives one writer a horizon of its own. A writer is all the registrations of a credential whose
// nonces begin with the same four bytes. While it holds a voucher, it can send requests with a registration after
// any pause: they either run, or it gets proof that they never will.
//
// A voucher never lets a registration in. Dropping one, or two programs sharing one,
// can only turn "never ran" into "unknown".

// MaxVouchers is the most vouchers that one credential holds.
const MaxVouchers = 8

// reclaimPerGrant bounds the vouchers that one registration examines in search of room.
const reclaimPerGrant = 4

type voucher struct {
	last   ID // no ended session of the writer above this has run anything
	writer uint32
	end    uint32 // of its term, in seconds of log time; 0 where there is no voucher
}

func writerOf(nonce *Nonce) uint32 { return binary.LittleEndian.Uint32(nonce[:]) }

func (v *voucher) isOf(writer uint32) bool { return v.end != 0 && v.writer == writer && !v.isBar() }

// Vouchers returns the most vouchers that a table grants: enough for every remembered credential
// and live session, and as many again for further writers and for forgotten credentials.
func (l Limits) Vouchers() int { return 2*l.Receipts + l.Slots }

// Vouchers returns the number of vouchers held, including those whose terms have ended.
func (t *Table) Vouchers() int { return t.vouchers }

// termLeft returns 0 for nil.
func (t *Table) termLeft(v *voucher) time.Duration {
	if v == nil {
		return 0
	}
	return max(0, time.Duration(v.end)*time.Second-t.logTime)
}

// voucherFor returns the voucher of a registration's writer for reading, or nil. m is its credential's memory.
func (t *Table) voucherFor(r *Registration, m *memory) *voucher {
	writer := writerOf(&r.Nonce)
	if m.voucher.isOf(writer) {
		return &m.voucher
	}
	if ref := t.spilled.find(&r.Credential, func(v *voucher) bool { return v.isOf(writer) }); ref != 0 {
		return &t.spilled.At(ref).voucher
	}
	return nil
}

// vouch completes the admission of a registration that is Resumed or Outdated.
func (t *Table) vouch(a *Admission, r *Registration) {
	if r.Voucher <= 0 {
		return
	}
	v := t.voucherFor(r, t.recall(&r.Credential))
	a.Voucher = t.termLeft(v)
	// Had it run anything, its session would be above its since, and so would last.
	if a.Decision == Outdated && v != nil && ID(r.Since) >= v.last {
		a.Receipt.Known = true
	}
}

// grantVoucher gives a voucher to a registration that is opening a session, or extends the one that its writer has,
// and returns what is left of the term. The credential's earlier sessions have ended, and none is above r.Since.
func (t *Table) grantVoucher(r *Registration, likely flat.Ref) time.Duration {
	if r.Voucher <= 0 || !t.revised {
		return 0
	}
	var inMemory *voucher
	if ref := t.history.FindLikely(&r.Credential, likely); ref != 0 {
		inMemory = &t.history.Edit(ref).voucher
	}
	writer := writerOf(&r.Nonce)
	v := t.editVoucher(&r.Credential, inMemory, func(v *voucher) bool { return v.isOf(writer) })
	if v == nil {
		if v = t.placeVoucher(&r.Credential, inMemory); v == nil {
			return 0
		}
		*v = voucher{writer: writer, last: ID(r.Since)}
	}
	return t.extendVoucher(v, r.Voucher)
}

func (t *Table) extendVoucher(v *voucher, term time.Duration) time.Duration {
	v.end = max(v.end, t.endOfTerm(term))
	t.fold(uint64(v.last)+uint64(t.vouchers), uint64(v.end)<<32|uint64(v.writer))
	return t.termLeft(v)
}

// endOfTerm returns when a voucher that is granted now would end.
func (t *Table) endOfTerm(term time.Duration) uint32 {
	return uint32(min(t.logTime/time.Second+term/time.Second+1, math.MaxUint32))
}

// editVoucher returns the first of a credential's vouchers that matches, for writing, or nil.
// inMemory is nil if the credential is not remembered.
func (t *Table) editVoucher(credential *Key, inMemory *voucher, matches func(*voucher) bool) *voucher {
	if inMemory != nil && inMemory.end != 0 && matches(inMemory) {
		return inMemory
	}
	if ref := t.spilled.find(credential, matches); ref != 0 {
		return &t.spilled.Edit(ref).voucher
	}
	return nil
}

func (t *Table) expired(v *voucher) bool { return t.termLeft(v) == 0 }

// placeVoucher returns a place for a new voucher, or nil. It takes none whose term has yet to end.
func (t *Table) placeVoucher(credential *Key, inMemory *voucher) *voucher {
	if v := t.editVoucher(credential, inMemory, t.expired); v != nil {
		return v
	}
	held := t.spilled.count(credential)
	if inMemory != nil && inMemory.end != 0 {
		held++
	}
	if held >= MaxVouchers || !t.reclaimVouchers() {
		return nil
	}
	t.vouchers++
	t.compact = true
	if inMemory != nil && inMemory.end == 0 {
		return inMemory
	}
	return t.spilled.add(credential)
}

// reclaimVouchers reports whether there is room for another voucher, after dropping a few expired ones if need be.
// Terms differ, so those that still stand go to the back, and successive calls come round to all of them.
func (t *Table) reclaimVouchers() bool {
	for i := 0; i < reclaimPerGrant && t.vouchers >= t.limits.Vouchers() && t.spilled.Len() > 0; i++ {
		if ref := t.spilled.Oldest(); t.expired(&t.spilled.At(ref).voucher) {
			t.spilled.remove(ref)
			t.vouchers--
		} else {
			t.spilled.Use(ref)
		}
	}
	return t.vouchers < t.limits.Vouchers()
}

// noteInVoucher records the end of session s in its writer's voucher, if there is one. That voucher
// moves into m, the credential's memory, where the writer's next registration finds it without a search.
func (t *Table) noteInVoucher(credential *Key, m *memory, s *slot) {
	if writer := writerOf(&s.nonce); !m.voucher.isOf(writer) {
		ref := t.spilled.find(credential, func(v *voucher) bool { return v.isOf(writer) })
		if ref == 0 {
			return
		}
		other := &t.spilled.Edit(ref).voucher
		if m.voucher, *other = *other, m.voucher; other.end == 0 {
			t.spilled.remove(ref)
		}
	}
	if s.watermark > 0 {
		m.voucher.last = s.id
	}
}

// spareVoucher keeps the voucher of a credential that is being forgotten.
func (t *Table) spareVoucher(credential *Key, m *memory) {
	if m.voucher.end != 0 {
		*t.spilled.add(credential) = m.voucher
	}
}

// ReturnVoucher drops the voucher of the writer of session id, which has said that it will not write again.
// It does nothing unless that session is live or has a receipt. It takes no commit number, so call it just before Close.
func (t *Table) ReturnVoucher(credential Key, id ID) {
	nonce := t.Receipt(t.commit, credential, id).Nonce
	if live := t.find(&credential, id); live != 0 {
		nonce = t.slots.At(live).nonce
	}
	writer, remembered := writerOf(&nonce), t.history.Find(&credential)
	switch ref := t.spilled.find(&credential, func(v *voucher) bool { return v.isOf(writer) }); {
	case nonce == Nonce{}:
		return
	case ref != 0:
		t.spilled.remove(ref)
	case t.memoryAt(remembered).voucher.isOf(writer):
		t.history.Edit(remembered).voucher = voucher{}
	default:
		return
	}
	t.vouchers--
	t.fold(uint64(t.vouchers), uint64(writer))
}
