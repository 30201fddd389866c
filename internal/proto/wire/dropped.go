package wire

// TypeDropped goes from an edge to a client of format 5, just before the frame that gives the cause.
const TypeDropped Type = 39

// A Dropped says that one Submit of a registration has run nothing, and that no node keeps it. It
// says nothing of other copies, so it proves something only to a client that can count all of those.
//
//	| nonce 16 | writes 1 |
type Dropped struct {
	Nonce  Nonce
	Writes uint8 // how many of that Submit's writes were dropped
}

// Append appends the frame.
func (m *Dropped) Append(b []byte) []byte {
	return End(append(append(Begin(b, TypeDropped), m.Nonce[:]...), m.Writes), len(b))
}

// Decode reads a body.
func (m *Dropped) Decode(body []byte) error {
	c := NewCursor(body)
	m.Nonce, m.Writes = c.ID(), c.U8()
	return c.Finish("dropped")
}
