package broker

import (
	"iter"

	"corvale.example/harrowgate/session"
)

// Holders captures the sessions that have leases. The capture is cheap, and any
// goroutine may range over it, once.
func (b *Broker) Holders() iter.Seq[session.Holder] { return b.table.Holders() }
