package wire

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/rule"
)

// From format 3 on, an edge logs what an MQTT client does as submits that have an
// MQTT part. A CONNECT is a registration, and its commit number is the Session of the
// connection's later commands. They use the MQTT sessions, and never the client table.

// MaxMQTTClients is how many client identifiers of one credential can count on a session.
const MaxMQTTClients = 8

// MaxMQTTSeats bounds all of a credential's sessions, and is a power of 2. Before format 6 only half as many are used.
const MaxMQTTSeats = 4 * MaxMQTTClients

// The limits of one MQTT session.
const (
	MaxMQTTSubscriptions = 8
	MaxMQTTReleases      = 64 // in one command
	MaxMQTTLeftovers     = 64 // see MQTTSession.Leftovers
	MaxMQTTWriters       = 32 // see MQTTSession.Writers
	MaxMQTTMarks         = 16 // as many as a gateway has shared positions
	// MaxMQTTHeld bounds the packet ids of QoS 2 messages that one connection has stored and not yet released.
	MaxMQTTHeld = 16
	// MaxMQTTTags is how many of its highest tags a session remembers.
	MaxMQTTTags = 128
	// MaxMQTTLabel bounds MQTTCommand.Label.
	MaxMQTTLabel = 64
)

// RefusedMQTTTag is why an MQTT message is refused whose tag another message has, or is too old to tell whether it has.
const RefusedMQTTTag = 64

// MQTTHeldLimit bounds a session's held packet ids, with those that earlier connections have left.
func MQTTHeldLimit(format Format) int {
	switch {
	case !format.Has(rule.MQTTHolds240IDs):
		return MaxMQTTHeld
	case !format.Has(rule.MQTTHolds1024IDs):
		return 15 * MaxMQTTHeld
	}
	return 64 * MaxMQTTHeld
}

// An MQTTCommand is the MQTT part of a Submit. Numbers without a size are varints.
//
//	| flags 1: clean 1, persistent 2, subscribes 4, ends 8, checks 16, swept 32, refuses 64, expires 128 |
//	  In a CONNECT, 8 means defers, 32 spares and 64 lapses. In a later command, 1 means unconfirmed and 2 no local.
//	| client 8, in a CONNECT or a check, or else number | expiry 4, if it expires |
//	| count 1 | released ids of 2 | count 1 | ids of 2 | subscriptions, if it subscribes | marks |
//
// From format 5 on, | 0xff | label length 1 | label | count 1 | tags | may come before the first count, then the fields of mqttWatched, and then | 0xfd or 0xfc | outbox | if it sends.
type MQTTCommand struct {
	// Of a CONNECT.
	Client     uint64 // a hash of the client identifier
	Clean      bool   // an earlier session of this client is dropped
	Persistent bool   // the session outlives the connection
	// Defers, from format 4 on, leaves the session to an earlier connection that has not said its last word. The
	// answer is then Conflict, with that connection's count of commands as Next, and the session becomes Wanted.
	Defers bool
	// Spares, from format 4 on, ends no connected session of a gateway for the sake of subscribers that are away.
	Spares bool
	// Keeps, from format 8 on, is refused rather than end an extra session that has subscriptions.
	Keeps bool
	// Lapses, from format 4 on, applies Expiry to the whole session. Without it, only one that has subscriptions expires.
	Lapses bool
	// Label, from format 5 on, is the start of the client identifier, by which an operator is told of the client.
	Label string
	// Lease, from format 5 on, has the cluster watch the connection: see KindMQTTLease. Will is then an MQTTWill, or empty.
	Lease uint64
	Will  []byte
	// Rejoins, from format 5 on, says that the client has not returned: its edge only has messages left to store. So the will stays.
	Rejoins bool

	// Expiry, from format 4 on, is how many seconds a persistent session outlasts
	// its connection, or 0 or the highest number for no limit. In a later command it says that the connection is ending.
	Expiry uint32

	// Checks, from format 4 on, only asks whether the connection may still act for its client.
	// It has the Client and Persistent of the CONNECT and no Number, so it may run at any time.
	Checks bool

	// Of a later command. Its parts run in this order.
	Number      uint64   // counts the connection's commands, from 1
	Swept       bool     // from format 4 on: the session's Leftovers have been deleted
	Refuses     bool     // from format 4 on: the edge refuses a message at QoS 2
	Unconfirmed bool     // from format 4 on: some of its writes are at QoS 0
	NoLocal     bool     // from format 4 on: the connection is listed among the session's Writers
	Released    []uint16 // packet ids that are no longer held
	IDs         []uint16 // the packet id of each write at QoS 2, and 0 for any other; empty if all are 0
	Tags        []uint64 // from format 5 on: likewise the tag that the client gave each write
	Sends       bool     // from format 5 on: the outbox revises the session's. From format 6 on, a check may have it too.
	MQTTOutbox
	Subscribes    bool // Subscriptions replaces the session's
	Subscriptions []MQTTSubscription
	Ends          bool // the session is dropped, and only the Marks of this command are kept
	Goodbye       bool // from format 5 on, with Ends or Expiry: the will is dropped
	Reopens       bool // from format 6 on: the session becomes Reopening

	// StoresWill, from format 5 on, says that the submit's only write is the will of its Session, whose Client this gives. Its Number is 1, and is not counted.
	StoresWill bool

	// Marks, from format 4 on, raise the session's. A check may have them too.
	Marks []MQTTMark
}

