package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/presence"
)

// This file joins package presence to the rest of the state.

func (b mqttHost) IsRevoked(key *wire.Key, will *wire.MQTTWill) bool {
	return wire.IsRevoked(will.Issued, will.Precedents, b.revocations.Before(key))
}

// renewMQTTLease runs a wire.KindMQTTLease.
func (b *Broker) renewMQTTLease(out *[]byte) {
	var m wire.MQTTRenewal
	if m.Decode(b.entry.Command.Body) != nil {
		b.entry.SkipMalformed(out)
		return
	}
	a := b.mqtt.Renew(mqttHost{b}, b.entry.At, &m)
	if out != nil {
		*out = a.Append(*out)
	}
}

// appraiseMQTTLease spares a full disk, on which no lease runs out and no will is stored. But nobody
// reads the shares of a shared subscription's member until its end is logged, and their records may be what fills the disk.
func (b *Broker) appraiseMQTTLease() Use {
	endsMember := func(e wire.MQTTEnded) bool {
		client := presence.Client{Name: e.Name, ID: e.Client}
		return b.mqtt.Presence.Watches(client, e.Nonce) && slices.Contains(b.mqtt.Members(mqttHost{b}, e.Name), client)
	}
	var m wire.MQTTRenewal
	switch err := m.Decode(b.entry.Command.Body); {
	case err == nil && slices.ContainsFunc(m.Ended, endsMember):
		return Unblocks
	case err != nil || b.table.Frozen() || m.Lease == 0 && len(m.Ended) == 0 && !b.HasDueWills():
		return NoUse
	}
	return SomeUse
}

// peekMQTTLease answers a wire.KindMQTTLease without the log: see wire.MQTTRenewal.Calls.
func peekMQTTLease(b *Broker, dst []byte) []byte {
	var m, silent wire.MQTTRenewal
	if m.Decode(b.entry.Command.Body) != nil || !m.Calls {
		return wire.AppendNoAnswer(dst)
	}
	b.mqtt.Presence.Call(m.Lease)
	for _, consumer := range slices.Sorted(slices.Values(b.topicLog.MQTTConsumers())) {
		for _, member := range b.mqtt.Members(mqttHost{b}, consumer) {
			if nonce, gone := b.mqtt.Presence.Silent(member, m.Lease); gone && len(silent.Ended) < wire.MaxMQTTEndedWhenFull {
				silent.Ended = append(silent.Ended, wire.MQTTEnded{Name: consumer, Client: member.ID, Nonce: nonce})
			}
		}
	}
	return (&wire.Answer{Result: wire.RetryLater, Commit: b.entry.Commit, MQTT: silent.Append(nil)}).Append(dst)
}

// HasDueWills reports whether an edge that asked would be given wills to store.
func (b *Broker) HasDueWills() bool { return !b.table.Frozen() && b.mqtt.Presence.HasDue() }

// SweepingMQTT reports whether further entries would end the connections of an edge that is gone, or drop retained messages.
func (b *Broker) SweepingMQTT() bool { return b.mqtt.Presence.Busy() || b.lastValues.Sweeping() }

var presenceSection = section{
	Name: "presence", Since: rule.MQTTWills,
	Capture: func(b *Broker) checkpoint.Image { return checkpoint.Image{Write: b.mqtt.Presence.Capture()} },
	Load:    func(b *Broker, d *flat.Decoder) { b.mqtt.Presence.Load(d) },
}

func (b mqttHost) HasRoomFor(will *wire.Write) bool {
	return b.topicLog.HasRoomFor(will.Topic) && (!will.Headers.IsMQTTRetained() || b.lastValues.HasRoom(b.entry.Command.Name, will, true))
}

func (b mqttHost) ForceTopic(name []byte) { b.topicLog.ForceTopic(name) }
