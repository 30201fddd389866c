package seal

// A Term is what decides for how long a ticket is good.
type Term struct{ key, expires uint32 }

// TermOf returns that of the ticket in a datagram that Open has taken.
func TermOf(datagram []byte, h *Holder) Term { return Term{le.Uint32(datagram[1+2:]), h.Expires} }

// Honours reports whether Open would still take a ticket.
func (ring *Ring) Honours(now uint32, t Term) bool {
	return now < t.expires && ring.opening(now, t.key) != nil
}
