package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway's positions are in the first group, and its MQTT sessions in its own. Only an edge speaks to both. A
// session that has expired has no connection, so it is given to any edge that asks, until one has deleted its leftovers.

// noteLeftovers follows each change to a session.
func (m *mqttSessions) noteLeftovers(ref flat.Ref) {
	if s := m.table.At(ref); !s.ended || len(s.Leftovers) == 0 || s.term.owner == "" {
		delete(m.expired, ref)
		return
	}
	if m.expired == nil {
		m.expired = map[flat.Ref]struct{}{}
	}
	m.expired[ref] = struct{}{}
}

// HasExpiredMQTT reports whether some expired session has leftovers.
func (b *Broker) HasExpiredMQTT() bool { return len(b.mqtt.expired) > 0 }

// mqttExpired runs a wire.KindMQTTExpired. No state depends on which session it gives out.
func (b *Broker) mqttExpired(out *[]byte) {
	m := &b.mqtt
	if swept := new(wire.MQTTExpired); swept.Decode(b.walk.command.Body) == nil {
		b.forgetLeftovers(swept)
	}
	if out == nil {
		return
	}
	a := wire.Answer{Result: wire.OK, Commit: b.walk.at}
	for ref := range m.expired {
		s := m.table.At(ref)
		a.MQTT = (&wire.MQTTExpired{Gateway: s.term.owner, Client: s.client, Connection: s.connection, Leftovers: s.Leftovers}).Append(nil)
		break
	}
	*out = a.Append(*out)
}

// forgetLeftovers does nothing if the seat has had another connection since, which sees to them itself.
func (b *Broker) forgetLeftovers(swept *wire.MQTTExpired) {
	m, key := &b.mqtt, wire.KeyOf(swept.Gateway)
	for seat := range wire.MaxMQTTSeats {
		ref := m.table.Find(seatKey(&key, seat))
		if ref == 0 {
			continue
		}
		if s := m.table.At(ref); s.ended && s.client == swept.Client && s.connection == swept.Connection {
			m.table.Edit(ref).Leftovers = nil
			b.fold(uint64(swept.Connection), uint64(b.walk.at))
			b.mqttUsed(ref)
		}
	}
}