// An MQTTMark says how far one client of a gateway has acknowledged a filter's records. It is
// for a client that has no position of its own, and unlike a position it holds no record.
//
//	| filter 8 | commit 8 |
type MQTTMark struct {
	Filter uint64 // see MQTTFilterHash
	Commit Commit
}

const mqttMarkSize = 16

// MQTTFilterHash returns what stands for a filter in a mark.
func MQTTFilterHash(filter string) uint64 { return xxh3.HashString(filter) }

// FindMQTTMark returns the commit number of a filter's mark.
func FindMQTTMark(marks []MQTTMark, filter uint64) (commit Commit, found bool) {
	if i := slices.IndexFunc(marks, func(m MQTTMark) bool { return m.Filter == filter }); i >= 0 {
		return marks[i].Commit, true
	}
	return 0, false
}

// RaiseMQTTMark returns a list in which a filter's mark is at least this one. It does not change the list
// that it is given. Beyond MaxMQTTMarks, the one that has stood still for longest is left out.
func RaiseMQTTMark(marks []MQTTMark, mark MQTTMark) []MQTTMark {
	if commit, found := FindMQTTMark(marks, mark.Filter); found && commit >= mark.Commit {
		return marks
	}
	others := slices.DeleteFunc(slices.Clone(marks), func(m MQTTMark) bool { return m.Filter == mark.Filter })
	return append(others[max(0, len(others)+1-MaxMQTTMarks):], mark)
}

func appendMarks(b []byte, marks []MQTTMark) []byte {
	for _, m := range marks {
		b = AppendU64(le.AppendUint64(b, m.Filter), m.Commit)
	}
	return b
}

func (c *Cursor) marks(count int) (marks []MQTTMark) {
	for range count {
		marks = append(marks, MQTTMark{c.U64(), c.Commit()})
	}
	return marks
}

// An MQTTSubscription is a topic filter, with its options as MQTT 5 lays them out.
//
//	| options 1 | filter length 1 | filter | identifier 4, if 128 is added to the options | held 1 and due 1, if it is shared |
type MQTTSubscription struct {
	Filter  string
	Options uint8
	// From format 5 on.
	ID uint32 // its Subscription Identifier, or 0
	// WithParent says that a filter such as a/# reads the prefix a, and so the topic a too. It adds 64 to the options.
	WithParent bool
	Deal       MQTTDeal
}

const mqttWithParent, mqttIdentified = 64, 128

const mqttChecks, mqttExtended = 16, 0xff

// IsMQTTCheck reports whether the MQTT part of a submit has Checks set.
func IsMQTTCheck(part []byte) bool { return len(part) > 0 && part[0]&mqttChecks != 0 }

// Append appends the part, which is that of a CONNECT or a check if Number is 0.
func (m *MQTTCommand) Append(b []byte) []byte {
	b = append(b, Flag(m.Clean || m.Unconfirmed, 1)|Flag(m.Persistent || m.NoLocal, 2)|Flag(m.Subscribes, 4)|Flag(m.Ends || m.Defers, 8)|
		Flag(m.Checks, mqttChecks)|Flag(m.Swept || m.Spares, 32)|Flag(m.Refuses || m.Lapses, 64)|Flag(m.Expiry != 0, 128))
	if m.Number == 0 {
		b = le.AppendUint64(b, m.Client)
	} else {
		b = binary.AppendUvarint(b, m.Number)
	}
	if m.Expiry != 0 {
		b = le.AppendUint32(b, m.Expiry)
	}
	if m.Label != "" || len(m.Tags) > 0 {
		b = append(AppendText(append(b, mqttExtended), m.Label), byte(len(m.Tags)))
		for _, tag := range m.Tags {
			b = binary.AppendUvarint(b, tag)
		}
	}
	b = m.appendOutbox(m.appendWatched(b))
	for _, ids := range [...][]uint16{m.Released, m.IDs} {
		b = append(b, byte(len(ids)))
		for _, id := range ids {
			b = le.AppendUint16(b, id)
		}
	}
	if m.Subscribes {
		b = appendSubscriptions(b, m.Subscriptions)
	}
	return appendMarks(b, m.Marks)
}

