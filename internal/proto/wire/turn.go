package wire

import "time"

// TypeTurn goes both ways between an edge and its primary, from format 7 on.
const TypeTurn Type = 150

// A Turn from an edge follows batches that have all the patience there is. It says that the next such batches
// will come within MaxPatience, so the primary may have other edges' wait for them, and log all in one entry.
// One from the primary goes with answers, and says how long the edge's last turn waited for the others'.
//
//	| early, in microseconds 4 |
type Turn struct {
	Early time.Duration // 0 from an edge
}

// Append appends the frame.
func (m *Turn) Append(b []byte) []byte {
	return End(le.AppendUint32(Begin(b, TypeTurn), uint32(min(m.Early, time.Second).Microseconds())), len(b))
}

// Decode reads a body.
func (m *Turn) Decode(body []byte) error {
	c := NewCursor(body)
	m.Early = time.Duration(c.U32()) * time.Microsecond
	return c.Finish("turn")
}
