package datagramdoor

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// unix returns the time of the first group that the edge has heard, or 0.
func (d *Door) unix() uint32 {
	for _, c := range d.counters() {
		if unix := c.unix(); unix != 0 {
			return unix
		}
	}
	return 0
}

// unix returns the group's time without the hub's lock, or 0 if the edge has yet to hear it.
func (c *counter) unix() uint32 {
	date, known := c.hub.Date()
	if !known {
		return 0
	}
	return uint32(date.Unix())
}

// GroupKeys is the door's ticket keys, as one group's links see them. It implements links.Keys.
type GroupKeys struct {
	door *Door
	hub  *hub.Hub
}

// KeysFor returns the keys for the links of a hub's group.
func (d *Door) KeysFor(h *hub.Hub) GroupKeys { return GroupKeys{d, h} }

// HasKeys implements links.Keys.
func (g GroupKeys) HasKeys() bool { return g.door.keys.Ring().Len() > 0 }

// AppendKeys implements links.Keys.
func (g GroupKeys) AppendKeys(frames []byte) []byte {
	return g.door.keys.Append(frames, g.hub.Core.Group().Index)
}

// TakeKeys implements links.Keys.
func (g GroupKeys) TakeKeys(now time.Duration, replica int, frame wire.Frame) error {
	core := g.hub.Core
	from := datagrams.Origin{Group: core.Group().Index, Replica: replica, Replicas: core.Uplink.Size(), Serves: func(replica int) bool {
		_, serves := core.Uplink.Serving(now, replica)
		return serves
	}}
	unusable, err := g.door.keys.Take(now, g.door.unix(), from, frame)
	if unusable != nil {
		g.hub.Log.Info("a replica's stored ticket keys are of no use", "error", unusable)
	}
	return err
}

// Ticket answers the gateway of a connection that asks for one. Its group's hub must be locked.
func (d *Door) Ticket(id *edge.Identity, conn *tls.Conn) *wire.Ticket {
	l := d.layout.Load()
	c, state := l.counters[wire.Owner(l.owners, id.Name)], conn.ConnectionState()
	keys, err := state.ExportKeyingMaterial(seal.ExporterLabel, nil, seal.KeysSize)
	// A gateway takes a ticket's date for one that has been reached, and judges edges' certificates by it.
	if err != nil || len(d.sockets) == 0 || int64(c.unix()) > d.OwnExpiry().Unix() {
		return new(wire.Ticket)
	}
	return c.desk.StampedTicket(d.keys.Ring(), c.unix(), id, uint32(state.PeerCertificates[0].NotAfter.Unix()), (*seal.Keys)(keys), d.stampFor(state))
}

func (d *Door) stampFor(state tls.ConnectionState) uint8 {
	r := d.Rotation()
	isNew := func(chain []*x509.Certificate) bool { return len(r) > 1 && pki.PinOf(chain[len(chain)-1]) == r[1] }
	return r.Stamp(d.unix(), !slices.ContainsFunc(state.VerifiedChains, isNew))
}

// Unshown reports whether, within so long, a rotation's roll call has had no room for a gateway.
func (d *Door) Unshown(within time.Duration) bool {
	last := d.rollCall.Skipped()
	return last != 0 && d.unix() < last+uint32(within.Seconds())
}
