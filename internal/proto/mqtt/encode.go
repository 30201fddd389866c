package mqtt

import (
	"encoding/binary"
	"math"
)

// A Writer appends a server's packets, as one client can take them.
type Writer struct {
	Version Version
	MaxSize uint32 // of a packet; 0 for no limit
	Terse   bool   // see Properties.Terse
}

var be = binary.BigEndian

func appendText[T string | []byte](b []byte, text T) []byte {
	return append(be.AppendUint16(b, uint16(len(text))), text...)
}

// AppendPacket appends a packet with this first byte, whose body is the parts.
func AppendPacket(b []byte, first byte, parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	b = binary.AppendUvarint(append(b, first), uint64(size))
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// appendProperties appends them after their length, in MQTT 5.
func (w *Writer) appendProperties(b, properties []byte) []byte {
	if w.Version != V5 {
		return b
	}
	return append(binary.AppendUvarint(b, uint64(len(properties))), properties...)
}

// explain returns the property with an error's words, if the client has room for it.
func (w *Writer) explain(words string) []byte {
	const otherFields = 80
	text, _ := EscapeText([]byte(words))
	if len(text) == 0 || len(text) > math.MaxUint16 || w.MaxSize != 0 && len(text)+otherFields > int(w.MaxSize) {
		return nil
	}
	return appendText([]byte{byte(reasonString)}, text)
}

// A Welcome is what a CONNACK tells a client that is accepted.
type Welcome struct {
	Present        bool
	Persistent     bool   // the session never expires
	Assigned       string // the client identifier, if the client gave none
	ReceiveMaximum uint16
	MaxPacketSize  uint32
	AliasMaximum   uint16
	Shares         bool   // the client may have shared subscriptions
	ResponseInfo   string // a prefix for the client's response topics
}

// Welcome appends a CONNACK that accepts.
func (w *Writer) Welcome(b []byte, m *Welcome) []byte {
	var properties []byte
	if !m.Shares {
		properties = append(properties, byte(sharesAvailable), 0)
	}
	if m.ResponseInfo != "" {
		properties = appendText(append(properties, byte(responseInfo)), m.ResponseInfo)
	}
	properties = be.AppendUint16(append(properties, byte(receiveMaximum)), m.ReceiveMaximum)
	properties = be.AppendUint32(append(properties, byte(maxPacketSize)), m.MaxPacketSize)
	properties = be.AppendUint16(append(properties, byte(aliasMaximum)), m.AliasMaximum)
	if m.Persistent {
		properties = be.AppendUint32(append(properties, byte(sessionExpiry)), math.MaxUint32)
	}
	if m.Assigned != "" {
		properties = appendText(append(properties, byte(assignedClient)), m.Assigned)
	}
	body := []byte{0, byte(Success)}
	if m.Present {
		body[0] = 1
	}
	return AppendPacket(b, byte(ConnAck<<4), w.appendProperties(body, properties))
}

// returnCodes are the refusals of a CONNECT in MQTT 3.1.1. It has none for a malformed packet.
var returnCodes = map[Reason]byte{BadVersion: 1, BadClient: 2, OverQuota: 3, BadPassword: 4, NotAuthorized: 5, Unsupported: 5, BadTopic: 5}

// Refuse appends a CONNACK that refuses, if the version has one for the reason. It appends none for trouble that will
// pass: MQTT.js and Mosquitto's clients give up for good at any refusal, but try again if the connection only closes.
func (w *Writer) Refuse(b []byte, err *Error) []byte {
	reason := err.Reason.in(ConnAck)
	code := byte(reason)
	if w.Version != V5 {
		code = returnCodes[reason]
	}
	if code == 0 || reason == Unavailable || reason == Busy {
		return b
	}
	return AppendPacket(b, byte(ConnAck<<4), w.appendProperties([]byte{0, code}, w.explain(err.Text)))
}

// Ack appends a PUBACK, a PUBREC, a PUBREL or a PUBCOMP. Only MQTT 5 can refuse with one.
func (w *Writer) Ack(b []byte, t Type, id uint16, err *Error) []byte {
	if t == PubRel {
		return be.AppendUint16(append(b, byte(t<<4)|2, 2), id)
	}
	if err == nil {
		return be.AppendUint16(append(b, byte(t<<4), 2), id)
	}
	body := append(be.AppendUint16(nil, id), byte(err.Reason.in(t)))
	if !w.Terse {
		body = w.appendProperties(body, w.explain(err.Text))
	}
	return AppendPacket(b, byte(t<<4), body)
}

// SubAck appends a SUBACK or an UNSUBACK. A granted subscription's reason is its QoS.
func (w *Writer) SubAck(b []byte, t Type, id uint16, reasons []Reason, text string) []byte {
	why := w.explain(text)
	if w.Terse || !w.SubAckFits(len(reasons)+len(why)+propertiesLengthGrowth) {
		why = nil
	}
	body := w.appendProperties(be.AppendUint16(nil, id), why)
	for _, reason := range reasons {
		if w.Version == V5 {
			body = append(body, byte(reason.in(t)))
		} else if t == SubAck {
			body = append(body, byte(min(reason, 0x80)))
		}
	}
	return AppendPacket(b, byte(t<<4), body)
}

// A Message is what a server publishes.
type Message struct {
	ID             uint16 // 0 at QoS 0; any other is sent at QoS 1,
	ExactlyOnce    bool   // or with this at QoS 2
	Dup            bool   // it may have been sent before
	Retain         bool
	Topic, Payload []byte
	Properties     PropertyList // are left out in MQTT 3.1.1
}

// Publish appends a message. It appends nothing, and reports false, if the client cannot take its size.
func (w *Writer) Publish(b []byte, m *Message) ([]byte, bool) {
	var headRoom [448]byte
	first, head := byte(Publish<<4), appendText(headRoom[:0], m.Topic)
	if m.ID != 0 {
		first, head = first|2, be.AppendUint16(head, m.ID)
	}
	if m.ExactlyOnce {
		first += 2
	}
	if m.ID != 0 && m.Dup {
		first |= 8
	}
	if m.Retain {
		first |= 1
	}
	longer := AppendPacket(b, first, w.appendProperties(head, m.Properties), m.Payload)
	if w.MaxSize != 0 && len(longer)-len(b) > int(w.MaxSize) {
		return b, false
	}
	return longer, true
}

// PingResp appends the answer to a PINGREQ.
func (w *Writer) PingResp(b []byte) []byte { return append(b, byte(PingResp<<4), 0) }

// Disconnect appends a DISCONNECT, if the version has one. It appends none for trouble that will pass:
// Mosquitto's clients give up for good at any, but try again if the connection only closes.
func (w *Writer) Disconnect(b []byte, err *Error) []byte {
	reason := err.Reason.in(Disconnect)
	if w.Version != V5 || reason == Busy || reason == ShuttingDown || reason == Silent {
		return b
	}
	return AppendPacket(b, byte(Disconnect<<4), w.appendProperties([]byte{byte(reason)}, w.explain(err.Text)))
}

// propertiesLengthGrowth is the most bytes that a reason string adds to the field with the properties' length.
const propertiesLengthGrowth = 2

// SubAckFits reports whether the client can take a SUBACK or an UNSUBACK for so many filters.
func (w *Writer) SubAckFits(filters int) bool {
	const idAndProperties = 3
	body := idAndProperties + filters
	return w.MaxSize == 0 || 1+len(binary.AppendUvarint(nil, uint64(body)))+body <= int(w.MaxSize)
}