// Decode reads the MQTT part of a submit. It reuses the memory of Released, IDs and Tags.
func (m *MQTTCommand) Decode(s *Submit) error { return m.DecodeIn(LatestFormat, s) }

// DecodeIn reads it as a log of some format does. After a restore, an edge may send what is of a later one.
func (m *MQTTCommand) DecodeIn(format Format, s *Submit) error {
	c := NewCursor(s.MQTT)
	flags, mostMarks := c.U8(), MaxMQTTMarks
	if !format.Has(rule.MQTTConnectionTracking) {
		flags, mostMarks = flags&(mqttChecks-1), 0
	}
	*m = MQTTCommand{Subscribes: flags&4 != 0, Released: m.Released[:0], IDs: m.IDs[:0], Tags: m.Tags[:0]}
	m.Checks = flags&mqttChecks != 0
	if s.Session == 0 || m.Checks {
		m.Client, m.Clean, m.Persistent, m.Defers, m.Spares = c.U64(), flags&1 != 0, flags&2 != 0, flags&8 != 0, flags&32 != 0
		m.Lapses = flags&64 != 0
	} else {
		m.Number, m.Unconfirmed, m.NoLocal, m.Ends, m.Swept = c.Varint(), flags&1 != 0, flags&2 != 0, flags&8 != 0, flags&32 != 0
		m.Refuses = flags&64 != 0
	}
	if flags&128 != 0 {
		m.Expiry = c.U32()
	}
	if format.Has(rule.MQTTTags) && c.Len() > 0 && c.b[0] == mqttExtended {
		c.U8()
		m.Label = string(c.Text())
		for range c.U8() {
			m.Tags = append(m.Tags, c.Varint())
		}
	}
	if format.Has(rule.MQTTWills) {
		m.decodeWatched(&c)
		m.Reopens = m.Reopens && format.Has(rule.MQTTPresentAfterSalvage)
		m.Keeps = m.Keeps && format.Has(rule.MQTTSubscribersKept)
		m.decodeOutbox(format, &c)
	}
	for _, ids := range [...]*[]uint16{&m.Released, &m.IDs} {
		for range c.U8() {
			*ids = append(*ids, c.U16())
		}
	}
	if m.Subscribes {
		m.Subscriptions = c.subscriptions()
	}
	m.Marks = c.marks(min(c.Len()/mqttMarkSize, mostMarks))
	if m.Number == 0 && len(s.Writes) > 0 || m.Checks != (s.Session != 0 && m.Number == 0) || len(m.IDs) != 0 && len(m.IDs) != len(s.Writes) ||
		len(m.Tags) != 0 && len(m.Tags) != len(s.Writes) || len(m.Label) > MaxMQTTLabel || len(m.Released) > MaxMQTTReleases || len(m.Subscriptions) > MaxMQTTSubscriptions || !m.fits() {
		return fmt.Errorf("%w: an MQTT command does not fit its submit or its limits", ErrMalformed)
	}
	return c.Finish("MQTT command")
}

func appendSubscriptions(b []byte, list []MQTTSubscription) []byte {
	b = append(b, byte(len(list)))
	for _, s := range list {
		b = AppendText(append(b, s.Options|Flag(s.WithParent, mqttWithParent)|Flag(s.ID != 0, mqttIdentified)), s.Filter)
		if s.ID != 0 {
			b = le.AppendUint32(b, s.ID)
		}
		if s.IsShared() {
			b = append(b, s.Deal.Held, s.Deal.Due)
		}
	}
	return b
}

func (c *Cursor) subscriptions() (list []MQTTSubscription) {
	for range c.U8() {
		options := c.U8()
		s := MQTTSubscription{Options: options &^ (mqttWithParent | mqttIdentified), WithParent: options&mqttWithParent != 0, Filter: string(c.Text())}
		if options&mqttIdentified != 0 {
			s.ID = c.U32()
		}
		if s.IsShared() {
			s.Deal = MQTTDeal{c.U8(), c.U8()}
		}
		list = append(list, s)
	}
	return list
}

// An MQTTHeld is the packet id of a stored QoS 2 message, with that message's MQTTChecksum.
type MQTTHeld struct {
	ID       uint16
	Checksum uint64
}

