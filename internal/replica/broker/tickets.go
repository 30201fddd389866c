package broker

import (
	"time"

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
func (b *Broker) Tickets() Tickets {
	switch r := &b.revocations; {
	case b.entry.Format < wire.Format5:
		return Tickets{r.edge, tickets.SealBare}
	case b.entry.Time < r.bareUntil:
		return Tickets{r.edge, tickets.OpenBare}
	default:
		return Tickets{r.edge, tickets.MixedOnly}
	}
}

// letBareTicketsRunOut keeps an upgrade to format 5 from ending the fleet's tickets.
func (b *Broker) letBareTicketsRunOut() {
	if b.entry.LastRecord > 0 {
		b.revocations.bareUntil = b.entry.Time + tickets.LongestTicket*time.Second
	}
}

// endTicketKeys ends those that a node knew whose certificates have just been revoked.
func (b *Broker) endTicketKeys(v wire.Revocation, name []byte) {
	switch r := &b.revocations; {
	case edgeName.Match(name) && v.IssuedBefore != ForGood: // one that is merely removed has not been stolen
		r.edge = b.entry.At
	case !firstGroupName.Match(name):
	case b.entry.Format == wire.Format4:
		r.edge = b.entry.At
	default:
		r.bareUntil = 0
	}
}
