package edge

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// TellDropped tells a client that a request, of which no node keeps anything, has run nothing. Only
// writes that came with a registration for a voucher need that word: their client did not ask first.
func (s *summary) TellDropped(id *Identity, asker Asker) {
	if s.registers() && s.writes > 0 && id.Speaks >= wire.Format5 && wire.VoucherTerm(&s.nonce) > 0 {
		asker.Answer(&wire.Dropped{Nonce: s.nonce, Writes: s.writes})
	}
}

// canBeWithdrawn reports whether TellDropped would let the client tell its caller that the writes did not run. A client
// with an outbox, which asks for the longest voucher, never withdraws a write.
func (s *summary) canBeWithdrawn(id *Identity) bool {
	term := wire.VoucherTerm(&s.nonce)
	return s.registers() && s.writes > 0 && id.Speaks >= wire.Format5 && 0 < term && term < wire.MaxVoucherDays*24*time.Hour
}