// MQTTChecksum tells apart MQTT messages that differ in their writes' checksums or in their tags. No tag is 0.
func MQTTChecksum(write, tag uint64) uint64 { return write + tag*0x9e3779b97f4a7c15 }

// An MQTTSession is the MQTT part of the Answer that grants a CONNECT. The answer to
// a later command has one only to tell of Leftovers, Wanted or shared Subscriptions, and a Conflict to tell of Unconfirmed or Crowded.
//
//	| flags 1: present 1, refused 2, wanted 4, unconfirmed 8, marked 16, written 32, doubted 64, more 128 |
//	| if more: flags 1: crowded 1, plain outbox 2, revised outbox 4, publishes 8, finishing 16, reopening 32; the count's high byte; outbox | count 1 | (id 2 | checksum 8)... |
//	| count 1 | subscriptions | count 1 and marks, if marked | count 1 and writers of 8, if written | leftovers of 8 |
type MQTTSession struct {
	Present       bool // an earlier connection left it
	Held          []MQTTHeld
	Subscriptions []MQTTSubscription

	// From format 4 on.
	Refused     bool // one of its messages at QoS 2 has been refused
	Wanted      bool // a later CONNECT waits for its connection to end
	Unconfirmed bool // its client has published at QoS 0
	Doubted     bool // its client may have subscribed in a history that is lost
	// Leftovers are the MQTTSessionPositions of a gateway's subscriptions that have ended. They may be in
	// another group than the session, so an edge deletes them, and the session lists them until it has.
	Leftovers []MQTTSessionPosition
	Marks     []MQTTMark // of a gateway; they outlast a clean session
	// Writers are the latest connections that have published beside a subscription with No Local. A record names its connection.
	Writers []SessionID

	// Crowded, from format 5 on, says that all the sessions of the client's credential may be in use. They have been summoned.
	Crowded bool
	// From format 6 on, Publishes says that the session is persistent, and that its client is a gateway, which can publish. Finishing says that it may have been
	// doing so when the log went back in time, and that none of its connections has ended since. It stays Doubted meanwhile.
	Publishes, Finishing bool
	// Reopening, from format 6 on, says that the client has nothing unfinished, and is being sent away so that its next CONNACK can call the session absent.
	Reopening bool
	// The outbox is from format 5 on.
	MQTTOutbox
}

// Append appends the part.
func (m *MQTTSession) Append(b []byte) []byte {
	sends := m.isRevised() || len(m.Outgoing) > 0
	more := m.Crowded || m.Publishes || m.Reopening || sends || len(m.Held) > 0xff
	b = append(b, Flag(m.Present, 1)|Flag(m.Refused, 2)|Flag(m.Wanted, 4)|Flag(m.Unconfirmed, 8)|
		Flag(len(m.Marks) > 0, 16)|Flag(len(m.Writers) > 0, 32)|Flag(m.Doubted, 64)|Flag(more, 128))
	if more {
		b = append(b, Flag(m.Crowded, 1)|Flag(sends && !m.isRevised(), 2)|Flag(m.isRevised(), 4)|Flag(m.Publishes, 8)|Flag(m.Finishing, 16)|Flag(m.Reopening, 32), byte(len(m.Held)>>8))
	}
	if sends {
		b = m.appendDeliveries(b)
	}
	b = append(b, byte(len(m.Held)))
	for _, h := range m.Held {
		b = le.AppendUint64(le.AppendUint16(b, h.ID), h.Checksum)
	}
	b = appendSubscriptions(b, m.Subscriptions)
	if len(m.Marks) > 0 {
		b = appendMarks(append(b, byte(len(m.Marks))), m.Marks)
	}
	if len(m.Writers) > 0 {
		b = append(b, byte(len(m.Writers)))
	}
	for _, writer := range m.Writers {
		b = AppendU64(b, writer)
	}
	return appendLeftovers(b, m.Leftovers)
}

func appendLeftovers(b []byte, list []MQTTSessionPosition) []byte {
	for _, position := range list {
		b = le.AppendUint64(b, uint64(position))
	}
	return b
}

func (c *Cursor) leftovers() (list []MQTTSessionPosition) {
	for c.Len() >= 8 && !c.Short() {
		list = append(list, MQTTSessionPosition(c.U64()))
	}
	return list
}

