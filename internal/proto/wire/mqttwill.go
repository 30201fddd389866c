package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

// From format 5 on, the cluster watches each MQTT connection that has a will or a session that can expire, so that it
// learns when the connection ends. The connection's own last command usually says so. If that is not logged, its
// edge reports it. If the edge is gone, the edge's lease runs out, and all the connections made under it have ended.

// KindMQTTLease has an MQTTRenewal for its body. Its Answer's Session is the commit number at which the lease
// began: the edge's watched connections below that have been ended. The Answer's MQTT part lists MQTTDueWills.
const KindMQTTLease Kind = 21

const (
	// MQTTLeaseTime is how long an edge's lease lasts after a renewal or a CONNECT.
	MQTTLeaseTime = 15 * time.Second
	// MQTTRenewEvery is how often an edge renews it.
	MQTTRenewEvery = 2 * time.Second
	// MaxMQTTWill bounds a will's topic, headers and payload together.
	MaxMQTTWill = 8 << 10
	// MaxMQTTEnded bounds MQTTRenewal.Ended. A full disk has room only for small commands.
	MaxMQTTEnded, MaxMQTTEndedWhenFull = 256, 8
	// MQTTWillRequest is the request number of a will's record. It is above
	// those of the connection's messages, and the highest that JSON carries exactly.
	MQTTWillRequest RequestNum = 1<<53 - 1
)

// An MQTTWill is the message to store if a connection ends without a goodbye. Numbers without a size are varints.
//
//	| issued 8 | delay, plus 2^32 if anonymous, and 2^33 if precedents follow | [precedents text] | lasts | topic length 1 | topic | headers length | headers | payload |
type MQTTWill struct {
	Issued         uint64     // when the client's certificate was, in Unix nanoseconds
	Precedents     Precedents // of that certificate, from format 6 on
	Anonymous      bool       // from format 6 on: the client gave no identifier, so it is assigned another at each CONNECT
	Delay          uint32     // seconds
	Lasts          uint64     // the milliseconds from its storing to its expiry, or 0 if it has none
	Topic, Payload []byte
	Headers        Headers
}

// Append appends it.
func (m *MQTTWill) Append(b []byte) []byte {
	delay := uint64(Flag(m.Anonymous, 1)|Flag(m.Precedents != "", 2))<<32 | uint64(m.Delay)
	b = binary.AppendUvarint(le.AppendUint64(b, m.Issued), delay)
	if m.Precedents != "" {
		b = AppendText(b, string(m.Precedents))
	}
	b = binary.AppendUvarint(b, m.Lasts)
	return append(appendCounted(AppendText(b, m.Topic), m.Headers), m.Payload...)
}

// Decode reads it, and then aliases its argument.
func (m *MQTTWill) Decode(b []byte) error {
	c := NewCursor(b)
	issued, delay := c.U64(), c.Varint()
	var precedents Precedents
	if delay>>32&2 != 0 {
		precedents = Precedents(c.Text())
	}
	*m = MQTTWill{Issued: issued, Precedents: precedents, Anonymous: delay>>32&1 != 0, Delay: uint32(delay), Lasts: c.Varint(), Topic: c.Text(), Headers: c.counted(), Payload: c.Rest()}
	if size := len(m.Topic) + len(m.Headers) + len(m.Payload); size > MaxMQTTWill {
		return fmt.Errorf("%w: a will of %d bytes, and the limit is %d", ErrTooLarge, size, MaxMQTTWill)
	}
	return c.Finish("will")
}

