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
//	| ahead 1 | replica 1 | flags 1: onward 1, reader 2, made 4, resumed 8, place 16, filter 32, early 64, generation 128 |
//	| reader 8, made 8, view 8 with accepted 8, and generation 1, each if flagged |
//	| prefix length 1 | prefix | filter length 1 and filter, if flagged | claim, if it has a share |
//
// With the flag early, made holds Accepted and the flag onward is set only for a replica of 0.4.0.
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
	// Onward agrees to skip whatever has been lost so far, as a read from 0 does.
	Onward bool
	// Made is the Positioned.Made of the reader's named position, or 0 if it has none. The reader
	// has accepted what that position has, unless Resumed says that it began at a place of its own.
	Made    Commit
	Resumed bool
	Reader  uint64 // the ReaderOf the credential that asks. Only a replica heeds it
	Prefix  []byte
	Claim   `format:"3"`

	// View and Accepted make After a Place.
	View     ViewID `format:"5"`
	Accepted Commit `format:"5"`
	// Early says that the place is from format 4, and sends it in a form that a replica of 0.4.0 takes
	// for Onward. That form has no room for Made. Only an edge sets it.
	Early bool `format:"5"`
	// Filter, if it is set, is an MQTT topic filter. The reader does not care about the topics that do not match.
	Filter []byte `format:"5"`
	// Generation is the number of groups after the latest split of this group that the reader knows of. The reader gets
	// the records that were then this group's: see Ownership.Serves. With 0 it gets the whole log. Only a replica heeds it.
	Generation uint8 `format:"5"`
}

// Place returns where the reader stands.
func (m *Fetch) Place() Place { return Place{m.View, m.After, m.Accepted} }

// SetPlace says where the reader stands.
func (m *Fetch) SetPlace(p Place) { m.View, m.After, m.Accepted = p.View, p.After, p.Accepted }

// AcceptsAll reports whether the reader goes on past every loss so far.
func (m *Fetch) AcceptsAll() bool { return m.After == 0 || m.Onward }

// Format returns the lowest cluster format that understands the read.
func (m *Fetch) Format() Format {
	if !m.Place().Bare() || len(m.Filter) > 0 {
		return Format5
	}
	return Format1
}

