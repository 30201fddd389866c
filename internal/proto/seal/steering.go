package seal

// A request's unencrypted bytes say enough for the kernel to choose the socket that gets it. They lie in its ticket's nonce.
const (
	// SpreadAt is the offset of four random bytes, which are the same in all requests of a ticket.
	SpreadAt = 1 + 2 + keyIDSize
	// ClassAt is the offset of a byte that is PriorityClass if the ticket is a priority credential's.
	// Under GODEBUG=fips140=only, the cipher draws the whole nonce, and the byte is random.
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
