package broker

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file joins package presence to the rest of the state.

func (b mqttHost) IsRevoked(key *wire.Key, issued uint64) bool {
	return issued < b.revocations.latest[*key].before
}

// renewMQTTLease runs a wire.KindMQTTLease.
func (b *Broker) renewMQTTLease(out *[]byte) {
	var m wire.MQTTRenewal
	if m.Decode(b.walk.command.Body) != nil {
		b.skip(out)
		return
	}
	a := b.mqtt.Renew(mqttHost{b}, b.walk.at, &m)
	if out != nil {
		*out = a.Append(*out)
	}
}

// appraiseMQTTLease spares a full disk, on which no lease runs out and no will is stored.
func (b *Broker) appraiseMQTTLease() Use {
	var m wire.MQTTRenewal
	if b.table.Frozen() || m.Decode(b.walk.command.Body) != nil || m.Lease == 0 && len(m.Ended) == 0 && !b.HasDueWills() {
		return NoUse
	}
	return SomeUse
}

// HasDueWills reports whether an edge that asked would be given wills to store.
func (b *Broker) HasDueWills() bool { return !b.table.Frozen() && b.mqtt.Presence.HasDue() }

// SweepingMQTT reports whether further entries would end the connections of an edge that is gone, or drop retained messages.
func (b *Broker) SweepingMQTT() bool { return b.mqtt.Presence.Busy() || b.lastValues.Sweeping() }

var presenceSection = section{
	name: "presence", since: wire.Format5,
	capture: func(b *Broker) image { return image{write: b.mqtt.Presence.Capture()} },
	load:    func(b *Broker, d *flat.Decoder) { b.mqtt.Presence.Load(d) },
}
