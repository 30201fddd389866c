package wire

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// Frames that carry records with their times and tags. Fetch and Delivery also
// pass between an edge and a replica.
const (
	TypeFetch Type = iota + 24
	TypeDelivery
	TypeContinue
)

// Frames by which an edge follows the end of the log.
const (
	TypeWatch Type = iota + 80
	TypeTail
)

// Unasked, as Fetch.Ahead, lets an edge send answers as fast as the connection takes them.
const Unasked = math.MaxUint8

// A Fetch asks for the records of a topic prefix, in commit order.
//
//	| id 8 | after 8 | until 8 | at least 8 | since 8 | limit 4 | max bytes 4 | room 4 | wait 4 |
//	| ahead 1 | replica 1 | flags 1: onward 1, reader 2, made 4, resumed 8 | reader 8 and made 8, if flagged |
//	| prefix length 1 | prefix | claim, if it has a share |
type Fetch struct {
	ID       uint64 // echoed in Delivery
	After    Commit // records above this commit number; 0 starts at the oldest retained record
	Until    Commit // and not above this one; 0 for no bound
	AtLeast  Commit // the answer is not caught up before this commit number
	Since    int64  // only records with this time or a later one, in Unix nanoseconds
	Limit    uint32 // most records; 0 for no limit
	MaxBytes uint32 // stop after about this many bytes; 0 for the server's limit
	Room     uint32 // never pass this many bytes; 0 for MaxFrame. Only a replica heeds it
	Wait     uint32 // milliseconds to wait while there is no such record
	// Ahead is how many more answers an edge may send, each with the next ID,
	// while the last one has More. Each Continue allows further ones.
	Ahead   uint8
	Replica uint8 // 0 for any replica, otherwise its index + 1
	// Onward goes on with a read from 0: see Delivery.Onward.
	Onward bool
	// Made is the Positioned.Made of the reader's named position, or 0 if it has none. Records
	// that were released before that position was made from 0 do not truncate it.
	Made Commit
	// Resumed says that it began at a number of its own, which may be from an earlier position.
	Resumed bool
	Reader  uint64 // the ReaderOf the credential that asks. Only a replica heeds it
	Prefix  []byte
	Claim   `format:"3"`
}

// Append appends the frame.
func (m *Fetch) Append(b []byte) []byte {
	out := Begin(b, TypeFetch)
	for _, v := range [...]uint64{m.ID, uint64(m.After), uint64(m.Until), uint64(m.AtLeast), uint64(m.Since)} {
		out = le.AppendUint64(out, v)
	}
	for _, v := range [...]uint32{m.Limit, m.MaxBytes, m.Room, m.Wait} {
		out = le.AppendUint32(out, v)
	}
	out = append(out, m.Ahead, m.Replica, Flag(m.Onward, 1)|Flag(m.Reader != 0, 2)|Flag(m.Made != 0, 4)|Flag(m.Resumed, 8))
	if m.Reader != 0 {
		out = le.AppendUint64(out, m.Reader)
	}
	return End(m.append(AppendText(appendMade(out, m.Made), m.Prefix)), len(b))
}

// ReaderOf returns a credential's short name in a Fetch.
func ReaderOf(key Key) uint64 { return le.Uint64(key[:]) }

// Decode reads a body.
func (m *Fetch) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Fetch{
		ID: c.U64(), After: c.Commit(), Until: c.Commit(), AtLeast: c.Commit(), Since: int64(c.U64()),
		Limit: c.U32(), MaxBytes: c.U32(), Room: c.U32(), Wait: c.U32(), Ahead: c.U8(), Replica: c.U8(),
	}
	flags := c.U8()
	m.Onward = flags&1 != 0
	if flags&2 != 0 {
		m.Reader = c.U64()
	}
	m.Resumed = flags&8 != 0
	if flags&4 != 0 {
		m.Made = c.Commit()
	}
	m.Prefix, m.Claim = c.Text(), c.claim()
	return c.Finish("fetch")
}

// A Continue lets an edge send the answers to a Fetch up to this ID.
//
//	| id 8 |
type Continue struct{ ID uint64 }

// Append appends the frame.
func (m *Continue) Append(b []byte) []byte {
	return End(le.AppendUint64(Begin(b, TypeContinue), m.ID), len(b))
}

// Decode reads a body.
func (m *Continue) Decode(body []byte) error {
	c := NewCursor(body)
	m.ID = c.U64()
	return c.Finish("continue")
}

// DeliveryHeadSize is the size of a Delivery frame without records.
const DeliveryHeadSize = HeaderSize + 38

