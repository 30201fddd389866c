package mqttsessions

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway's positions are in the first group, and its MQTT sessions in its own. Only an edge speaks to both. A
// session that has expired has no connection, so it is given to any edge that asks, until one has deleted its leftovers.

// noteLeftovers follows each change to a session.
func (t *Table) noteLeftovers(ref flat.Ref) {
	if s := t.table.At(ref); !s.ended || len(s.Leftovers) == 0 || s.term.owner == "" {
		delete(t.expired, ref)
		return
	}
	if t.expired == nil {
		t.expired = map[flat.Ref]struct{}{}
	}
	t.expired[ref] = struct{}{}
}

// HasExpired reports whether some expired session has leftovers.
func (t *Table) HasExpired() bool { return len(t.expired) > 0 }

// Swept runs a wire.KindMQTTExpired.
func (t *Table) Swept(host Host, request Request) {
	if swept := new(wire.MQTTExpired); swept.Decode(request.Command.Body) == nil {
		r := t.begin(host, request)
		r.forgetLeftovers(swept)
	}
}

// AnyExpired returns the MQTT part of that command's answer. No state depends on which session it gives out.
func (t *Table) AnyExpired() []byte {
	for ref := range t.expired {
		s := t.table.At(ref)
		return (&wire.MQTTExpired{Gateway: s.term.owner, Client: s.client, Connection: s.connection, Leftovers: s.Leftovers}).Append(nil)
	}
	return nil
}

// forgetLeftovers does nothing if the seat has had another connection since, which sees to them itself.
func (r *run) forgetLeftovers(swept *wire.MQTTExpired) {
	key := wire.KeyOf(swept.Gateway)
	for seat := range wire.MaxMQTTSeats {
		ref := r.table.Find(seatKey(&key, seat))
		if ref == 0 {
			continue
		}
		if s := r.table.At(ref); s.ended && s.client == swept.Client && s.connection == swept.Connection {
			r.table.Edit(ref).Leftovers = nil
			r.host.Fold(uint64(swept.Connection), uint64(r.At))
			r.use(ref)
		}
	}
}
