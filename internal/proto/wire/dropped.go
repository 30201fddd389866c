package wire

import "fmt"

// TypeDropped goes from an edge to a client of format 5, just before the frame that gives the cause.
const TypeDropped Type = 39

// A Dropped says that one Submit has run nothing, and that no node keeps it. It
// says nothing of other copies, so it proves something only to a client that can count all of those.
//
//	| nonce 16 | writes 1 | only for a Submit that named its session: session 8 | first 8 | full 1 |
//
// Only a client of format 6 gets the longer form.
type Dropped struct {
	Nonce  Nonce
	Writes uint8 // how many of that Submit's writes were dropped

	Session SessionID  `format:"6"`
	First   RequestNum `format:"6"`
	Full    bool       `format:"6"` // the cause is a full disk
}

// Append appends the frame.
func (m *Dropped) Append(b []byte) []byte {
	out := append(append(Begin(b, TypeDropped), m.Nonce[:]...), m.Writes)
	if m.Session != 0 {
		out = append(AppendU64(AppendU64(out, m.Session), m.First), Flag(m.Full, 1))
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Dropped) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Dropped{Nonce: c.ID(), Writes: c.U8()}
	if len(body) > len(m.Nonce)+1 {
		m.Session, m.First = c.SessionID(), c.RequestNum()
		full := c.U8()
		if m.Full = full == 1; m.Session == 0 || full > 1 {
			return fmt.Errorf("%w: dropped has session %d and the flags %d", ErrMalformed, m.Session, full)
		}
	}
	return c.Finish("dropped")
}