// Decode reads the part.
func (m *MQTTSession) Decode(part []byte) error {
	c := NewCursor(part)
	flags := c.U8()
	*m = MQTTSession{Present: flags&1 != 0, Refused: flags&2 != 0, Wanted: flags&4 != 0, Unconfirmed: flags&8 != 0, Doubted: flags&64 != 0}
	held := 0
	if flags&128 != 0 {
		more := c.U8()
		m.Crowded, held = more&1 != 0, int(c.U8())<<8
		m.Publishes, m.Finishing, m.Reopening = more&(8|16) != 0, more&16 != 0, more&32 != 0
		if more&(2|4) != 0 {
			m.MQTTOutbox = c.outbox(more&4 != 0)
		}
	}
	for held += int(c.U8()); held > 0 && !c.Short(); held-- {
		m.Held = append(m.Held, MQTTHeld{c.U16(), c.U64()})
	}
	m.Subscriptions = c.subscriptions()
	if flags&16 != 0 {
		m.Marks = c.marks(int(c.U8()))
	}
	if flags&32 != 0 {
		for range c.U8() {
			m.Writers = append(m.Writers, c.SessionID())
		}
	}
	m.Leftovers = c.leftovers()
	return c.Finish("MQTT session")
}

// An MQTTExpired is a gateway's session that has expired, and so has no connection to delete its Leftovers.
//
//	| name length 1 | name | client 8 | connection 8 | leftovers of 8 |
type MQTTExpired struct {
	Gateway    string
	Client     uint64
	Connection SessionID // its last
	Leftovers  []MQTTSessionPosition
}

// Append appends it.
func (m *MQTTExpired) Append(b []byte) []byte {
	return appendLeftovers(AppendU64(le.AppendUint64(AppendText(b, m.Gateway), m.Client), m.Connection), m.Leftovers)
}

// Decode reads it.
func (m *MQTTExpired) Decode(part []byte) error {
	c := NewCursor(part)
	*m = MQTTExpired{Gateway: string(c.Text()), Client: c.U64(), Connection: c.SessionID(), Leftovers: c.leftovers()}
	return c.Finish("expired MQTT session")
}

// An MQTTSessionPosition stands for the position that a gateway's persistent session has for one
// subscription, from format 4 on. It is apart from the one that all the gateway's sessions move.
type MQTTSessionPosition uint64

const mqttSessionMark = "mqtt-session-"

// MQTTSessionPositionOf returns that of a client and a filter.
func MQTTSessionPositionOf(client uint64, filter string) MQTTSessionPosition {
	return MQTTSessionPosition(xxh3.HashStringSeed(filter, client))
}

// Name returns the position's name.
func (p MQTTSessionPosition) Name() string { return fmt.Sprintf("%s%016x", mqttSessionMark, uint64(p)) }

// IsMQTTSessionPosition reports whether a name of a gateway's position begins as those do.
func IsMQTTSessionPosition(name string) bool { return strings.HasPrefix(name, mqttSessionMark) }

// MQTTPosition names the position of a consumer's persistent subscription. The cluster makes
// that position only while the session has the subscription, and deletes it when that ends.
func MQTTPosition(credential *Key, client uint64, filter string) string {
	return fmt.Sprintf("mqtt-%016x", xxh3.Hash(append(le.AppendUint64(credential[:len(credential):len(credential)], client), filter...)))
}

var mqttPosition = regexp.MustCompile(`^mqtt-[0-9a-f]{16}$`)

// IsMQTTPosition reports whether a name has the form that MQTTPosition gives.
func IsMQTTPosition(name string) bool { return mqttPosition.MatchString(name) }

const mqttSharedMark = "mqtt "

// MQTTSharedPosition names the position that all the sessions of a gateway move for one filter.
func MQTTSharedPosition(filter string) string {
	if len(mqttSharedMark)+len(filter) > MaxName {
		return fmt.Sprintf("mqtt-%x", xxh3.HashString(filter))
	}
	return mqttSharedMark + filter
}

var mqttHashedPosition = regexp.MustCompile(`^mqtt-[0-9a-f]{1,16}$`)

// IsMQTTSharedPosition reports whether the name of a gateway's position has a form that MQTTSharedPosition gives.
func IsMQTTSharedPosition(name string) bool {
	return strings.HasPrefix(name, mqttSharedMark) || strings.HasPrefix(name, "mqtt-") && !IsMQTTSessionPosition(name) && mqttHashedPosition.MatchString(name)
}

// isFilterOf reports whether an MQTT filter is valid, and has a prefix before its first wildcard or as its parent.
func isFilterOf(filter, prefix []byte) bool {
	begins, valid := mqtt.Prefix(string(filter))
	parent, hasParent := mqtt.Parent(string(filter))
	return valid && (begins == string(prefix) || hasParent && parent == string(prefix))
}
