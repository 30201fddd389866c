package wire

import (
	"encoding/binary"
	"slices"
)

// The limits of an MQTTOutbox.
const (
	MaxMQTTOutgoing = 255
	MaxMQTTSpent    = 4096 // for each of Withheld and Doubled
	MaxMQTTFormer   = 16
)

// An MQTTOutbox is what a persistent session knows of its deliveries, beside its positions. Numbers without a size are varints.
// Format 5 has only the plain layout, whose Revision is 0.
//
//	plain:   | count 1 | (id 2 | group 1 | commit less the one before)... |
//	revised: | revision | count 1 | (the same | flags 1 | filter 8, unless it is 0)... |
//	         | count | withheld ids of 2 | count | doubled ids of 2 |
//	         | count 1 | former subscriptions | for each of those: renewed 1, count 1 and commit numbers, count 1 and filters of 8 |
type MQTTOutbox struct {
	// Revision rises with each change, so that a check which is logged late undoes none.
	Revision uint64
	// Outgoing is the deliveries at QoS 2 that may be unfinished.
	Outgoing []MQTTOutgoing
	// Withheld and Doubled are spent packet ids, oldest first. The client may still hold a message under each, since its PUBREL was withheld or its PUBLISH
	// was sent twice. A PUBREL would hand that message to its program, so they are not used again. Those of a command are added to the session's.
	Withheld, Doubled []uint16
	// Former is the subscriptions that have ended, oldest first. Those of a command replace the session's, unless it has none.
	Former []MQTTFormer
}

// An MQTTOutgoing is the packet id under which a record is delivered at QoS 2.
type MQTTOutgoing struct {
	ID     uint16
	Group  uint8 // that wrote the record
	Commit Commit

	// The plain layout stores none of these, and is read with AnyCopy.
	Filter   uint64 // the MQTTFilterHash of a subscription that gets its own copy, or 0
	AnyCopy  bool   // Filter is not known
	Received bool   // the PUBREC has come, so the PUBREL may have been sent, and the PUBLISH must not be repeated
	Repeated bool   // the PUBLISH may have been sent twice
	Unlisted bool   // its subscription is not stored yet, as on a full disk
	MayEnd   bool   // the record is for a gateway, and can expire or be cancelled
}

// An MQTTFormer is a subscription that has ended, and how far its client had acknowledged each group's records.
type MQTTFormer struct {
	MQTTSubscription
	Through []Commit
	// Spares is the MQTTFilterHash of each of the session's other subscriptions that must not pass records for this one's sake.
	Spares []uint64
	// Renewed says that the client has subscribed to its filter again.
	Renewed bool
}

// Revise applies a command's outbox to the session's. It changes no slice, so a snapshot may share those.
func (m *MQTTOutbox) Revise(by *MQTTOutbox) {
	if m.Revision != 0 && by.Revision <= m.Revision {
		return
	}
	m.Revision, m.Outgoing = by.Revision, by.Outgoing
	m.Withheld, m.Doubled = AddMQTTSpent(m.Withheld, by.Withheld...), AddMQTTSpent(m.Doubled, by.Doubled...)
	if len(by.Former) > 0 {
		m.Former = by.Former
	}
}

// AddMQTTSpent returns a list of spent ids that has some more, and lacks the oldest beyond MaxMQTTSpent. It does not change the list that it is given.
func AddMQTTSpent(spent []uint16, more ...uint16) []uint16 {
	spent = slices.Clip(spent)
	for _, id := range more {
		if !slices.Contains(spent, id) {
			spent = append(spent, id)
		}
	}
	return spent[max(0, len(spent)-MaxMQTTSpent):]
}

func (m *MQTTOutbox) isRevised() bool { return m.Revision != 0 }

