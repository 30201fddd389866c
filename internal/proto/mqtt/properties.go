package mqtt

// Properties is what the properties of an MQTT 5 packet say.
type Properties struct {
	SessionExpiry    uint32
	HasSessionExpiry bool
	ReceiveMaximum   uint16 // 0 if it is not given
	MaxPacketSize    uint32 // likewise
	Terse            bool   // the client wants no reason strings in acknowledgements
	// Other is a property that asks for something else, or 0.
	Other Property
}

// A Property is the identifier of one.
type Property uint8

// The properties that are read or written by name.
const (
	SubscriptionID  Property = 0x0b
	sessionExpiry   Property = 0x11
	assignedClient  Property = 0x12
	AuthMethod      Property = 0x15
	problemInfo     Property = 0x17
	responseInfo    Property = 0x19
	reasonString    Property = 0x1f
	receiveMaximum  Property = 0x21
	aliasMaximum    Property = 0x22
	TopicAlias      Property = 0x23
	retainAvailable Property = 0x25
	userProperty    Property = 0x26
	maxPacketSize   Property = 0x27
	idsAvailable    Property = 0x29
	sharesAvailable Property = 0x2a
)

// The layouts of a property's value, beside a number of 1, 2 or 4 bytes.
const (
	asVarint = iota + 5
	asBytes
	asPair
)

// known has every property that a client may send.
var known = map[Property]struct {
	name   string
	layout int
}{
	0x01: {"payload format indicator", 1}, 0x02: {"message expiry interval", 4}, 0x03: {"content type", asBytes},
	0x08: {"response topic", asBytes}, 0x09: {"correlation data", asBytes}, SubscriptionID: {"subscription identifier", asVarint},
	sessionExpiry: {"session expiry interval", 4}, AuthMethod: {"authentication method", asBytes}, 0x16: {"authentication data", asBytes},
	problemInfo: {"request problem information", 1}, 0x18: {"will delay interval", 4}, responseInfo: {"request response information", 1},
	reasonString: {"reason string", asBytes}, receiveMaximum: {"receive maximum", 2}, aliasMaximum: {"topic alias maximum", 2},
	TopicAlias: {"topic alias", 2}, userProperty: {"user property", asPair}, maxPacketSize: {"maximum packet size", 4},
}

func (p Property) String() string { return known[p].name }

func (p *Properties) readProperties(packet *reader, v Version) {
	if v != V5 {
		return
	}
	r := reader{rest: packet.bytes(packet.varint())}
	for len(r.rest) > 0 && !r.bad {
		id := Property(r.byte())
		value := readValue(&r, known[id].layout)
		switch id {
		case sessionExpiry:
			p.SessionExpiry, p.HasSessionExpiry = value, true
		case receiveMaximum:
			p.ReceiveMaximum, r.bad = uint16(value), r.bad || value == 0
		case maxPacketSize:
			p.MaxPacketSize, r.bad = value, r.bad || value == 0
		case problemInfo:
			p.Terse = value == 0
		case aliasMaximum, responseInfo, reasonString:
			// They offer what a server is free not to use.
		case AuthMethod, TopicAlias, SubscriptionID:
			p.Other = id // each has a refusal of its own
		default:
			if p.Other == 0 {
				p.Other = id
			}
		}
	}
	packet.bad = packet.bad || r.bad
}

// readValue returns the value of a number, and passes over any other.
func readValue(r *reader, layout int) uint32 {
	switch layout {
	case 1, 2, 4:
		return r.number(layout)
	case asVarint:
		return uint32(r.varint())
	case asPair:
		r.text()
		r.text()
	case asBytes:
		r.binary()
	default:
		r.bad = true
	}
	return 0
}
