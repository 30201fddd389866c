package wire

import (
	"encoding/binary"
	"slices"

	"corvale.example/harrowgate/internal/proto/rule"
)

// The limits of an MQTTOutbox.
const (
	MaxMQTTOutgoing = 255
	MaxMQTTWithheld = 4096
	MaxMQTTFormer   = 16
)

// An MQTTOutbox is what a persistent session knows of its deliveries, beside its positions. Any other session has only Revision, Drawn and Habits.
// Numbers without a size are varints. Format 5 has only the plain layout, whose Revision is 0.
//
//	plain:   | count 1 | (id 2 | group 1 | commit less the one before)... |
//	revised: | revision | count 1 | (the same | flags 1 | filter 8, unless it is 0 | sender 8, unless it is as before)... |
//	         | count | withheld ids of 2 | count | spare ids of 2 | flags 1: repeated 1, habits 2, order 4 | drawn |
//	         | habits 8, unless they are 0 | count 1 and filters of 8, if there is an order |
//	         | count 1 | former subscriptions | for each of those: renewed 1, count 1 and commit numbers, count 1 and filters of 8 |
type MQTTOutbox struct {
	// Revision rises with each change, so that a check which is logged late undoes none.
	Revision uint64
	// Outgoing is the deliveries at QoS 2 that may be unfinished.
	Outgoing []MQTTOutgoing
	// Drawn counts round the packet ids for such deliveries, from any start above 0. The client may still hold a message under an id that has been
	// drawn, even after a clean start, and a PUBREL would hand that to its program. So the count outlasts the session, and new ids come from beyond it.
	Drawn uint64
	// Habits says which of a credential's clients have said goodbye in place of a PUBCOMP. Edges choose the bits. Unless they are 0,
	// those of a command replace them in all the credential's sessions that have a Drawn.
	Habits uint64
	// Spare is the drawn ids under which the client is known to hold nothing.
	Spare []uint16
	// Repeated says that some finished delivery may have been published twice.
	Repeated bool
	// Withheld is the ids whose PUBREL was withheld, oldest first. They are left out even when Drawn comes round. Those of a command are added to the session's.
	Withheld []uint16
	// Former is the subscriptions that have ended, oldest first. Those of a command replace the session's, unless it has none.
	Former []MQTTFormer
	// Order comes with Former. It is the MQTTFilterHash of each of the connection's subscriptions, oldest
	// first. A filter that is renewed moves to the end, and a full disk may not store the session's new list.
	Order []uint64
}

// An MQTTOutgoing is the packet id under which a record is delivered at QoS 2.
type MQTTOutgoing struct {
	ID     uint16
	Group  uint8 // that wrote the record
	Commit Commit

	// The plain layout stores none of these, and is read with AnyCopy.
	Filter   uint64 // the MQTTFilterHash of a subscription that gets its own copy, or 0
	Sender   uint64 // likewise of a subscription whose earlier records have all been acknowledged or are in the outbox, or 0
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
	m.Revision, m.Outgoing, m.Spare, m.Drawn = by.Revision, by.Outgoing, by.Spare, max(m.Drawn, by.Drawn)
	m.Withheld, m.Repeated = AddMQTTWithheld(m.Withheld, by.Withheld...), by.Repeated
	if len(by.Former) > 0 {
		m.Former, m.Order = by.Former, by.Order
	}
}

// End drops all that ends with the session.
func (m *MQTTOutbox) End() { *m = MQTTOutbox{Drawn: m.Drawn, Habits: m.Habits} }

// MQTTLostDraws is how many packet ids a session is taken to have drawn in a history that is lost.
const MQTTLostDraws = 1 << 14

// mqttApart is whole rounds of packet ids, and more than any session draws. A count has it once a seam has chosen how far it skips.
const mqttApart = (1<<16 - 1) << 24

// MarkApart follows a Doubt whose number was chosen to be far from other histories'. It changes no packet id.
func (m *MQTTOutbox) MarkApart() {
	if m.Drawn != 0 && !MQTTIsApart(m.Drawn) {
		m.Drawn += mqttApart
	}
}

// MQTTIsApart reports whether an MQTTOutbox.Drawn has that mark. An edge must then skip no ids of its own accord.
func MQTTIsApart(drawn uint64) bool { return drawn >= mqttApart }

// Doubt gives up the packet ids that may have been used in a history that is lost. It changes no slice.
// The count skips up to as many again by a number that varies with the new history, since another may have gone on from the same copy.
func (m *MQTTOutbox) Doubt(spread uint64) {
	if m.Drawn == 0 {
		return
	}
	m.Drawn, m.Spare, m.Repeated, m.Outgoing = m.Drawn+MQTTLostDraws+spread%MQTTLostDraws, nil, true, slices.Clone(m.Outgoing)
	for i := range m.Outgoing {
		m.Outgoing[i].Repeated = true
	}
}

