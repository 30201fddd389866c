package wire

// TypeCarry goes both ways on a link that speaks format 5.
const TypeCarry Type = 110

// MaxCarry bounds a Carry's body.
const MaxCarry = 256 << 10

// A Carry is a message from one group's primary to another's. Groups have no links to each other, so
// an edge passes the frame on as it is. It may drop it, but cannot forge or change one, which is signed.
//
//	| to 1 | signed message |
type Carry struct {
	To     uint8 // a group
	Signed []byte
}

// Append appends the frame.
func (m *Carry) Append(b []byte) []byte {
	return End(append(append(Begin(b, TypeCarry), m.To), m.Signed...), len(b))
}

// Decode reads a body, which Signed then points into.
func (m *Carry) Decode(body []byte) error {
	if len(body) > MaxCarry {
		return ErrTooLarge
	}
	c := NewCursor(body)
	m.To, m.Signed = c.U8(), c.Rest()
	return c.Finish("carry")
}