func appendCounted(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

func (c *Cursor) counted() []byte { return c.headers(c.Varint()) }

// An MQTTRenewal is what an edge tells a group about its watched connections.
//
//	| lease 8 | flags 1: resigns 1, asks 2, calls 4 | ended connections |
//	ended: | name length 1 | name | client 8 | nonce 16 | expiry 4 | goodbye 1 | gateway 1 |
type MQTTRenewal struct {
	Lease   uint64 // a random number that names this run of the edge, or 0 to renew nothing
	Resigns bool   // the lease ends now
	Asks    bool   // the edge offers to store wills that are due
	// Calls says that the disk is full, so that this may be answered without the log. Such an Answer has the result RetryLater.
	// Its MQTT part is an MQTTRenewal whose Ended are the members of shared subscriptions at edges that have stopped calling.
	Calls bool
	Ended []MQTTEnded
}

// An MQTTEnded is a connection that has ended, though its last command may not have been logged.
type MQTTEnded struct {
	Name    string // of its credential
	Client  uint64
	Nonce   Nonce  // of its CONNECT
	Expiry  uint32 // see MQTTCommand.Expiry; 0 if the session was to end with it
	Goodbye bool   // see MQTTCommand.Goodbye
	Gateway bool   // its credential has that role
}

// Append appends it.
func (m *MQTTRenewal) Append(b []byte) []byte {
	b = append(le.AppendUint64(b, m.Lease), Flag(m.Resigns, 1)|Flag(m.Asks, 2)|Flag(m.Calls, 4))
	for _, e := range m.Ended {
		b = append(le.AppendUint64(AppendText(b, e.Name), e.Client), e.Nonce[:]...)
		b = append(le.AppendUint32(b, e.Expiry), Flag(e.Goodbye, 1), Flag(e.Gateway, 1))
	}
	return b
}

// Decode reads it.
func (m *MQTTRenewal) Decode(b []byte) error {
	c := NewCursor(b)
	lease, flags := c.U64(), c.U8()
	*m = MQTTRenewal{Lease: lease, Resigns: flags&1 != 0, Asks: flags&2 != 0, Calls: flags&4 != 0}
	for c.Len() > 0 && !c.Short() && len(m.Ended) < MaxMQTTEnded {
		m.Ended = append(m.Ended, MQTTEnded{string(c.Text()), c.U64(), c.ID(), c.U32(), c.U8() != 0, c.U8() != 0})
	}
	return c.Finish("renewal of an MQTT lease")
}

// An MQTTDueWill is a will that an edge is asked to store. Only a submit can put a record
// into the log, so the edge sends one in the gateway's name: see MQTTCommand.StoresWill.
//
//	| name length 1 | name | client 8 | connection 8 | will length | will |
type MQTTDueWill struct {
	Name       string
	Client     uint64
	Connection SessionID
	Will       []byte // an MQTTWill
}

// Append appends it.
func (m *MQTTDueWill) Append(b []byte) []byte {
	return appendCounted(AppendU64(le.AppendUint64(AppendText(b, m.Name), m.Client), m.Connection), m.Will)
}

// DecodeMQTTDueWills reads those of one answer, and then aliases it.
func DecodeMQTTDueWills(part []byte) (list []MQTTDueWill, err error) {
	c := NewCursor(part)
	for c.Len() > 0 && !c.Short() {
		list = append(list, MQTTDueWill{string(c.Text()), c.U64(), c.SessionID(), c.counted()})
	}
	return list, c.Finish("a list of wills")
}

// mqttWatched marks the fields of an MQTTCommand that concern watching.
//
//	| 0xfe | flags 1: goodbye 1, stores will 2, rejoins 4, reopens 8, keeps 16 | client 8, if it stores a will | lease | will length | will |
const mqttWatched = 0xfe

func (m *MQTTCommand) appendWatched(b []byte) []byte {
	if m.Lease == 0 && !m.Goodbye && !m.StoresWill && !m.Rejoins && !m.Reopens && !m.Keeps {
		return b
	}
	b = append(b, mqttWatched, Flag(m.Goodbye, 1)|Flag(m.StoresWill, 2)|Flag(m.Rejoins, 4)|Flag(m.Reopens, 8)|Flag(m.Keeps, 16))
	if m.StoresWill {
		b = le.AppendUint64(b, m.Client)
	}
	return appendCounted(binary.AppendUvarint(b, m.Lease), m.Will)
}

func (m *MQTTCommand) decodeWatched(c *Cursor) {
	if c.Len() == 0 || c.b[0] != mqttWatched {
		return
	}
	c.U8()
	flags := c.U8()
	m.Goodbye, m.StoresWill, m.Rejoins, m.Reopens, m.Keeps = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0, flags&16 != 0
	if m.StoresWill {
		m.Client = c.U64()
	}
	m.Lease, m.Will = c.Varint(), c.counted()
}
