// Package mqttclient has a client's side of MQTT's packets, for tests, the simulator and benchmarks.
package mqttclient

import (
	"encoding/binary"
	"slices"

	"corvale.example/harrowgate/internal/proto/mqtt"
)

var be = binary.BigEndian

func text(s string) []byte { return append(be.AppendUint16(nil, uint16(len(s))), s...) }

// A Codec makes and reads the packets of one version.
type Codec struct {
	Version mqtt.Version
	// Properties go into each packet that can have any, in MQTT 5.
	Properties []byte
	// Will, if set, goes into each CONNECT.
	Will *Will
}

// A Will is a message to store if the connection ends without a goodbye.
type Will struct {
	Topic, Payload string
	Delay          uint32 // seconds, in MQTT 5
	Retain         bool
}

func (c Codec) properties(own ...byte) []byte {
	if c.Version != mqtt.V5 {
		return nil
	}
	all := slices.Concat(own, c.Properties)
	return append(binary.AppendUvarint(nil, uint64(len(all))), all...)
}

// Connect returns a CONNECT. A session that is not persistent starts clean.
func (c Codec) Connect(client string, persistent bool, keepAlive uint16) []byte {
	flags, expiry := byte(2), []byte(nil)
	if persistent {
		flags, expiry = 0, []byte{0x11, 0, 0, 1, 0}
	}
	var will []byte
	if w := c.Will; w != nil {
		flags |= 4
		if w.Retain {
			flags |= 0x20
		}
		will = slices.Concat(Codec{Version: c.Version}.properties(be.AppendUint32([]byte{0x18}, w.Delay)...), text(w.Topic), text(w.Payload))
	}
	head := be.AppendUint16(append(text("MQTT"), byte(c.Version), flags), keepAlive)
	return mqtt.AppendPacket(nil, byte(mqtt.Connect<<4), head, c.properties(expiry...), text(client), will)
}

// Publish appends a PUBLISH.
func (c Codec) Publish(b []byte, qos uint8, id uint16, topic string, payload []byte) []byte {
	head := text(topic)
	if qos > 0 {
		head = be.AppendUint16(head, id)
	}
	return mqtt.AppendPacket(b, byte(mqtt.Publish<<4)|qos<<1, head, c.properties(), payload)
}

// WithUser returns a codec whose packets also have a user property.
func (c Codec) WithUser(name, value string) Codec {
	return c.With(mqtt.Field{ID: mqtt.UserProperty, Name: []byte(name), Value: []byte(value)})
}

// With returns a codec whose packets also have a property of a message.
func (c Codec) With(f mqtt.Field) Codec {
	c.Properties = mqtt.PropertyList(slices.Clip(c.Properties)).Add(f)
	return c
}

// MarkRepeat sets the DUP flag of a PUBLISH, and returns it.
func MarkRepeat(publish []byte) []byte {
	publish[0] |= 8
	return publish
}

// MarkRetained sets the RETAIN flag of a PUBLISH, and returns it.
func MarkRetained(publish []byte) []byte {
	publish[0] |= 1
	return publish
}

// Ack appends a PUBACK, a PUBREC, a PUBREL or a PUBCOMP.
func (c Codec) Ack(b []byte, t mqtt.Type, id uint16) []byte {
	first := byte(t << 4)
	if t == mqtt.PubRel {
		first |= 2
	}
	return be.AppendUint16(append(b, first, 2), id)
}

// Subscribe returns a SUBSCRIBE.
func (c Codec) Subscribe(id uint16, options uint8, filters ...string) []byte {
	body := append(be.AppendUint16(nil, id), c.properties()...)
	for _, filter := range filters {
		body = append(append(body, text(filter)...), options)
	}
	return mqtt.AppendPacket(nil, byte(mqtt.Subscribe<<4)|2, body)
}

// Unsubscribe returns an UNSUBSCRIBE.
func (c Codec) Unsubscribe(id uint16, filter string) []byte {
	return mqtt.AppendPacket(nil, byte(mqtt.Unsubscribe<<4)|2, be.AppendUint16(nil, id), c.properties(), text(filter))
}

// The packets that have no fields.
var (
	Ping    = []byte{byte(mqtt.PingReq << 4), 0}
	Goodbye = []byte{byte(mqtt.Disconnect << 4), 0}
)

// A Packet is one that a server sends.
type Packet struct {
	Type                 mqtt.Type
	ID                   uint16
	QoS                  uint8
	Present, Dup, Retain bool
	Reasons              []byte // one, or one for each filter; none stands for success
	Properties           mqtt.PropertyList
	Topic                string
	Payload              []byte
}

// Failed reports whether the packet refuses anything.
func (p *Packet) Failed() bool {
	for _, reason := range p.Reasons {
		if reason >= 0x80 || p.Type == mqtt.ConnAck && reason != 0 {
			return true
		}
	}
	return false
}

// Next reads the first packet of data, if that is whole. It trusts the server, and panics if that is wrong.
func (c Codec) Next(data []byte) (p Packet, rest []byte, whole bool) {
	size, _ := mqtt.Size(data, 1<<30)
	if size == 0 || size > len(data) {
		return p, data, false
	}
	_, n := binary.Uvarint(data[1:])
	body := data[1+n : size : size]
	take := func(n int) (field []byte) {
		field, body = body[:n], body[n:]
		return field
	}
	properties := func() {
		if c.Version == mqtt.V5 && len(body) > 0 {
			length, n := binary.Uvarint(body)
			p.Properties = take(n + int(length))[n:]
		}
	}
	p.Type = mqtt.Type(data[0] >> 4)
	switch p.Type {
	case mqtt.ConnAck:
		p.Present, p.Reasons = take(1)[0] == 1, take(1)
		properties()
	case mqtt.Publish:
		p.Topic, p.Dup, p.Retain = string(take(int(be.Uint16(take(2))))), data[0]&8 != 0, data[0]&1 != 0
		if p.QoS = data[0] >> 1 & 3; p.QoS > 0 {
			p.ID = be.Uint16(take(2))
		}
		properties()
		p.Payload = body
	case mqtt.SubAck, mqtt.UnsubAck:
		p.ID = be.Uint16(take(2))
		properties()
		p.Reasons = body
	case mqtt.Disconnect:
		p.Reasons = take(1)
		properties()
	case mqtt.PingResp:
	default:
		p.ID = be.Uint16(take(2))
		p.Reasons = take(min(1, len(body)))
		properties()
	}
	return p, data[size:], true
}
