package wire

// TypeSharing goes from an edge to a replica with each ping, in a cluster of several groups.
const TypeSharing Type = 95

// A Sharing tells a replica how crowded its group's machines are. Only the edges
// know where every group is, since groups never talk to each other.
//
//	| groups 1 |
type Sharing struct {
	Groups uint8 // the most that have a replica on any one of those machines, counting this group
}

// Append appends the frame.
func (m *Sharing) Append(b []byte) []byte {
	return End(append(Begin(b, TypeSharing), m.Groups), len(b))
}

// Decode reads a body.
func (m *Sharing) Decode(body []byte) error {
	c := NewCursor(body)
	m.Groups = c.U8()
	return c.Finish("sharing")
}
