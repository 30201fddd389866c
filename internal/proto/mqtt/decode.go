// Package mqtt reads the packets that an MQTT 3.1.1 or 5 client sends, and writes
// those that a server sends. It allocates nothing for a length that a packet only claims.
package mqtt

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"unicode/utf8"
)

// A Version is the protocol level in a CONNECT.
type Version uint8

// The versions that are served.
const (
	V311 Version = 4
	V5   Version = 5
)

// bridgeMark is what Mosquitto adds to the protocol level when it connects as a bridge.
const bridgeMark = 0x80

// A Type is the high half of a packet's first byte.
type Type uint8

// The packet types.
const (
	Connect Type = iota + 1
	ConnAck
	Publish
	PubAck
	PubRec
	PubRel
	PubComp
	Subscribe
	SubAck
	Unsubscribe
	UnsubAck
	PingReq
	PingResp
	Disconnect
	Auth
)

// A Packet is any that a client sends. Its slices lie in the bytes that it was read from.
type Packet struct {
	Type   Type
	ID     uint16
	Reason Reason // of an acknowledgement or a DISCONNECT
	Properties

	// Of a CONNECT.
	Version      Version
	Bridge       bool // it is another broker, which must not be sent its own messages
	Clean        bool
	Will         *Packet // as a PUBLISH, or nil
	HasPassword  bool
	KeepAlive    uint16 // seconds
	Client, User []byte

	// Of a PUBLISH.
	QoS            uint8
	Retain, Dup    bool
	Topic, Payload []byte

	// Of a SUBSCRIBE or an UNSUBSCRIBE.
	Filters []Filter
	// MoreFilters counts those beyond the first 64, which are not kept.
	MoreFilters int
}

// A Filter is a topic filter with its subscription options.
type Filter struct {
	Text    []byte
	Options uint8
}

// The subscription options that bear on what is delivered.
const (
	OptionQoS               = 3
	OptionNoLocal           = 4
	OptionRetainAsPublished = 8
	// Retained messages are sent at each SUBSCRIBE, unless it has one of these.
	OptionRetainedIfNew, OptionNoRetained = 0x10, 0x20
)

// Size returns the length of the packet at the start of data, or 0 if its
// header is not yet whole.
func Size(data []byte, most int) (int, *Error) {
	if len(data) < 2 {
		return 0, nil
	}
	r := reader{rest: data[1:]}
	length := r.varint()
	switch {
	case r.bad && len(data) < 5:
		return 0, nil
	case r.bad:
		return 0, Errorf(Malformed, "a packet's length has more than four bytes")
	}
	size := len(data) - len(r.rest) + length
	if size > most {
		return 0, Errorf(TooLarge, "a packet of %d bytes, and the limit is %d", size, most)
	}
	return size, nil
}

// Decode reads one whole packet. A CONNECT gives its own version, which is set even if the rest is refused.
func (p *Packet) Decode(packet []byte, v Version) *Error {
	r := reader{rest: packet}
	first := r.byte()
	r.varint()
	*p = Packet{Type: Type(first >> 4), Version: v}
	var wantFlags uint8
	var err *Error
	switch p.Type {
	case Connect:
		err = p.connect(&r)
	case Publish:
		wantFlags = first & 15
		err = p.publish(&r, wantFlags)
	case PubRel:
		wantFlags = 2
		fallthrough
	case PubAck, PubRec, PubComp:
		p.ID = r.id()
		p.optionalReason(&r)
	case Subscribe, Unsubscribe:
		wantFlags = 2
		p.filters(&r)
	case Disconnect:
		p.optionalReason(&r)
	case PingReq:
	default:
		return Errorf(ProtocolError, "a client may not send a packet of type %d here", p.Type)
	}
	if err == nil && (r.bad || len(r.rest) > 0 || first&15 != wantFlags) {
		return Errorf(Malformed, "a packet of type %d is malformed", p.Type)
	}
	return err
}

