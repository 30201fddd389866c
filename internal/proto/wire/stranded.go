package wire

// TypeStranded goes from an edge to a replica that knows format 7, with each ping, while its set is not empty.
const TypeStranded Type = 103

// A Stranded lists the replicas that an edge has links to, and that do not serve under a primary. If their peers
// do not hear them, the network between the replicas has failed, and rebuilding them would not help.
//
//	| replicas 1 |
type Stranded struct {
	Replicas uint8 // a bit for each index
}

// Append appends the frame.
func (m *Stranded) Append(b []byte) []byte {
	return End(append(Begin(b, TypeStranded), m.Replicas), len(b))
}

// Decode reads a body.
func (m *Stranded) Decode(body []byte) error {
	c := NewCursor(body)
	m.Replicas = c.U8()
	return c.Finish("stranded replicas")
}
