package wire

// An AnswerTail is what format 5 adds to the end of an Answer. A field that is 0 is left
// out, and so is the first byte if all are.
//
//	| parts 1: voucher 1, refused for 2, newest 4, expiry clock 8, waited 16 | [voucher 4] | [refused for 4] | [newest 8] | [expiry clock 8] | [waited 4] |
type AnswerTail struct {
	// Voucher, with Registered or Stale, is how many more seconds the cluster promises to
	// keep the voucher of the nonce's writer. It is 0 if the writer has none.
	Voucher uint32
	// RefusedFor comes with a Stale that has no receipt, or an Invalid, because the cluster has gone back in time. It would have refused
	// this registration for at least so many milliseconds, and refuses later copies. So one that was first sent within them never runs there.
	RefusedFor uint32
	// Newest is set only by an edge. No command for the gateway has a higher commit number.
	Newest Commit
	// ExpiryClock is only in the answer to a barrier. The primary read it after the barrier had arrived.
	ExpiryClock uint64
	// Waited is only in the answer to a probe. So many milliseconds ago, some edge first probed this registration.
	Waited uint32
}

const (
	tailVoucher = 1 << iota
	tailRefusedFor
	tailNewest
	tailExpiryClock
	tailWaited
)

func (t *AnswerTail) parts() uint8 {
	return Flag(t.Voucher != 0, tailVoucher) | Flag(t.RefusedFor != 0, tailRefusedFor) |
		Flag(t.Newest != 0, tailNewest) | Flag(t.ExpiryClock != 0, tailExpiryClock) | Flag(t.Waited != 0, tailWaited)
}

func (t *AnswerTail) appendTail(b []byte) []byte {
	parts := t.parts()
	if parts == 0 {
		return b
	}
	if b = append(b, parts); t.Voucher != 0 {
		b = le.AppendUint32(b, t.Voucher)
	}
	if t.RefusedFor != 0 {
		b = le.AppendUint32(b, t.RefusedFor)
	}
	if t.Newest != 0 {
		b = AppendU64(b, t.Newest)
	}
	if t.ExpiryClock != 0 {
		b = le.AppendUint64(b, t.ExpiryClock)
	}
	if t.Waited != 0 {
		b = le.AppendUint32(b, t.Waited)
	}
	return b
}

// decodeTail reads into a zero tail, and reports whether the bytes are what appendTail writes for it.
func (t *AnswerTail) decodeTail(c *Cursor) bool {
	if c.Len() == 0 {
		return true
	}
	parts := c.U8()
	if parts&tailVoucher != 0 {
		t.Voucher = c.U32()
	}
	if parts&tailRefusedFor != 0 {
		t.RefusedFor = c.U32()
	}
	if parts&tailNewest != 0 {
		t.Newest = c.Commit()
	}
	if parts&tailExpiryClock != 0 {
		t.ExpiryClock = c.U64()
	}
	if parts&tailWaited != 0 {
		t.Waited = c.U32()
	}
	return parts != 0 && parts == t.parts()
}