// Append appends the frame.
func (m *Fetch) Append(b []byte) []byte {
	if m.Early {
		old := *m
		old.Onward, old.Made, old.Resumed, old.View, old.Accepted = true, m.Accepted, true, 0, 0
		m = &old
	}
	out := Begin(b, TypeFetch)
	for _, v := range [...]uint64{m.ID, uint64(m.After), uint64(m.Until), uint64(m.AtLeast), uint64(m.Since)} {
		out = le.AppendUint64(out, v)
	}
	for _, v := range [...]uint32{m.Limit, m.MaxBytes, m.Room, m.Wait} {
		out = le.AppendUint32(out, v)
	}
	flags := Flag(m.Onward, 1) | Flag(m.Reader != 0, 2) | Flag(m.Made != 0, 4) | Flag(m.Resumed, 8) | Flag(m.Early, 64) | Flag(m.Generation != 0, 128)
	out = append(out, m.Ahead, m.Replica, flags|Flag(!m.Place().Bare(), 16)|Flag(len(m.Filter) > 0, 32))
	if m.Reader != 0 {
		out = le.AppendUint64(out, m.Reader)
	}
	if out = appendMade(out, m.Made); !m.Place().Bare() {
		out = appendPlace(out, m.Place())
	}
	if m.Generation != 0 {
		out = append(out, m.Generation)
	}
	if out = AppendText(out, m.Prefix); len(m.Filter) > 0 {
		out = AppendText(out, m.Filter)
	}
	return End(m.append(out), len(b))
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
	if flags&16 != 0 {
		m.View, m.Accepted = c.place()
	}
	if flags&128 != 0 {
		m.Generation = c.U8()
	}
	if m.Early = flags&64 != 0; m.Early {
		m.Onward, m.Made, m.Resumed, m.View, m.Accepted = false, 0, true, 0, m.Made
	}
	if m.Prefix = c.Text(); flags&32 != 0 {
		m.Filter = c.Text()
	}
	m.Claim = c.claim()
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

// A Delivery frame has DeliveryHeadSize bytes before its records, and up to DeliveryTailSize after them.
const (
	DeliveryHeadSize = HeaderSize + 38
	DeliveryTailSize = 17
)

// A Delivery answers a Fetch or a Tail.
//
//	| id 8 | result 1 | flags 1: caught up 1, full 2, elsewhere 4, released 8, onward 16, foreign 32, tail 64, extended 128 |
//	| through 8 | floor 8 | head 8 | count 4 | records |
//	| view 8 | accepted 8 | flags 1: earlier 1, sure 2, foretold 4, archived 8 |, if it has a tail
//
// To build one in place, reserve DeliveryHeadSize bytes, add each record with
// Record.AppendStamped, and call Seal.
type Delivery struct {
	ID     uint64
	Result Result // OK, Truncated, Forbidden, Invalid, Fenced, RetryLater or Damaged; from a replica also Unfetched
	// CaughtUp says that Through is the end of the log, as the edge has proved
	// it by a barrier. A replica never sets it.
	CaughtUp bool
	// Full says that the answer ends where it does for lack of room.
	Full bool
	// Elsewhere comes with RetryLater from an edge that is cut off, so that another may do better.
	Elsewhere bool
	// Released says that the answer passes over records which were lost by Fetch.Accepted.
	Released bool
	// Onward says that more of those lie above Through. Only an edge of 0.4.0 passes it on, and its
	// client then says Fetch.Onward next, which would pass over a later loss too.
	Onward bool
	// Foreign comes with Invalid if the reader's place is of another history. Floor is then
	// a commit number through which the two are the same.
	Foreign bool
	// Extended says that a record may have headers or an expiry. It spares an edge or a client the search.
	Extended bool `format:"5"`

	Through Commit // every matching record up to here is included: the next After
	Floor   Commit // records at or below this commit number may be gone
	Head    Commit // the highest commit number that the sender knows of
	Count   uint32
	Data    []byte // the records; read them with Record.NextStamped. With Damaged or Unfetched, text that says why.

	// The tail is there from format 5 on, for a client that understands it. View and Accepted make a Place of Through,
	// of the commit number of any of the records, and with Foreign of Floor. With Truncated, that place skips the loss.
	View     ViewID `format:"5"`
	Accepted Commit `format:"5"`
	// Earlier says that the records are from before any view that the cluster remembers. Otherwise they are all of View.
	Earlier bool `format:"5"`
	// Sure comes with Truncated or Released if the reader is known to lack a record. Without it, it may lack none.
	// It comes with Foreign unless the place is a bare number that both histories may have.
	Sure bool `format:"5"`
	// Foretold comes with Released if this answer itself passes over nothing, and only a later one may.
	Foretold bool `format:"5"`
	// Archived says that what follows Through is in the archive. Only a replica sets it.
	Archived bool `format:"7"`
	// WentBack is the commit number through which a restore may withhold commands: see Withheld. It is
	// not sent. An edge sets it for its own doors, in the answers to gateways.
	WentBack Commit `format:"8"`
}

// Place returns the place from which the reader goes on: after the answer, or after agreeing to a refusal.
func (m *Delivery) Place() Place {
	if m.Foreign {
		return offered(m.View, m.Floor, m.Accepted)
	}
	return m.PlaceAt(m.Through)
}

// PlaceAt returns the place after a commit number that is not above Through.
func (m *Delivery) PlaceAt(after Commit) Place {
	return Place{View: m.View, Accepted: m.Accepted}.At(after)
}

// SurelyForeign reports whether a place that is refused as Foreign cannot be of this history.
func (m *Delivery) SurelyForeign() bool { return m.Sure || m.View == 0 }

// RecordsView returns the view that is part of the records' identity, or 0 if that is not known.
func (m *Delivery) RecordsView() ViewID {
	if m.Earlier {
		return 0
	}
	return m.View
}

// More reports whether an edge has more to say after this answer.
func (m *Delivery) More() bool { return m.Result == OK && !m.CaughtUp }

func (m *Delivery) appendHead(b []byte) []byte {
	b = le.AppendUint64(Begin(b, TypeDelivery), m.ID)
	b = append(b, byte(m.Result), Flag(m.CaughtUp, 1)|Flag(m.Full, 2)|Flag(m.Elsewhere, 4)|Flag(m.Released, 8)|Flag(m.Onward, 16)|Flag(m.Foreign, 32)|Flag(m.View != 0, 64)|Flag(m.Extended, 128))
	return le.AppendUint32(AppendU64(AppendU64(AppendU64(b, m.Through), m.Floor), m.Head), m.Count)
}

func (m *Delivery) appendTail(b []byte) []byte {
	if m.View == 0 {
		return b
	}
	return append(appendPlace(b, Place{View: m.View, Accepted: m.Accepted}), Flag(m.Earlier, 1)|Flag(m.Sure, 2)|Flag(m.Foretold, 4)|Flag(m.Archived, 8))
}

// Append appends the frame.
func (m *Delivery) Append(b []byte) []byte {
	return End(m.appendTail(append(m.appendHead(b), m.Data...)), len(b))
}

// Seal completes a frame that ends with its last record. It overwrites the first DeliveryHeadSize bytes, and appends any tail.
func (m *Delivery) Seal(frame []byte) Frame {
	m.appendHead(frame[:0])
	return End(m.appendTail(frame), 0)
}

// Decode reads a body.
func (m *Delivery) Decode(body []byte) error {
	c := NewCursor(body)
	id, result, flags := c.U64(), Result(c.U8()), c.U8()
	*m = Delivery{
		ID: id, Result: result, CaughtUp: flags&1 != 0, Full: flags&2 != 0, Elsewhere: flags&4 != 0,
		Released: flags&8 != 0, Onward: flags&16 != 0, Foreign: flags&32 != 0, Extended: flags&128 != 0,
		Through: c.Commit(), Floor: c.Commit(), Head: c.Commit(), Count: c.U32(),
	}
	if flags&64 == 0 {
		m.Data = c.Rest()
	} else {
		m.Data = c.Bytes(c.Len() - DeliveryTailSize)
		m.View, m.Accepted = c.place()
		more := c.U8()
		m.Earlier, m.Sure, m.Foretold, m.Archived = more&1 != 0, more&2 != 0, more&4 != 0, more&8 != 0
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
//	| id 8 | after 8 | max bytes 4 | wait 4 | view 8, unless it is 0 |
type Tail struct {
	ID             uint64
	After          Commit
	MaxBytes, Wait uint32
	View           ViewID // of After, as an earlier answer gave it
}

// Append appends the frame.
func (m *Tail) Append(b []byte) []byte {
	out := AppendU64(le.AppendUint64(Begin(b, TypeTail), m.ID), m.After)
	if out = le.AppendUint32(le.AppendUint32(out, m.MaxBytes), m.Wait); m.View != 0 {
		out = AppendU64(out, m.View)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Tail) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Tail{ID: c.U64(), After: c.Commit(), MaxBytes: c.U32(), Wait: c.U32()}
	if c.Len() > 0 {
		m.View = ViewID(c.U64())
	}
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
