package datagramdoor

import (
	"crypto/tls"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// unix returns the cluster's time without the hub's lock, or 0 if the edge has yet to hear it.
func (d *Door) unix() uint32 {
	date, known := d.hub.Date()
	if !known {
		return 0
	}
	return uint32(date.Unix())
}

// HasKeys implements links.Keys.
func (d *Door) HasKeys() bool { return d.ring.Load().Len() > 0 }

// AppendKeys implements links.Keys.
func (d *Door) AppendKeys(frames []byte) []byte { return d.ring.Load().Append(frames) }

// TakeKeys implements links.Keys.
func (d *Door) TakeKeys(frame wire.Frame) error {
	theirs, err := seal.DecodeRing(frame.Body())
	if err != nil {
		return err
	}
	d.merge(theirs)
	return nil
}

func (d *Door) merge(theirs *seal.Ring) {
	d.ring.Store(d.ring.Load().InEpoch(theirs.Epoch).Merge(d.unix(), theirs))
}

// Ticket answers the gateway of a connection that asks for one. The hub must be locked.
func (d *Door) Ticket(id *edge.Identity, conn *tls.Conn) *wire.Ticket {
	state := conn.ConnectionState()
	keys, err := state.ExportKeyingMaterial(seal.ExporterLabel, nil, seal.KeysSize)
	// A gateway takes a ticket's date for one that has been reached, and judges edges' certificates by it.
	if err != nil || len(d.sockets) == 0 || int64(d.unix()) > d.OwnExpiry.Unix() {
		return new(wire.Ticket)
	}
	return d.desk.Ticket(d.ring.Load(), d.unix(), id, uint32(state.PeerCertificates[0].NotAfter.Unix()), (*seal.Keys)(keys))
}
