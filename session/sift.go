package session

import "corvale.example/harrowgate/internal/base/flat"

// A credential that another table has taken over never comes back to this one. So forgetting it raises no horizon.

func (h *hooks) SiftReceipts(s *flat.Sieve, steps int, gone func(credential *Key, latest uint64) bool) bool {
	t := (*Table)(h)
	return flat.Sift(s, &t.history, steps, func(r flat.Ref) bool {
		m := t.history.At(r)
		return m.protection != queued && gone(t.history.KeyAt(r), uint64(m.latest))
	}, func(r flat.Ref) {
		m := t.history.Edit(r)
		t.countTimed(m, -1) // it can outlast its lease by a period
		if t.dropPieces(m.kept[0].id, &m.keptReplies); m.voucher.end != 0 {
			t.vouchers--
		}
		t.fold(uint64(m.latest), uint64(t.vouchers))
		t.history.Remove(r)
	})
}

// SiftVouchers drops only a credential's last spilled voucher, since they are numbered without gaps. Few have more than one.
func (h *hooks) SiftVouchers(s *flat.Sieve, steps int, gone func(credential *Key, latest uint64) bool) bool {
	t := (*Table)(h)
	return flat.Sift(s, &t.spilled.LRU, steps, func(r flat.Ref) bool {
		v := t.spilled.At(r)
		credential := spillKey(t.spilled.KeyAt(r), int(v.number))
		return gone(credential, uint64(v.last)) && t.spilled.count(credential) == int(v.number)+1
	}, func(r flat.Ref) {
		t.spilled.Remove(r)
		t.vouchers--
		t.fold(0, uint64(t.vouchers))
	})
}
