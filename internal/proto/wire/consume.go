package wire

import (
	"fmt"
	"math"
)

// A Read asks for the records of a topic prefix, in commit order.
//
//	| id 8 | after 8 | at least 8 | limit 4 | max bytes 4 | wait 4 | replica 1 | prefix length 1 | prefix |
type Read struct {
	ID       uint64 // echoed in Records
	After    Commit // records above this commit number; 0 starts at the oldest retained record
	AtLeast  Commit // the replica first waits until it has applied this commit number
	Limit    uint32 // most records; 0 for no limit
	MaxBytes uint32 // stop after about this many bytes; 0 for the server's limit
	Wait     uint32 // milliseconds to wait while there is no such record
	Replica  uint8  // 0 for any replica, otherwise its index + 1
	Prefix   []byte

	// Follow makes the frame a TypeFollow, which only an edge takes. It answers
	// as if the client sent the next read, with the next ID, after each Records
	// that has More. Decode leaves it false, since it is not in the body.
	Follow bool
}

// Append appends the frame.
func (m *Read) Append(b []byte) []byte {
	t := TypeRead
	if m.Follow {
		t = TypeFollow
	}
	out := AppendU64(AppendU64(le.AppendUint64(Begin(b, t), m.ID), m.After), m.AtLeast)
	out = le.AppendUint32(le.AppendUint32(le.AppendUint32(out, m.Limit), m.MaxBytes), m.Wait)
	return End(AppendText(append(out, m.Replica), m.Prefix), len(b))
}

// Decode reads a body.
func (m *Read) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Read{
		ID: c.U64(), After: c.Commit(), AtLeast: c.Commit(), Limit: c.U32(), MaxBytes: c.U32(), Wait: c.U32(),
		Replica: c.U8(), Prefix: c.Text(),
	}
	return c.Finish("read")
}

// RecordsHeadSize is the size of a Records frame without records.
const RecordsHeadSize = HeaderSize + 37

// Records answers a Read.
//
//	| id 8 | result 1 | through 8 | floor 8 | head 8 | count 4 | records |
//
// To build one in place, reserve RecordsHeadSize bytes, append each Record,
// and call Seal.
type Records struct {
	ID      uint64
	Result  Result // OK, Truncated, Forbidden or RetryLater
	Through Commit // every matching record up to here is included: the next After
	Floor   Commit // records at or below this commit number may be gone
	Head    Commit // the replica's highest applied commit number
	Count   uint32
	Data    []byte // the records; read them with Record.Next
}

// More reports whether the replica has more to read after this answer.
func (m *Records) More() bool { return m.Result == OK && m.Through < m.Head }

func (m *Records) appendHead(b []byte) []byte {
	b = append(le.AppendUint64(Begin(b, TypeRecords), m.ID), byte(m.Result))
	return le.AppendUint32(AppendU64(AppendU64(AppendU64(b, m.Through), m.Floor), m.Head), m.Count)
}

// Append appends the frame.
func (m *Records) Append(b []byte) []byte { return End(append(m.appendHead(b), m.Data...), len(b)) }

// Seal writes m, but for Data, over the first RecordsHeadSize bytes of frame.
func (m *Records) Seal(frame []byte) Frame {
	m.appendHead(frame[:0])
	return End(frame, 0)
}

// Decode reads a body.
func (m *Records) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Records{
		ID: c.U64(), Result: Result(c.U8()), Through: c.Commit(), Floor: c.Commit(), Head: c.Commit(),
		Count: c.U32(), Data: c.Rest(),
	}
	return c.Finish("records")
}

// A Record is a write that took effect.
//
//	| commit 8 | offset 8 | session 8 | request 8 | payload length 4 |
//	| topic length 1 | topic | credential length 1 | credential | payload |
type Record struct {
	Commit                     Commit
	Offset                     uint64
	Session                    SessionID
	Request                    RequestNum
	Topic, Credential, Payload []byte

	// Only a Delivery carries these.
	Time int64  `format:"2"` // when it was logged, in Unix nanoseconds; 0 if that was in format 1
	Tag  uint64 `format:"2"` // as its writer gave it
}