// AddMQTTWithheld returns a list of ids that has some more, and lacks the oldest beyond MaxMQTTWithheld. It does not change the list that it is given.
func AddMQTTWithheld(ids []uint16, more ...uint16) []uint16 {
	ids = slices.Clip(ids)
	for _, id := range more {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids[max(0, len(ids)-MaxMQTTWithheld):]
}

func (m *MQTTOutbox) isRevised() bool { return m.Revision != 0 || m.Drawn != 0 }

func (m *MQTTOutbox) appendDeliveries(b []byte) []byte {
	if m.isRevised() {
		b = binary.AppendUvarint(b, m.Revision)
	}
	b = append(b, byte(len(m.Outgoing)))
	var last MQTTOutgoing
	for _, o := range m.Outgoing {
		b = binary.AppendUvarint(append(le.AppendUint16(b, o.ID), o.Group), uint64(o.Commit-last.Commit))
		if m.isRevised() {
			b = o.appendState(b, o.Sender != last.Sender)
		}
		last = o
	}
	if !m.isRevised() {
		return b
	}
	for _, ids := range [...][]uint16{m.Withheld, m.Spare} {
		b = binary.AppendUvarint(b, uint64(len(ids)))
		for _, id := range ids {
			b = le.AppendUint16(b, id)
		}
	}
	b = binary.AppendUvarint(append(b, Flag(m.Repeated, 1)|Flag(m.Habits != 0, 2)|Flag(len(m.Order) > 0, 4)), m.Drawn)
	if m.Habits != 0 {
		b = le.AppendUint64(b, m.Habits)
	}
	if len(m.Order) > 0 {
		b = appendFilterHashes(b, m.Order)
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
		b = appendFilterHashes(b, f.Spares)
	}
	return b
}

func appendFilterHashes(b []byte, filters []uint64) []byte {
	b = append(b, byte(len(filters)))
	for _, filter := range filters {
		b = le.AppendUint64(b, filter)
	}
	return b
}

func (c *Cursor) filterHashes() (filters []uint64) {
	for range c.U8() {
		filters = append(filters, c.U64())
	}
	return filters
}

func (o *MQTTOutgoing) appendState(b []byte, newSender bool) []byte {
	b = append(b, Flag(o.Filter != 0, 1)|Flag(o.AnyCopy, 2)|Flag(o.Received, 4)|Flag(o.Repeated, 8)|Flag(o.MayEnd, 16)|Flag(o.Unlisted, 32)|Flag(newSender, 64))
	if o.Filter != 0 {
		b = le.AppendUint64(b, o.Filter)
	}
	if newSender {
		b = le.AppendUint64(b, o.Sender)
	}
	return b
}

func (o *MQTTOutgoing) decodeState(c *Cursor) {
	flags := c.U8()
	o.AnyCopy, o.Received, o.Repeated, o.MayEnd, o.Unlisted = flags&2 != 0, flags&4 != 0, flags&8 != 0, flags&16 != 0, flags&32 != 0
	if flags&1 != 0 {
		o.Filter = c.U64()
	}
	if flags&64 != 0 {
		o.Sender = c.U64()
	}
}

func (c *Cursor) outbox(revised bool) (m MQTTOutbox) {
	if revised {
		m.Revision = c.Varint()
	}
	var o MQTTOutgoing
	for range c.U8() {
		o = MQTTOutgoing{ID: c.U16(), Group: c.U8(), Commit: o.Commit + Commit(c.Varint()), AnyCopy: true, Sender: o.Sender}
		if revised {
			o.decodeState(c)
		}
		m.Outgoing = append(m.Outgoing, o)
	}
	if !revised {
		return m
	}
	for _, ids := range [...]*[]uint16{&m.Withheld, &m.Spare} {
		for left := c.Varint(); left > 0 && !c.Short(); left-- {
			*ids = append(*ids, c.U16())
		}
	}
	flags := c.U8()
	m.Repeated, m.Drawn = flags&1 != 0, c.Varint()
	if flags&2 != 0 {
		m.Habits = c.U64()
	}
	if flags&4 != 0 {
		m.Order = c.filterHashes()
	}
	if m.Drawn == 0 {
		m.Revision = max(1, m.Revision)
	}
	for _, ended := range c.subscriptions() {
		f := MQTTFormer{MQTTSubscription: ended, Renewed: c.U8() != 0}
		for range c.U8() {
			f.Through = append(f.Through, Commit(c.Varint()))
		}
		f.Spares = c.filterHashes()
		m.Former = append(m.Former, f)
	}
	return m
}

func (m *MQTTOutbox) fits() bool {
	return len(m.Withheld) <= MaxMQTTWithheld && len(m.Spare) <= MaxMQTTOutgoing && len(m.Former) <= MaxMQTTFormer && len(m.Order) <= MaxMQTTSubscriptions &&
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
	if m.Sends = c.Len() > 0 && (c.b[0] == mqttSendsPlain || c.b[0] == mqttSendsRevised && format.Has(rule.MQTTRevisedOutbox)); m.Sends {
		m.MQTTOutbox = c.outbox(c.U8() == mqttSendsRevised)
	}
}
