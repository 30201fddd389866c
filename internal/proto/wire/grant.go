package wire

// TypeGrant goes from a primary to an edge that speaks format 3.
const TypeGrant Type = 92

// A Grant tells an edge how much to send. It holds until the next, also through a change of primary.
//
//	| bytes 4 | pace 4 | flags 1, unless they are 0 |
type Grant struct {
	Bytes uint32 // of commands that the edge may have unanswered
	Pace  uint32 // the microseconds that it should leave between small batches
	// Heavy says that the primary takes so many bytes that edges should send the backups copies.
	Heavy bool `format:"5"`
	// Lags says that this edge has a queue of its own making, so that other edges would serve its gateways sooner.
	Lags bool `format:"8"`
}

// Append appends the frame.
func (m *Grant) Append(b []byte) []byte {
	out := le.AppendUint32(le.AppendUint32(Begin(b, TypeGrant), m.Bytes), m.Pace)
	if flags := Flag(m.Heavy, 1) | Flag(m.Lags, 2); flags != 0 {
		out = append(out, flags)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Grant) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Grant{Bytes: c.U32(), Pace: c.U32()}
	if c.Len() > 0 {
		flags := c.U8()
		m.Heavy, m.Lags = flags&1 != 0, flags&2 != 0
	}
	return c.Finish("grant")
}
