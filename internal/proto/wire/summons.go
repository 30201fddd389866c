package wire

// TypeSummons passes from a primary to every edge, from format 5 on.
const TypeSummons Type = 98

// MaxSummons bounds the connections in one Summons.
const MaxSummons = 1 << 15

// A Summons names MQTT connections that have lost their sessions, or must show that they still use them. The
// edge that has one sends a check for it, and learns the rest from the answer. So a Summons decides nothing, and may be lost.
//
//	| connections of 8 |
type Summons struct{ Connections []SessionID }

// Append appends the frame.
func (m *Summons) Append(b []byte) []byte {
	out := Begin(b, TypeSummons)
	for _, connection := range m.Connections {
		out = AppendU64(out, connection)
	}
	return End(out, len(b))
}

// Decode reads a body.
func (m *Summons) Decode(body []byte) error {
	c := NewCursor(body)
	m.Connections = m.Connections[:0]
	for c.Len() >= 8 {
		m.Connections = append(m.Connections, c.SessionID())
	}
	return c.Finish("summons")
}
