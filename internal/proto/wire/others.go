package wire

// TypeOthers goes from an edge to a replica that knows format 4, with each ping, while
// that replica's group is one of several and in an older format.
const TypeOthers Type = 91

// An Others tells a group which cluster format the other groups are ready
// for. The edges pass this on, since groups have no links to each other.
//
//	| ready 1 |
type Others struct {
	Ready Format // the newest that every other group has or is ready for
}

// Append appends the frame.
func (m *Others) Append(b []byte) []byte {
	return End(append(Begin(b, TypeOthers), byte(m.Ready)), len(b))
}

// Decode reads a body.
func (m *Others) Decode(body []byte) error {
	c := NewCursor(body)
	m.Ready = Format(c.U8())
	return c.Finish("others")
}
