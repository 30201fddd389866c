package revocations

import (
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	tickets "corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Tickets is what the log says of the ticket keys.
type Tickets struct {
	// Epoch is the commit number of the latest revocation that ended their seeds, or 0:
	// from format 2 that of an edge, and in format 4 also that of a replica of the first group.
	Epoch wire.Commit
	Use   tickets.Use
}

// Tickets returns the present state.
func (t *Table) Tickets() Tickets {
	switch {
	case !t.entry.Format.Has(rule.MixedTicketKeys):
		return Tickets{t.edge, tickets.SealBare}
	case t.entry.Time < t.bareUntil:
		return Tickets{t.edge, tickets.OpenBare}
	default:
		return Tickets{t.edge, tickets.MixedOnly}
	}
}

// LetBareTicketsRunOut keeps an upgrade to format 5 from ending the fleet's tickets.
func (t *Table) LetBareTicketsRunOut() {
	if t.entry.LastRecord > 0 {
		t.bareUntil = t.entry.Time + tickets.LongestTicket*time.Second
	}
}

// endTicketKeys ends those that a node knew whose certificates have just been revoked.
func (t *Table) endTicketKeys(v wire.Revocation, name []byte) {
	switch {
	case edgeName.Match(name) && v.IssuedBefore != ForGood: // one that is merely removed has not been stolen
		t.edge = t.entry.At
	case !firstGroupName.Match(name):
	case t.entry.Format.Has(rule.ReplicaRevocationEndsTickets) && !t.entry.Format.Has(rule.MixedTicketKeys):
		t.edge = t.entry.At
	default:
		t.bareUntil = 0
	}
}
