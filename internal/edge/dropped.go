package edge

import "corvale.example/harrowgate/internal/proto/wire"

// TellDropped tells a client that a request, of which no node keeps anything, has run nothing. Only
// writes that came with a registration for a voucher need that word: their client did not ask first.
func (s *summary) TellDropped(id *Identity, asker Asker) {
	if s.registers() && s.writes > 0 && id.Speaks >= wire.Format5 && wire.VoucherTerm(&s.nonce) > 0 {
		asker.Answer(&wire.Dropped{Nonce: s.nonce, Writes: s.writes})
	}
}