// Append appends the record.
func (r *Record) Append(b []byte) []byte {
	b = AppendU64(AppendU64(le.AppendUint64(AppendU64(b, r.Commit), r.Offset), r.Session), r.Request)
	b = AppendText(AppendText(le.AppendUint32(b, uint32(len(r.Payload))), r.Topic), r.Credential)
	return append(b, r.Payload...)
}

// Next reads the first record of data and returns what follows it.
func (r *Record) Next(data []byte) (rest []byte, err error) {
	c := NewCursor(data)
	r.Commit, r.Offset, r.Session, r.Request = c.Commit(), c.U64(), c.SessionID(), c.RequestNum()
	size := c.U32()
	r.Topic, r.Credential, r.Payload = c.Text(), c.Text(), c.Bytes(int(size))
	return c.Rest(), c.Finish("record")
}

// PositionOp is what a Position does. Each may be repeated safely.
type PositionOp uint8

// The operations on a named position.
const (
	PositionOpen    PositionOp = iota + 1 // return it, first making it at Commit if it is new
	PositionAdvance                       // raise it to Commit
	PositionDelete
)

// A name may be deleted and used again. The commit number at which a position was
// made tells it from the others of its name.
const (
	// MadeInFormat1 stands for that number in a position of format 1.
	MadeInFormat1 Commit = 1
	// MadeWhenever, in a Position or a Fetch, accepts any.
	MadeWhenever Commit = math.MaxUint64
)

// A Position operates on a consumer's named position.
//
//	| id 8 | op 1 | commit 8 | name length 1 | name | prefix length 1 | prefix | made 8, unless it is 0 |
type Position struct {
	ID           uint64 // echoed in Positioned
	Op           PositionOp
	Commit       Commit
	Name, Prefix []byte
	// Made asks for Positioned.Made. An advance takes a position that was made after it for deleted.
	Made Commit `format:"2"`
}

// Append appends the frame.
func (m *Position) Append(b []byte) []byte {
	out := AppendU64(append(le.AppendUint64(Begin(b, TypePosition), m.ID), byte(m.Op)), m.Commit)
	return End(appendMade(AppendText(AppendText(out, m.Name), m.Prefix), m.Made), len(b))
}

func appendMade(b []byte, made Commit) []byte {
	if made == 0 {
		return b
	}
	return AppendU64(b, made)
}

// made reads what appendMade wrote. It leaves a 0 for Finish to refuse, as format 1 does.
func (c *Cursor) made() Commit {
	if len(c.b) < 8 || le.Uint64(c.b) == 0 {
		return 0
	}
	return c.Commit()
}

// Decode reads a body.
func (m *Position) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Position{ID: c.U64(), Op: PositionOp(c.U8()), Commit: c.Commit(), Name: c.Text(), Prefix: c.Text(), Made: c.made()}
	switch err := c.Finish("position"); {
	case err != nil:
		return err
	case m.Op < PositionOpen || m.Op > PositionDelete:
		return fmt.Errorf("%w: unknown position operation %d", ErrMalformed, m.Op)
	case len(m.Name) == 0 || len(m.Name) > MaxName:
		return fmt.Errorf("%w: a position's name has 1 to %d bytes, not %d", ErrMalformed, MaxName, len(m.Name))
	}
	return nil
}

// Positioned answers a Position.
//
//	| id 8 | result 1 | commit 8 | made 8, unless it is 0 |
type Positioned struct {
	ID uint64
	// Result is OK, NotFound, Forbidden, Conflict (the name has another
	// prefix), Invalid (Commit is not committed), Truncated, Refused (too many
	// positions) or RetryLater.
	Result Result
	Commit Commit // the position now
	Made   Commit `format:"2"` // when it was made, if the Position asked
}

// Append appends the frame.
func (m *Positioned) Append(b []byte) []byte {
	out := append(le.AppendUint64(Begin(b, TypePositioned), m.ID), byte(m.Result))
	return End(appendMade(AppendU64(out, m.Commit), m.Made), len(b))
}

// Decode reads a body.
func (m *Positioned) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Positioned{ID: c.U64(), Result: Result(c.U8()), Commit: c.Commit(), Made: c.made()}
	return c.Finish("positioned")
}