func (m *MQTTOutbox) appendDeliveries(b []byte) []byte {
	if m.isRevised() {
		b = binary.AppendUvarint(b, m.Revision)
	}
	b = append(b, byte(len(m.Outgoing)))
	var last Commit
	for _, o := range m.Outgoing {
		b, last = binary.AppendUvarint(append(le.AppendUint16(b, o.ID), o.Group), uint64(o.Commit-last)), o.Commit
		if m.isRevised() {
			b = o.appendState(b)
		}
	}
	if !m.isRevised() {
		return b
	}
	for _, ids := range [...][]uint16{m.Withheld, m.Doubled} {
		b = binary.AppendUvarint(b, uint64(len(ids)))
		for _, id := range ids {
			b = le.AppendUint16(b, id)
		}
	}
	var ended []MQTTSubscription
	for _, f := range m.Former {
		ended = append(ended, f.MQTTSubscription)
	}
	b = appendSubscriptions(b, ended)
	for _, f := range m.Former {
		b = append(b, Flag(f.Renewed, 1), byte(len(f.Through)))
		for _, commit := range f.Through {
			b = binary.AppendUvarint(b, uint64(commit))
		}
		b = append(b, byte(len(f.Spares)))
		for _, filter := range f.Spares {
			b = le.AppendUint64(b, filter)
		}
	}
	return b
}

func (o *MQTTOutgoing) appendState(b []byte) []byte {
	b = append(b, Flag(o.Filter != 0, 1)|Flag(o.AnyCopy, 2)|Flag(o.Received, 4)|Flag(o.Repeated, 8)|Flag(o.MayEnd, 16)|Flag(o.Unlisted, 32))
	if o.Filter != 0 {
		b = le.AppendUint64(b, o.Filter)
	}
	return b
}

func (o *MQTTOutgoing) decodeState(c *Cursor) {
	flags := c.U8()
	o.AnyCopy, o.Received, o.Repeated, o.MayEnd, o.Unlisted = flags&2 != 0, flags&4 != 0, flags&8 != 0, flags&16 != 0, flags&32 != 0
	if flags&1 != 0 {
		o.Filter = c.U64()
	}
}

func (c *Cursor) outbox(revised bool) (m MQTTOutbox) {
	if revised {
		m.Revision = max(1, c.Varint())
	}
	var o MQTTOutgoing
	for range c.U8() {
		o = MQTTOutgoing{ID: c.U16(), Group: c.U8(), Commit: o.Commit + Commit(c.Varint()), AnyCopy: true}
		if revised {
			o.decodeState(c)
		}
		m.Outgoing = append(m.Outgoing, o)
	}
	if !revised {
		return m
	}
	for _, ids := range [...]*[]uint16{&m.Withheld, &m.Doubled} {
		for left := c.Varint(); left > 0 && !c.Short(); left-- {
			*ids = append(*ids, c.U16())
		}
	}
	for _, ended := range c.subscriptions() {
		f := MQTTFormer{MQTTSubscription: ended, Renewed: c.U8() != 0}
		for range c.U8() {
			f.Through = append(f.Through, Commit(c.Varint()))
		}
		for range c.U8() {
			f.Spares = append(f.Spares, c.U64())
		}
		m.Former = append(m.Former, f)
	}
	return m
}

func (m *MQTTOutbox) fits() bool {
	return max(len(m.Withheld), len(m.Doubled)) <= MaxMQTTSpent && len(m.Former) <= MaxMQTTFormer &&
		!slices.ContainsFunc(m.Former, func(f MQTTFormer) bool { return len(f.Through) > MaxGroups || len(f.Spares) > MaxMQTTSubscriptions })
}

// One of these bytes comes before the outbox of a command.
const mqttSendsPlain, mqttSendsRevised = 0xfd, 0xfc

func (m *MQTTCommand) appendOutbox(b []byte) []byte {
	switch {
	case !m.Sends:
		return b
	case m.isRevised():
		return m.appendDeliveries(append(b, mqttSendsRevised))
	}
	return m.appendDeliveries(append(b, mqttSendsPlain))
}

func (m *MQTTCommand) decodeOutbox(format Format, c *Cursor) {
	if m.Sends = c.Len() > 0 && (c.b[0] == mqttSendsPlain || c.b[0] == mqttSendsRevised && format >= Format6); m.Sends {
		m.MQTTOutbox = c.outbox(c.U8() == mqttSendsRevised)
	}
}
