package wire

import (
	"fmt"
	"time"
)

// Frames with which a gateway gets its commands without a TLS connection. They travel only in sealed datagrams, from format 5 on.
const (
	TypeListen Type = iota + 48
	TypeNews
	TypeCollect
	// TypeTooLarge has no body. It answers a Collect whose next record does not fit a reply, and must be fetched over TLS.
	TypeTooLarge
	// An edge takes these only if it has said News.Short.
	TypeAwait
	TypeHave
)

// MaxListen bounds Listen.Seconds.
const MaxListen = 12 * time.Hour

// A Listen asks an edge to say when a prefix has a record above a commit number. The edge answers with News
// at once. If that reports no such record, it keeps the registration, and sends News again when the registration ends.
//
//	| id 4 | after 8 | seconds 2 | prefix length 1 | prefix | [flags 1: quiet 1, standby 2] |
type Listen struct {
	ID      uint32 // it replaces the credential's earlier registration with this ID
	After   Commit
	Seconds uint16 // how long the registration lasts
	Prefix  []byte
	// Quiet asks for no first News if the edge keeps the registration. It is for answering a wake-up, which the edge repeats if the Listen is lost.
	Quiet bool
	// Standby asks the edge to hold a wake-up back for a moment, since another is to bring the record: see Await.
	Standby bool
}

// Append appends the frame.
func (m *Listen) Append(b []byte) []byte {
	out := m.appendHead(Begin(b, TypeListen))
	if m.Quiet || m.Standby {
		out = append(out, Flag(m.Quiet, 1)|Flag(m.Standby, 2))
	}
	return End(out, len(b))
}

func (m *Listen) appendHead(b []byte) []byte {
	return AppendText(le.AppendUint16(AppendU64(le.AppendUint32(b, m.ID), m.After), m.Seconds), m.Prefix)
}

// Decode reads a body.
func (m *Listen) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Listen{ID: c.U32(), After: c.Commit(), Seconds: c.U16(), Prefix: c.Text()}
	if c.Len() > 0 {
		flags := c.U8()
		m.Quiet, m.Standby = flags&1 != 0, flags&2 != 0
	}
	return c.Finish("listen")
}

// An Await is a Listen whose wake-up may be a Delivery: the one that a Collect from its place would get, with the ID 0.
// That ends the registration. It is no standby, and is padded as a Collect is.
//
//	| id 4 | after 8 | seconds 2 | prefix length 1 | prefix | flags 1: quiet 1 | view 8 | accepted 8 | padding |
type Await struct {
	Listen
	View     ViewID
	Accepted Commit
	Size     int // the least size of the frame
}

// Place returns where its reader stands.
func (m *Await) Place() Place { return Place{View: m.View, After: m.After, Accepted: m.Accepted} }

// Append appends the frame.
func (m *Await) Append(b []byte) []byte {
	out := AppendU64(AppendU64(append(m.appendHead(Begin(b, TypeAwait)), Flag(m.Quiet, 1)), m.View), m.Accepted)
	return End(append(out, make([]byte, max(0, m.Size-(len(out)-len(b))))...), len(b))
}

// Decode reads a body.
func (m *Await) Decode(body []byte) error {
	c := NewCursor(body)
	m.Listen = Listen{ID: c.U32(), After: c.Commit(), Seconds: c.U16(), Prefix: c.Text(), Quiet: c.U8()&1 != 0}
	m.View, m.Accepted, m.Size = ViewID(c.U64()), c.Commit(), HeaderSize+len(body)
	c.Bytes(c.Len())
	return c.Finish("await")
}

// A Have raises the After of a standby's registration, which calls off a wake-up that has yet to leave. It gets no answer.
//
//	| id 4 | after 8 |
type Have struct {
	ID    uint32
	After Commit
}

// Append appends the frame.
func (m *Have) Append(b []byte) []byte {
	return End(AppendU64(le.AppendUint32(Begin(b, TypeHave), m.ID), m.After), len(b))
}

// Decode reads a body.
func (m *Have) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Have{ID: c.U32(), After: c.Commit()}
	return c.Finish("have")
}

// News answers a Listen. It is only a reason to read, and never moves a reader's place.
//
//	| result 1 | flags 1: registered 1, seen 2, may be quiet 4, short 8 | newest 8 |
type News struct {
	// Result is OK, RetryLater (another edge may do better), Refused (the edge cannot watch the prefix) or Forbidden.
	Result Result
	// Registered says that the edge keeps the registration. Any other News ends it. On a line, a wake-up may say so too.
	Registered bool
	// Newest is a commit number above which the edge knows of no record of the prefix.
	// Seen says that it saw a record with that number. Otherwise it has only been watching since then.
	Newest Commit
	Seen   bool
	// MayBeQuiet says that the edge takes a quiet Listen, and will soon repeat this wake-up if none arrives.
	MayBeQuiet bool
	// Short says that the edge takes Await and Have. Only a standby or an Await is told.
	Short bool
}

// Append appends the frame.
func (m *News) Append(b []byte) []byte {
	out := append(Begin(b, TypeNews), byte(m.Result), Flag(m.Registered, 1)|Flag(m.Seen, 2)|Flag(m.MayBeQuiet, 4)|Flag(m.Short, 8))
	return End(AppendU64(out, m.Newest), len(b))
}

// Decode reads a body.
func (m *News) Decode(body []byte) error {
	c := NewCursor(body)
	result, flags := Result(c.U8()), c.U8()
	*m = News{Result: result, Registered: flags&1 != 0, Seen: flags&2 != 0, MayBeQuiet: flags&4 != 0, Short: flags&8 != 0, Newest: c.Commit()}
	return c.Finish("news")
}

// A Collect is a Fetch for one record, which does not wait. A reply by UDP may be only
// three times as large as its request, so the frame may be padded.
//
//	| length 2 | the body of a Fetch | padding |
type Collect struct {
	Fetch
	Size int // the least size of the frame
}

// Append appends the frame.
func (m *Collect) Append(b []byte) []byte {
	body := Frame(m.Fetch.Append(make([]byte, 0, 256))).Body()
	out := append(le.AppendUint16(Begin(b, TypeCollect), uint16(len(body))), body...)
	return End(append(out, make([]byte, max(0, m.Size-(len(out)-len(b))))...), len(b))
}

// Decode reads a body.
func (m *Collect) Decode(body []byte) error {
	c := NewCursor(body)
	m.Size = HeaderSize + len(body)
	if err := m.Fetch.Decode(c.Bytes(int(c.U16()))); err != nil {
		return err
	}
	if m.Limit != 1 || m.Wait != 0 || m.Ahead != 0 {
		return fmt.Errorf("%w: a collect has a limit of 1, and neither waits nor reads ahead", ErrMalformed)
	}
	return nil
}

// SavedWithin is how long an edge allows its disk to save a registration by UDP, so that it can recall the listener after a crash.
const SavedWithin = 500 * time.Millisecond