func (p *Packet) connect(r *reader) *Error {
	name, level := r.binary(), Version(r.byte())
	if level == V311|bridgeMark {
		level, p.Bridge = V311, true
	}
	if string(name) != "MQTT" || level != V311 && level != V5 {
		return Errorf(BadVersion, "protocol %.10q of level %d is not served; use MQTT 3.1.1 or 5", name, level)
	}
	flags := r.byte()
	p.Version, p.KeepAlive = level, r.u16()
	hasWill, willQoS := flags&4 != 0, flags>>3&3
	p.Clean, p.HasPassword = flags&2 != 0, flags&0x40 != 0
	r.bad = r.bad || flags&1 != 0 || !hasWill && flags&0x38 != 0 || willQoS > 2
	p.readProperties(r, level)
	p.Client = r.text()
	if hasWill {
		p.Will = &Packet{Type: Publish, QoS: willQoS, Retain: flags&0x20 != 0}
		p.Will.readProperties(r, level)
		p.Will.Topic, p.Will.Payload = r.text(), r.binary()
	}
	if flags&0x80 != 0 {
		p.User = r.text()
	}
	if p.HasPassword {
		r.binary()
	}
	return nil
}

func (p *Packet) publish(r *reader, flags uint8) *Error {
	p.QoS, p.Retain, p.Dup, p.Topic = flags>>1&3, flags&1 != 0, flags&8 != 0, r.text()
	if p.QoS > 2 {
		return Errorf(Malformed, "a message has QoS 3")
	}
	if p.QoS > 0 {
		p.ID = r.id()
	}
	p.readProperties(r, p.Version)
	p.Payload = r.bytes(len(r.rest))
	return nil
}

func (p *Packet) optionalReason(r *reader) {
	if p.Version == V5 && len(r.rest) > 0 {
		p.Reason = Reason(r.byte())
	}
	if len(r.rest) > 0 {
		p.readProperties(r, p.Version)
	}
}

// maxFilters bounds the filters that are kept of one packet.
const maxFilters = 64

func (p *Packet) filters(r *reader) {
	p.ID = r.id()
	p.readProperties(r, p.Version)
	reserved := uint8(0xfc)
	if p.Version == V5 {
		reserved = 0xc0
	}
	for len(r.rest) > 0 && !r.bad {
		f := Filter{Text: r.text()}
		if p.Type == Subscribe {
			f.Options = r.byte()
		}
		r.bad = r.bad || f.Options&reserved != 0 || f.Options&OptionQoS == 3 || f.Options >= OptionRetainedIfNew|OptionNoRetained
		if len(p.Filters) < maxFilters {
			p.Filters = append(p.Filters, f)
		} else {
			p.MoreFilters++
		}
	}
	r.bad = r.bad || len(p.Filters) == 0
}

// A reader takes fields from a packet. Once it is bad, it gives zeros.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) bytes(n int) []byte {
	if r.bad || n > len(r.rest) {
		r.bad = true
		return nil
	}
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) number(size int) uint32 {
	var field [4]byte
	copy(field[4-size:], r.bytes(size))
	return binary.BigEndian.Uint32(field[:])
}

func (r *reader) byte() uint8 { return uint8(r.number(1)) }

func (r *reader) u16() uint16 { return uint16(r.number(2)) }

func (r *reader) id() uint16 {
	id := r.u16()
	r.bad = r.bad || id == 0
	return id
}

func (r *reader) varint() (n int) {
	for i := range 4 {
		digit := r.byte()
		n |= int(digit&0x7f) << (7 * i)
		if digit < 0x80 {
			return n
		}
	}
	r.bad = true
	return 0
}

func (r *reader) binary() []byte { return r.bytes(int(r.u16())) }

func (r *reader) text() []byte {
	text := r.binary()
	r.bad = r.bad || !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0
	return text
}

// An Error is why something is refused: a code for the client, and words for a person.
type Error struct {
	Reason Reason
	Text   string
}

func (e *Error) Error() string { return e.Text }

// Errorf makes an Error.
func Errorf(reason Reason, format string, args ...any) *Error {
	return &Error{reason, fmt.Sprintf(format, args...)}
}
