package wire

// Frames by which a consumer reads a cluster of several groups. Each connection reads one.
const (
	TypeChoose Type = iota + 27
	TypeGroups
)

// A Choose says which group a connection's reads and positions are of. It is the first
// frame after the greeting, and has no answer unless Count is wrong.
//
//	| index 1 | count 1 |
type Choose struct {
	Index uint8
	Count uint8 // how many groups the client takes the cluster to have
}

// Append appends the frame.
func (m *Choose) Append(b []byte) []byte {
	return End(append(Begin(b, TypeChoose), m.Index, m.Count), len(b))
}

// Decode reads a body.
func (m *Choose) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Choose{Index: c.U8(), Count: c.U8()}
	return c.Finish("choice of a group")
}

// Groups tells a consumer how many groups the cluster has, because it has chosen none of
// several or has the number wrong. An Error follows, for a client that does not know this frame.
//
//	| count 1 |
type Groups struct{ Count uint8 }

// Append appends the frame.
func (m *Groups) Append(b []byte) []byte { return End(append(Begin(b, TypeGroups), m.Count), len(b)) }

// Decode reads a body.
func (m *Groups) Decode(body []byte) error {
	c := NewCursor(body)
	m.Count = c.U8()
	return c.Finish("groups")
}
