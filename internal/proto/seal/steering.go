package seal

import (
	"crypto/cipher"
	"slices"
)

// A request's unencrypted bytes say enough for the kernel to choose the socket that gets it. They lie in its ticket's nonce.
const (
	// SpreadAt is the offset of four random bytes, which are the same in all requests of a ticket.
	SpreadAt = 1 + 2 + keyIDSize
	// ClassAt is the offset of a byte that is PriorityClass if the ticket is a priority credential's.
	ClassAt       = SpreadAt + nonceSize - 1
	PriorityClass = 0x6b // any value would do, and the published test vectors have this one
)

// classByte returns the last byte of a ticket's nonce, given a random one.
func classByte(priority bool, random byte) byte {
	switch {
	case priority:
		return PriorityClass
	case random == PriorityClass:
		return 0
	}
	return random
}

// encryptTicket is encrypt, and keeps the class that the nonce gives. A cipher that draws its own nonces, as under
// GODEBUG=fips140=only, is run until one gives that class: about 256 times for a priority credential.
func encryptTicket(aead cipher.AEAD, b []byte, plain int) []byte {
	if aead.NonceSize() > 0 {
		return encrypt(aead, b, 0, plain)
	}
	for {
		if sealed := encrypt(aead, slices.Clone(b), 0, plain); (sealed[plain-1] == PriorityClass) == (b[plain-1] == PriorityClass) {
			return sealed
		}
	}
}
