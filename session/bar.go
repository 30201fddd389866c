package session

import "corvale.example/harrowgate/internal/base/flat"

// A registration whose Since is above every commit number comes from a history that the log has lost. Refusing it does not
// yet let its client send the requests again under another nonce: once the log has passed that number, a late copy would run too.
// So the table bars the nonce, for the term of the voucher that it asks for.
//
// A bar is stored as one of the credential's spilled vouchers, and has their limits. It belongs to no writer.

// barBit is set in the field last of a voucher that is a bar. The other bits are a hash of the nonce.
const barBit ID = 1 << 63

func (v *voucher) isBar() bool { return v.last&barBit != 0 }

func barOf(nonce *Nonce) ID { return ID(flat.Hash(nonce)) | barBit }

func (t *Table) isBarred(r *Registration) bool {
	return t.mayHaveBars && t.findBar(&r.Credential, &r.Nonce) != 0
}

func (t *Table) findBar(credential *Key, nonce *Nonce) flat.Ref {
	return t.spilled.find(credential, func(v *voucher) bool { return v.last == barOf(nonce) })
}

// bar reports whether the nonce of a registration that is SinceAhead is barred, after barring it if there is room.
// Each copy renews the term, since the client may hear only the answer to the last.
func (t *Table) bar(r *Registration) bool {
	var v *voucher
	if ref := t.findBar(&r.Credential, &r.Nonce); ref != 0 {
		v = &t.spilled.Edit(ref).voucher
	} else if v = t.placeBar(r); v == nil {
		return false
	}
	v.end = max(v.end, t.endOfTerm(r.Voucher))
	t.fold(uint64(v.last)+uint64(t.vouchers), uint64(v.end))
	return true
}

// placeBar returns a new bar that has no term yet, or nil.
func (t *Table) placeBar(r *Registration) *voucher {
	// One of the credential's places is left for the voucher in its memory.
	if r.Voucher <= 0 || r.Requests == 0 || !t.revised || t.spilled.count(&r.Credential) >= MaxVouchers-1 {
		return nil
	}
	v := t.placeVoucher(&r.Credential, nil)
	if v != nil {
		*v, t.mayHaveBars = voucher{last: barOf(&r.Nonce)}, true
	}
	return v
}
