package wire

import "time"

// A registration asks for a voucher by the form of its nonce. So asking costs no bytes in a frame or
// in the log, and a node of an earlier version takes the same registration and grants nothing.
//
//	| writer 4 | "vch" | days 1 | random 8 |
//
// About one random nonce in 120 million has that form, and gets a voucher that nobody uses.
const (
	voucherMark = "vch"
	// MaxVoucherDays is the longest term that a nonce can ask for.
	MaxVoucherDays = 35
)

// VoucherNonce returns a nonce that asks for a voucher of 1 to MaxVoucherDays days.
func VoucherNonce(writer [4]byte, days uint8, random uint64) (n Nonce) {
	copy(n[:], writer[:])
	copy(n[4:], voucherMark)
	n[7] = days
	le.PutUint64(n[8:], random)
	return n
}

// VoucherTerm returns the term that a nonce asks for, or 0.
func VoucherTerm(n *Nonce) time.Duration {
	if string(n[4:7]) != voucherMark || n[7] > MaxVoucherDays {
		return 0
	}
	return time.Duration(n[7]) * 24 * time.Hour
}