// A Delivery answers a Fetch or a Tail.
//
//	| id 8 | result 1 | flags 1: caught up 1, full 2, elsewhere 4, released 8, onward 16, foreign 32, extended 128 |
//	| through 8 | floor 8 | head 8 | count 4 | records |
//
// To build one in place, reserve DeliveryHeadSize bytes, add each record with
// Record.AppendStamped, and call Seal.
type Delivery struct {
	ID     uint64
	Result Result // OK, Truncated, Forbidden, Invalid, Fenced or RetryLater
	// CaughtUp says that Through is the end of the log, as the edge has proved
	// it by a barrier. A replica never sets it.
	CaughtUp bool
	// Full says that the answer ends where it does for lack of room.
	Full bool
	// Elsewhere comes with RetryLater from an edge that is cut off, so that another may do better.
	Elsewhere bool
	// Released tells a reader that began at the oldest retained record that some
	// records of its prefix had been released by then.
	Released bool
	// Onward says that some of those lie above Through, between kept records.
	// The next Fetch says Onward too, so that it is not truncated for them.
	Onward bool
	// Foreign comes with Invalid if Fetch.After is of another history: see Skip. Floor
	// is then the last commit number that the two can have in common.
	Foreign bool
	// Extended says that a record may have headers or an expiry. It spares an edge or a client the search.
	Extended bool `format:"5"`

	Through Commit // every matching record up to here is included: the next After
	Floor   Commit // records at or below this commit number may be gone
	Head    Commit // the highest commit number that the sender knows of
	Count   uint32
	Data    []byte // the records; read them with Record.NextStamped
}

// More reports whether an edge has more to say after this answer.
func (m *Delivery) More() bool { return m.Result == OK && !m.CaughtUp }

func (m *Delivery) appendHead(b []byte) []byte {
	b = le.AppendUint64(Begin(b, TypeDelivery), m.ID)
	b = append(b, byte(m.Result), Flag(m.CaughtUp, 1)|Flag(m.Full, 2)|Flag(m.Elsewhere, 4)|Flag(m.Released, 8)|Flag(m.Onward, 16)|Flag(m.Foreign, 32)|Flag(m.Extended, 128))
	return le.AppendUint32(AppendU64(AppendU64(AppendU64(b, m.Through), m.Floor), m.Head), m.Count)
}

// Append appends the frame.
func (m *Delivery) Append(b []byte) []byte { return End(append(m.appendHead(b), m.Data...), len(b)) }

// Seal writes m, but for Data, over the first DeliveryHeadSize bytes of frame.
func (m *Delivery) Seal(frame []byte) Frame {
	m.appendHead(frame[:0])
	return End(frame, 0)
}

// Decode reads a body.
func (m *Delivery) Decode(body []byte) error {
	c := NewCursor(body)
	id, result, flags := c.U64(), Result(c.U8()), c.U8()
	*m = Delivery{
		ID: id, Result: result, CaughtUp: flags&1 != 0, Full: flags&2 != 0, Elsewhere: flags&4 != 0,
		Released: flags&8 != 0, Onward: flags&16 != 0, Foreign: flags&32 != 0, Extended: flags&128 != 0,
		Through: c.Commit(), Floor: c.Commit(), Head: c.Commit(), Count: c.U32(), Data: c.Rest(),
	}
	return c.Finish("delivery")
}

// Limits on what one link may ask of a replica.
const (
	MaxWatched   = 1 << 17  // prefixes
	MaxFetches   = 1 << 13  // unanswered
	MaxFetchRoom = 48 << 20 // the sum of their Room
)

// A Watch adds a prefix to those whose records a Tail on this link brings, or
// removes one. It may not be sent while a Tail is unanswered.
//
//	| flags 1: remove 1 | prefix length 1 | prefix |
type Watch struct {
	Remove bool
	Prefix []byte
}

// Append appends the frame.
func (m *Watch) Append(b []byte) []byte {
	return End(AppendText(append(Begin(b, TypeWatch), Flag(m.Remove, 1)), m.Prefix), len(b))
}

// Decode reads a body.
func (m *Watch) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Watch{Remove: c.U8()&1 != 0, Prefix: c.Text()}
	return c.Finish("watch")
}

// A Tail asks for the records of every watched prefix. The replica answers as
// soon as it has applied anything above After, or when Wait has passed. The answer's
// Floor covers every discard. Records at or below it, in this answer or any other,
// are not to be passed on: only a Fetch tells which of them remain.
//
//	| id 8 | after 8 | max bytes 4 | wait 4 |
type Tail struct {
	ID             uint64
	After          Commit
	MaxBytes, Wait uint32
}

// Append appends the frame.
func (m *Tail) Append(b []byte) []byte {
	out := AppendU64(le.AppendUint64(Begin(b, TypeTail), m.ID), m.After)
	return End(le.AppendUint32(le.AppendUint32(out, m.MaxBytes), m.Wait), len(b))
}

// Decode reads a body.
func (m *Tail) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Tail{ID: c.U64(), After: c.Commit(), MaxBytes: c.U32(), Wait: c.U32()}
	return c.Finish("tail")
}

// WildcardHint returns advice for a reader that has found nothing under a prefix
// that looks like an MQTT filter, and otherwise "".
func WildcardHint(prefix string) string {
	at := 0
	for level := range strings.SplitSeq(prefix, "/") {
		if level == "+" || strings.HasSuffix(level, "#") || strings.HasSuffix(level, "*") {
			return fmt.Sprintf("a prefix has no wildcards, so %+q matches only topics that begin with exactly that; try %+q",
				prefix, prefix[:at+len(level)-1])
		}
		at += len(level) + 1
	}
	return ""
}

// Since returns the Fetch.Since for a time. A zero time, like any before 1970, is no bound.
func Since(t time.Time) int64 {
	return int64(max(0, t.Sub(time.Unix(0, 0)))) // unlike UnixNano, Sub saturates
}
