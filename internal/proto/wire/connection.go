package wire

import "fmt"

// A Greeting is an edge's first frame on a connection.
//
//	| cluster 16 | commit 8 | lease 4 | format 1, only if the handshake chose ALPN | [uptime 8] |
type Greeting struct {
	Cluster [16]byte
	Commit  Commit // a recent commit number, above 0
	Lease   uint32 // milliseconds
	Format  Format `format:"2"` // the cluster's; 0 leaves it out, and stands for Format1
	// Uptime is for how many milliseconds the edge has been running, all of them for this cluster.
	// It is sent only to a client that chose ALPN5.
	Uptime uint64 `format:"5"`
}

// Append appends the frame.
func (m *Greeting) Append(b []byte) []byte {
	out := append(Begin(b, TypeGreeting), m.Cluster[:]...)
	out = le.AppendUint32(AppendU64(out, m.Commit), m.Lease)
	if m.Format != 0 {
		out = append(out, byte(m.Format))
	}
	if m.Format != 0 && m.Uptime != 0 {
		out = le.AppendUint64(out, m.Uptime)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Greeting) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Greeting{Cluster: c.ID(), Commit: c.Commit(), Lease: c.U32()}
	if c.Len() > 0 {
		m.Format = Format(c.U8())
	}
	if m.Format != 0 {
		m.Uptime = c.optional()
	}
	return c.Finish("greeting")
}

// A Ping tests a connection. The edge itself answers with a Pong.
//
//	| token 8 |
type Ping struct{ Token uint64 }

// Append appends the frame.
func (m *Ping) Append(b []byte) []byte {
	return End(le.AppendUint64(Begin(b, TypePing), m.Token), len(b))
}

// Decode reads a body.
func (m *Ping) Decode(body []byte) error {
	c := NewCursor(body)
	m.Token = c.U64()
	return c.Finish("ping")
}

// A Pong answers a Ping.
//
//	| token 8 | commit 8 | [clock 8 | [expiry clock 8]] |
type Pong struct {
	Token  uint64
	Commit Commit // a recent commit number
	// Clock is the cluster's time in Unix milliseconds, or a little earlier. It is
	// sent only from format 2 on, to a client that understands that.
	Clock uint64 `format:"2"`
	// ExpiryClock is the time by which expiries are judged, at the same instant. It is Clock without the
	// jumps that end deadlines. It is sent only from format 5 on, to a client that understands that.
	ExpiryClock uint64 `format:"5"`
}

// Append appends the frame.
func (m *Pong) Append(b []byte) []byte {
	out := AppendU64(le.AppendUint64(Begin(b, TypePong), m.Token), m.Commit)
	if m.Clock != 0 {
		out = le.AppendUint64(out, m.Clock)
	}
	if m.Clock != 0 && m.ExpiryClock != 0 {
		out = le.AppendUint64(out, m.ExpiryClock)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Pong) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Pong{Token: c.U64(), Commit: c.Commit()}
	if c.Len() > 0 {
		m.Clock = c.U64()
	}
	if m.Clock != 0 {
		m.ExpiryClock = c.optional()
	}
	return c.Finish("pong")
}

// optional reads a last field of eight bytes that is left out if it is 0. It leaves a 0 for Finish to refuse.
func (c *Cursor) optional() uint64 {
	if len(c.b) < 8 || le.Uint64(c.b) == 0 {
		return 0
	}
	return c.U64()
}

// ErrorCode says why a connection is being closed.
type ErrorCode uint8

// The error codes. Only CodeBusy is worth another try.
const (
	CodeMalformed ErrorCode = iota + 1
	CodeTooLarge
	CodeVersion
	CodeForbidden
	CodeRevoked
	CodeBusy
)

// An Error is the last frame on a connection. It says nothing about requests
// sent earlier.
//
//	| code 1 | text |
type Error struct {
	Code ErrorCode
	Text string
}

func (m *Error) Error() string { return fmt.Sprintf("connection refused: %q", m.Text) }

// Append appends the frame.
func (m *Error) Append(b []byte) []byte {
	return End(append(append(Begin(b, TypeError), byte(m.Code)), m.Text...), len(b))
}

// Decode reads a body.
func (m *Error) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Error{Code: ErrorCode(c.U8()), Text: string(c.Rest())}
	return c.Finish("error")
}
