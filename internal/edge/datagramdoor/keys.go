package datagramdoor

import (
	"crypto/tls"
	"crypto/x509"
	"maps"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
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

// HasKeys implements links.Keys.
func (d *Door) HasKeys() bool { return d.ring.Load().Len() > 0 }

// AppendKeys implements links.Keys.
func (d *Door) AppendKeys(frames []byte) []byte {
	ring := d.ring.Load()
	frames = ring.Append(frames)
	if ring.Len() == 0 {
		return frames
	}
	return d.locker.Append(frames, ring, random)
}

// unlock keeps the keys that a replica had stored, until the replicas have agreed on the epoch.
func (d *Door) unlock(replica int, frame wire.Frame) {
	stored, err := d.locker.Open(frame.Body())
	if err != nil {
		d.hub.Log.Info("a replica's stored ticket keys are of no use", "replica", replica, "error", err)
		return
	}
	d.stored[replica] = stored
}

// TakeKeys implements links.Keys.
func (d *Door) TakeKeys(now time.Duration, replica int, frame wire.Frame) error {
	if frame.Type() == wire.TypeLockedKeys {
		d.unlock(replica, frame)
		return nil
	}
	theirs, err := seal.DecodeRing(frame.Body())
	if err != nil {
		return err
	}
	d.epochs[replica] = theirs.Epoch
	// A replica that does not serve may not yet have applied the last revocation.
	uplink := d.hub.Core.Uplink
	maps.DeleteFunc(d.epochs, func(replica int, _ uint64) bool {
		_, serves := uplink.Serving(now, replica)
		return !serves
	})
	ring := d.ring.Load().InAgreedEpoch(slices.Collect(maps.Values(d.epochs)), uplink.Size())
	if len(d.epochs) == 0 {
		return nil // an edge with some keys tells the holders of the others to get new tickets
	}
	for _, stored := range d.stored {
		ring = ring.Merge(d.unix(), stored)
	}
	maps.DeleteFunc(d.stored, func(_ int, stored *seal.Ring) bool { return stored.Epoch <= ring.Epoch })
	d.ring.Store(ring.Merge(d.unix(), theirs))
	return nil
}

func (d *Door) merge(theirs *seal.Ring) {
	d.ring.Store(d.ring.Load().Merge(d.unix(), theirs))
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
	return c.desk.StampedTicket(d.ring.Load(), c.unix(), id, uint32(state.PeerCertificates[0].NotAfter.Unix()), (*seal.Keys)(keys), d.stampFor(state))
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
