package wire

// TypeGrant goes from a primary to an edge that speaks format 3.
const TypeGrant Type = 92

// A Grant tells an edge how much to send. It holds until the next, also through a change of primary.
//
//	| bytes 4 | pace 4 | 1, only if heavy |
type Grant struct {
	Bytes uint32 // of commands that the edge may have unanswered
	Pace  uint32 // the microseconds that it should leave between small batches
	// Heavy says that the primary takes so many bytes that edges should send the backups copies.
	Heavy bool `format:"5"`
}

// Append appends the frame.
func (m *Grant) Append(b []byte) []byte {
	out := le.AppendUint32(le.AppendUint32(Begin(b, TypeGrant), m.Bytes), m.Pace)
	if m.Heavy {
		out = append(out, 1)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Grant) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Grant{Bytes: c.U32(), Pace: c.U32()}
	m.Heavy = c.Len() > 0 && c.U8() != 0
	return c.Finish("grant")
}
