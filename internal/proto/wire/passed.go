package wire

import "slices"

// AppendPassed is a quicker Answer.Append for the commonest answer: a session without a slot, whose nonce is
// not zero, has applied a few writes at the commit numbers after its own, with offsets that count up, and has ended.
func AppendPassed(b []byte, id SessionID, nonce *Nonce, writes int, offset, digest uint64, voucher uint32, roomy bool) []byte {
	const headSize, replySize, tailSize = 87, 17, 5
	start, size := len(b), headSize+writes*replySize+int(Flag(voucher != 0, tailSize))
	b = slices.Grow(b, size)[:start+size]
	f, rest := (*[headSize]byte)(b[start:]), b[start+headSize:]
	le.PutUint32(f[0:], uint32(size-4))
	f[4], f[5], f[6], f[7] = Version, byte(TypeAnswer), byte(Registered), answerNonce|answerReceipt|answerEnded|Flag(roomy, answerRoomy)
	le.PutUint64(f[8:], uint64(id))                 // Session
	le.PutUint64(f[16:], uint64(id)+uint64(writes)) // Commit
	le.PutUint32(f[24:], 0)                         // RetryAfter
	le.PutUint64(f[28:], 0)                         // Next
	*(*Nonce)(f[36:]) = *nonce
	le.PutUint64(f[52:], uint64(id)) // Receipt
	le.PutUint64(f[60:], uint64(writes))
	le.PutUint16(f[68:], 0)
	le.PutUint64(f[70:], digest)
	le.PutUint64(f[78:], 1) // First
	f[86] = byte(writes)
	for i := range uint64(writes) {
		reply := (*[replySize]byte)(rest)
		reply[0], rest = byte(Applied), rest[replySize:]
		le.PutUint64(reply[1:], uint64(id)+1+i)
		le.PutUint64(reply[9:], offset+i)
	}
	if voucher != 0 {
		rest[0] = tailVoucher
		le.PutUint32(rest[1:], voucher)
	}
	return b
}
