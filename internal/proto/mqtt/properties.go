package mqtt

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// Properties is what the properties of an MQTT 5 packet say.
type Properties struct {
	SessionExpiry    uint32
	HasSessionExpiry bool
	WillDelay        uint32
	ReceiveMaximum   uint16 // 0 if it is not given
	MaxPacketSize    uint32 // likewise
	Alias            uint16 // likewise
	Terse            bool   // the client wants no reason strings in acknowledgements
	HasAuthMethod    bool
	SubscriptionID   uint32 // 0 if it is not given
	AsksResponseInfo bool
	// List is all of them, as they came.
	List PropertyList
}

// A Property is the identifier of one.
type Property uint8

// The properties of a message.
const (
	PayloadFormat   Property = 0x01
	MessageExpiry   Property = 0x02
	ContentType     Property = 0x03
	ResponseTopic   Property = 0x08
	CorrelationData Property = 0x09
	SubscriptionID  Property = 0x0b
	UserProperty    Property = 0x26
)

// The other properties that are read or written by name.
const (
	sessionExpiry    Property = 0x11
	assignedClient   Property = 0x12
	authMethod       Property = 0x15
	problemInfo      Property = 0x17
	willDelay        Property = 0x18
	asksResponseInfo Property = 0x19
	responseInfo     Property = 0x1a
	reasonString     Property = 0x1f
	receiveMaximum   Property = 0x21
	aliasMaximum     Property = 0x22
	topicAlias       Property = 0x23
	retainAvailable  Property = 0x25
	maxPacketSize    Property = 0x27
	idsAvailable     Property = 0x29
	sharesAvailable  Property = 0x2a
)

// The layouts of a property's value, beside a number of 1, 2 or 4 bytes.
const (
	asVarint = iota + 5
	asBytes
	asText
	asPair
)

// layouts has every property that a client may send.
var layouts = [256]uint8{
	PayloadFormat: 1, MessageExpiry: 4, ContentType: asText, ResponseTopic: asText, CorrelationData: asBytes, UserProperty: asPair,
	SubscriptionID: asVarint, sessionExpiry: 4, authMethod: asText, problemInfo: 1, reasonString: asText, receiveMaximum: 2,
	aliasMaximum: 2, topicAlias: 2, maxPacketSize: 4, willDelay: 4, asksResponseInfo: 1,
	0x16: asBytes, // authentication data
}

// A Field is one property with its value.
type Field struct {
	ID     Property
	Number uint32
	Name   []byte // of a user property
	Value  []byte // of any that is not a number
}

// A PropertyList is properties as a packet has them, without their length.
type PropertyList []byte

// Add appends a property of a message. Its strings must be valid, and no longer than 65,535 bytes.
func (l PropertyList) Add(f Field) PropertyList {
	l = append(l, byte(f.ID))
	switch layouts[f.ID] {
	case 1:
		return append(l, byte(f.Number))
	case 4:
		return be.AppendUint32(l, f.Number)
	case asVarint:
		return binary.AppendUvarint(l, uint64(f.Number))
	case asPair:
		l = appendText(l, f.Name)
	}
	return appendText(l, f.Value)
}

// All yields the properties in their order, up to any that is malformed.
func (l PropertyList) All() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for r := (reader{rest: l}); len(r.rest) > 0; {
			if f := r.field(); r.bad || !yield(f) {
				return
			}
		}
	}
}

// User returns the value of the first user property that has a name.
func (l PropertyList) User(name string) (value []byte, found bool) {
	for f := range l.All() {
		if f.ID == UserProperty && bytes.Equal(f.Name, []byte(name)) {
			return f.Value, true
		}
	}
	return nil, false
}

func (p *Properties) readProperties(packet *reader, v Version) {
	if v != V5 {
		return
	}
	p.List = packet.bytes(packet.varint())
	r := reader{rest: p.List}
	for len(r.rest) > 0 && !r.bad {
		switch f := r.field(); f.ID {
		case sessionExpiry:
			p.SessionExpiry, p.HasSessionExpiry = f.Number, true
		case receiveMaximum:
			p.ReceiveMaximum, r.bad = uint16(f.Number), r.bad || f.Number == 0
		case maxPacketSize:
			p.MaxPacketSize, r.bad = f.Number, r.bad || f.Number == 0
		case topicAlias:
			p.Alias, r.bad = uint16(f.Number), r.bad || f.Number == 0
		case willDelay:
			p.WillDelay = f.Number
		case problemInfo:
			p.Terse = f.Number == 0
		case authMethod:
			p.HasAuthMethod = true
		case SubscriptionID:
			p.SubscriptionID, r.bad = f.Number, r.bad || f.Number == 0
		case asksResponseInfo:
			p.AsksResponseInfo = f.Number != 0
		default: // a message's are read from the list, and a server is free not to use the rest
		}
	}
	packet.bad = packet.bad || r.bad
}

func (r *reader) field() Field {
	f := Field{ID: Property(r.byte())}
	switch layout := layouts[f.ID]; layout {
	case 1, 2, 4:
		f.Number = r.number(int(layout))
	case asVarint:
		f.Number = uint32(r.varint())
	case asPair:
		f.Name, f.Value = r.text(), r.text()
	case asText:
		f.Value = r.text()
	case asBytes:
		f.Value = r.binary()
	default:
		r.bad = true
	}
	return f
}
