package raw

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"time"
)

// The types of MQTT packet. This client is written from the standard, and shares nothing with the edge's.
const (
	connect   = 1
	connAck   = 2
	Publish   = 3
	PubAck    = 4
	PubRec    = 5
	PubRel    = 6
	PubComp   = 7
	subscribe = 8
	SubAck    = 9
)

// An MQTT is a connection.
type MQTT struct {
	Present bool // the cluster had the session
	conn    net.Conn
	in      *bufio.Reader
	five    bool
}

// An MQTTPacket is one that an edge sent.
type MQTTPacket struct {
	Type   byte
	ID     uint16
	Reason byte
	// The rest is of a Publish.
	Topic            string
	Payload          []byte
	Commit           uint64
	Released, Retain bool
}

// DialMQTT connects in version 5, or else 3.1.1, and waits for the CONNACK.
func DialMQTT(ctx context.Context, addr string, config *tls.Config, five bool) (*MQTT, error) {
	const sessionExpiry = 0x11
	header := []byte{4, 0, 0, keepAlive}
	if five {
		header = []byte{5, 0, 0, keepAlive, 5, sessionExpiry, 0, 1, 0, 0}
	}
	return dialMQTT(ctx, addr, config, five, append(header, mqttText("promisecheck")...))
}

const keepAlive = 60

// DialMQTTClean connects with a clean session in version 3.1.1, and with a retained will unless its topic is empty.
func DialMQTTClean(ctx context.Context, addr string, config *tls.Config, willTopic string, will []byte) (*MQTT, error) {
	const clean, retainedWill = 2, 0x24
	fields := append([]byte{4, clean, 0, keepAlive}, mqttText("promisecheck-clean")...)
	if willTopic != "" {
		fields[1] |= retainedWill
		fields = slices.Concat(fields, mqttText(willTopic), mqttText(string(will)))
	}
	return dialMQTT(ctx, addr, config, false, fields)
}

// dialMQTT takes all of the CONNECT that follows the protocol's name.
func dialMQTT(ctx context.Context, addr string, config *tls.Config, five bool, fields []byte) (*MQTT, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	m := &MQTT{conn: conn, in: bufio.NewReader(conn), five: five}
	m.send(connect<<4, mqttText("MQTT"), fields)
	first, body, err := m.read(patience)
	if err == nil && (first != connAck<<4 || len(body) < 2 || body[1] != 0) {
		err = fmt.Errorf("the answer to a CONNECT is %x %x", first, body)
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	m.Present = body[0] == 1
	return m, nil
}

// Close drops the connection without a DISCONNECT.
func (m *MQTT) Close() { _ = m.conn.Close() }

func mqttID(id uint16) []byte { return binary.BigEndian.AppendUint16(nil, id) }

func mqttText(s string) []byte { return append(mqttID(uint16(len(s))), s...) }

func (m *MQTT) noProperties() []byte {
	if m.five {
		return []byte{0}
	}
	return nil
}

// send leaves a failure to the next read.
func (m *MQTT) send(first byte, parts ...[]byte) {
	body := slices.Concat(parts...)
	_ = m.conn.SetWriteDeadline(time.Now().Add(patience))
	_, _ = m.conn.Write(append(binary.AppendUvarint([]byte{first}, uint64(len(body))), body...))
}

// Publish sends a message at QoS 1 or 2.
func (m *MQTT) Publish(id uint16, qos int, again bool, topic string, payload []byte) {
	first := Publish<<4 | byte(qos)<<1
	if again {
		first |= 8
	}
	m.send(first, mqttText(topic), mqttID(id), m.noProperties(), payload)
}

// Release sends a PUBREL.
func (m *MQTT) Release(id uint16) { m.send(PubRel<<4|2, mqttID(id)) }

// Acknowledge sends a PUBACK.
func (m *MQTT) Acknowledge(id uint16) { m.send(PubAck<<4, mqttID(id)) }

// Subscribe asks for a filter at QoS 1.
func (m *MQTT) Subscribe(filter string) {
	m.send(subscribe<<4|2, mqttID(1), m.noProperties(), mqttText(filter), []byte{1})
}

func (m *MQTT) read(wait time.Duration) (first byte, body []byte, err error) {
	_ = m.conn.SetReadDeadline(time.Now().Add(wait))
	if first, err = m.in.ReadByte(); err != nil {
		return 0, nil, err
	}
	size, err := binary.ReadUvarint(m.in)
	if err != nil || size > 1<<20 {
		return 0, nil, errors.Join(err, errors.New("a packet has no proper length"))
	}
	body = make([]byte, size)
	_, err = io.ReadFull(m.in, body)
	return first, body, err
}

// Next waits for a packet. After an error the connection is of no use.
func (m *MQTT) Next() (MQTTPacket, error) {
	first, body, err := m.read(patience)
	if err != nil {
		return MQTTPacket{}, err
	}
	p, f := MQTTPacket{Type: first >> 4}, mqttFields{rest: body}
	switch p.Type {
	case Publish:
		p.Topic, p.ID, p.Retain = f.text(), f.number(), first&1 != 0
		if m.five {
			f.properties(&p)
		}
		p.Payload = f.rest
	case PubAck, PubRec, PubComp, SubAck:
		p.ID = f.number()
		if len(f.rest) > 0 {
			p.Reason = f.rest[0]
		}
		if p.Type == SubAck && len(f.rest) > 0 {
			p.Reason = f.rest[len(f.rest)-1]
		}
	default:
		return p, fmt.Errorf("the edge sent %x %q", first, body)
	}
	if f.short {
		return p, fmt.Errorf("the packet %x %q is malformed", first, body)
	}
	return p, nil
}

type mqttFields struct {
	rest  []byte
	short bool
}

func (f *mqttFields) take(n int) []byte {
	if n < 0 || n > len(f.rest) {
		f.rest, f.short = nil, true
		return make([]byte, 2)
	}
	taken := f.rest[:n]
	f.rest = f.rest[n:]
	return taken
}

func (f *mqttFields) number() uint16 { return binary.BigEndian.Uint16(f.take(2)) }
func (f *mqttFields) text() string   { return string(f.take(int(f.number()))) }

// properties reads those of a message, which can only be user properties.
func (f *mqttFields) properties(p *MQTTPacket) {
	const userProperty = 0x26
	size, n := binary.Uvarint(f.rest)
	f.take(n)
	list := mqttFields{rest: f.take(int(size))}
	for len(list.rest) > 0 && list.take(1)[0] == userProperty {
		switch name, value := list.text(), list.text(); name {
		case "harrowgate-commit":
			p.Commit, _ = strconv.ParseUint(value, 10, 64) // a wrong one shows in the record
		case "harrowgate-released":
			p.Released = true
		}
	}
	f.short = f.short || list.short
}
