package wire

// TypeGrant goes from a primary to an edge that speaks format 3.
const TypeGrant Type = 92

// A Grant tells an edge how much to send. It holds until the next, also through a change of primary.
//
//	| bytes 4 | pace 4 |
type Grant struct {
	Bytes uint32 // of commands that the edge may have unanswered
	Pace  uint32 // the microseconds that it should leave between small batches
}

// Append appends the frame.
func (m *Grant) Append(b []byte) []byte {
	return End(le.AppendUint32(le.AppendUint32(Begin(b, TypeGrant), m.Bytes), m.Pace), len(b))
}

// Decode reads a body.
func (m *Grant) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Grant{Bytes: c.U32(), Pace: c.U32()}
	return c.Finish("grant")
}
