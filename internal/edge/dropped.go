package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A Copyable is an Asker whose request the network may deliver again, to an edge that would take it.
type Copyable interface{ MayBeCopied() bool }

func mayBeCopied(asker Asker) bool {
	c, ok := asker.(Copyable)
	return ok && c.MayBeCopied()
}

// TellDropped tells a client that a request, of which no node keeps anything, has run nothing. Only those
// clients expect that word whose registration asks for a voucher, or who write within a session in format 6.
func (s *summary) TellDropped(id *Identity, asker Asker) { s.tellDropped(id, asker, false) }

// tellFull is TellDropped for a request that a full disk refuses.
func (s *summary) tellFull(id *Identity, asker Asker) { s.tellDropped(id, asker, true) }

func (s *summary) tellDropped(id *Identity, asker Asker, full bool) {
	switch {
	case s.kind != wire.KindSubmit || s.writes == 0 || mayBeCopied(asker):
	case s.session != 0 && id.Speaks >= wire.Format6:
		asker.Answer(&wire.Dropped{Session: s.session, First: s.first, Writes: s.writes, Full: full})
	case s.registers() && id.Speaks >= wire.Format5 && wire.VoucherTerm(&s.nonce) > 0:
		asker.Answer(&wire.Dropped{Nonce: s.nonce, Writes: s.writes})
	}
}

// canBeWithdrawn reports whether TellDropped may let the client tell its caller that the writes did not run. A client
// with an outbox, which asks for the longest voucher, never withdraws a write.
func (s *summary) canBeWithdrawn(conn *Conn) bool {
	const lasting = wire.MaxVoucherDays * 24 * time.Hour
	if s.kind != wire.KindSubmit || s.writes == 0 {
		return false
	}
	if o := &conn.credential.order; s.session != 0 {
		return conn.identity.Speaks >= wire.Format6 && (o.session != s.session || wire.VoucherTerm(&o.nonce) < lasting)
	}
	term := wire.VoucherTerm(&s.nonce)
	return conn.identity.Speaks >= wire.Format5 && 0 < term && term < lasting
}

// ranNothing reports whether an answer puts off its whole request.
func ranNothing(a *wire.Answer) bool {
	decided := func(r wire.Reply) bool { return r.Result != wire.RetryLater && r.Result != wire.Gap }
	return a.Result == wire.RetryLater || a.Result == wire.OK && len(a.Replies) > 0 && !slices.ContainsFunc(a.Replies, decided)
}
