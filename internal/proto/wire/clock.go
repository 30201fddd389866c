package wire

// TypeClock goes from an edge to a replica, from format 3 on.
const TypeClock Type = 90

// A Clock is an edge's own count of the cluster's clock. It lets that clock run
// on rightly through a time in which every replica was down.
//
//	| clock 8 |
type Clock struct{ Millis uint64 }

// Append appends the frame.
func (m *Clock) Append(b []byte) []byte {
	return End(le.AppendUint64(Begin(b, TypeClock), m.Millis), len(b))
}

// Decode reads a body.
func (m *Clock) Decode(body []byte) error {
	c := NewCursor(body)
	m.Millis = c.U64()
	return c.Finish("clock")
}
