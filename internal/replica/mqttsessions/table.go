// Package mqttsessions is the replicated state of MQTT sessions: which connection has each, its held packet
// ids, tags and subscriptions, and when it ends. It is a part of the broker, which it knows only as a Host.
//
// An MQTT connection is a session whose client is the edge. The commit number of its
// CONNECT fences every earlier connection of the same credential and client identifier,
// and its commands run strictly in order. A QoS 2 message and its packet id are stored
// by one command, so no failure can leave one without the other.
package mqttsessions

import (
	"iter"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/presence"
)

// A Host is the rest of the replicated state.
type Host interface {
	Now() Moment
	// Write makes a record of write i of the running submit. It returns the offset, or why the write is refused.
	Write(at wire.Commit, connection wire.SessionID, i int) (value uint64, refused bool)
	// HasRoomFor reports whether a will of the running command's credential is within the limits on topics and retained messages.
	HasRoomFor(will *wire.Write) bool
	// ForceTopic makes a topic for that credential, whatever the limit on topics.
	ForceTopic(name []byte)
	// DropPosition deletes a position of a gateway, or of another credential, and reports whether it had that.
	DropPosition(owner string, gateway bool, name string) bool
	// HasUnread reports whether a consumer's position has yet to pass a record.
	HasUnread(name string) bool
	// HasConsumer reports whether some consumer has a position of this name.
	HasConsumer(name string) bool
	// Disowns reports whether a split has left a credential's sessions to another group.
	Disowns(owner string, gateway bool) bool
	// IsRevoked reports whether the certificate with which a credential left a will is revoked.
	IsRevoked(credential *wire.Key, will *wire.MQTTWill) bool
	// Fold adds to the digest of the state.
	Fold(a, b uint64)
}

// A Moment is where the log stands.
type Moment struct {
	Format     wire.Format
	Commit     wire.Commit   // the last that has been applied
	Time       time.Duration // log time
	LeaseClock time.Duration // which stands still while DiskFull
	DiskFull   bool
	Receipts   int // the limit on sessions that may be forgotten
	// Restored, if it is not 0, is the last connection from before the log went back in time. The client of such
	// a session may have returned in the lost time, so the session has been unused for at most SinceRestore.
	Restored     wire.SessionID
	SinceRestore time.Duration
}

// A Request is a command that is being applied.
type Request struct {
	Command *wire.Command
	Submit  *wire.Submit
	// Its commit numbers: its own, that of its first write, and its last.
	At, FirstWrite, End wire.Commit
}

// A run is a Table during one call.
type run struct {
	*Table
	Moment
	Request
	host Host
}

func (t *Table) begin(host Host, request Request) run { return run{t, host.Now(), request, host} }

func (m *Moment) mostSessions() int {
	if !m.Format.Has(rule.MQTTSessionsGrow) {
		return MaxSessions
	}
	return max(MaxSessions, m.Receipts)
}

const (
	// MaxSessions bounds the sessions in all, unless from format 5 on Moment.Receipts is higher. Beyond Moment.Receipts, those that
	// hold no packet id, tag or subscription are forgotten.
	MaxSessions = 1 << 22
	// Abandoned is how long a session is unused before it gives way to another client of its
	// own credential, whatever it holds. Otherwise a device that draws a new identifier at
	// each start could shut itself out for good.
	Abandoned = 7 * 24 * time.Hour
)

// A Table is all the sessions of one group. Its zero value has none. It is not safe for concurrent use.
type Table struct {
	// Presence has a section of its own in a checkpoint.
	Presence presence.Table

	// table has each credential's sessions under the keys that seatKey gives.
	// A seat is one such key. Those that may not be forgotten are set aside.
	table flat.LRU[session]
	// horizon is the latest connection that has been forgotten, of those that fence.
	horizon wire.SessionID
	records uint64 // that MQTT clients have written

	reviews   reviews
	expired   map[flat.Ref]struct{} // those in table that an edge should ask for: see leftovers.go
	forgetful map[flat.Ref]struct{} // those in table that have a label
	summoned  []wire.SessionID      // not replicated: see summons.go

	command wire.MQTTCommand // scratch
	replies [wire.MaxWindow]wire.Reply
}

type session struct {
	client     uint64
	nonce      wire.Nonce
	connection wire.SessionID
	horizon    wire.SessionID // the latest connection of the sessions that it has displaced, of those that fence
	number     uint64         // of the connection's last command
	refused    uint16         // bit i: write i of that command was refused
	refusedTag uint16         // likewise, for its tag
	used       time.Duration
	ended      bool // from format 4 on: only its fence and its marks are left
	cut        bool // from format 5 on: its connection is taken for gone, and may do no more
	persistent bool
	role       role
	extra      bool // from format 6 on: see persistent.go
	// fences is set once the client has had a persistent session. A late CONNECT could then
	// bring a message that a later connection has delivered, so that must be remembered.
	fences bool
	// ousted is the connection that had the seat before, from format 4 on. If its session gave way to another
	// client's, its edge stores what is left of its messages in a new one, and must know whether its last command ran.
	ousted oustedConnection
	term   term
	tags   tagWindow
	label  label
	// The slices are replaced and never changed, so a snapshot may share them.
	wire.MQTTSession
}

type oustedConnection struct {
	connection wire.SessionID
	number     uint64
}

// pinned is also true in a session's last connection if that has subscriptions, whose positions would otherwise be left behind.
func (s *session) pinned() bool {
	return s.guardsRepeats() || len(s.Subscriptions) > 0 || len(s.Leftovers) > 0 || s.persistent && s.Revision != 0
}

// guardsRepeats reports whether a message could be stored or handed over twice if the session were forgotten.
func (s *session) guardsRepeats() bool {
	return s.persistent && (len(s.Held)+len(s.tags.recent) > 0 || s.mayHaveReleased())
}

// mayHaveReleased reports whether its client may have had a PUBREL that its positions do not show yet.
func (s *session) mayHaveReleased() bool {
	return slices.ContainsFunc(s.Outgoing, func(o wire.MQTTOutgoing) bool { return o.Received })
}

// fence returns the connection that a CONNECT must know of once s is forgotten.
func (s *session) fence() wire.SessionID {
	if s.fences {
		return s.connection
	}
	return s.horizon
}

// seatKey returns the key of one of a credential's sessions.
func seatKey(credential *wire.Key, seat int) *wire.Key {
	key := *credential
	key[0] ^= byte(seat)
	return &key
}

// Len returns how many sessions there are.
func (t *Table) Len() int { return t.table.Len() }

// Records returns how many records MQTT clients have written.
func (t *Table) Records() uint64 { return t.records }

// Remembers reports whether a credential has any session.
func (t *Table) Remembers(credential *wire.Key) bool {
	for range t.seatsOf(credential) {
		return true
	}
	return false
}

// seatsOf yields a credential's sessions.
func (t *Table) seatsOf(credential *wire.Key) iter.Seq2[flat.Ref, *session] {
	return func(yield func(flat.Ref, *session) bool) {
		for seat := range wire.MaxMQTTSeats {
			if ref := t.table.Find(seatKey(credential, seat)); ref != 0 && !yield(ref, t.table.At(ref)) {
				return
			}
		}
	}
}
