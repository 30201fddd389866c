package wire

import "fmt"

// TypeLineup is the type of a [Lineup] frame, from format 5 on.
const TypeLineup Type = 120

// MaxReplicas is the most that a lineup has.
const MaxReplicas = 5

// A Lineup frame tells an edge of the replicas that are to follow the sender's own, or have.
//
//	| number 2 | size 1 | begun 1 | addresses |
type Lineup struct {
	Number    uint16
	Size      uint8  // 0 if it has been called off
	Begun     bool   // it has taken over
	Addresses string // for the edge's host
}

// Append appends the frame.
func (m *Lineup) Append(b []byte) []byte {
	start := len(b)
	b = append(le.AppendUint16(Begin(b, TypeLineup), m.Number), m.Size, Flag(m.Begun, 1))
	return End(append(b, m.Addresses...), start)
}

// Decode reads the frame's body.
func (m *Lineup) Decode(body []byte) error {
	c := NewCursor(body)
	m.Number, m.Size, m.Begun = c.U16(), c.U8(), c.U8() != 0
	if m.Addresses = string(c.Bytes(c.Len())); m.Size > MaxReplicas || m.Begun && m.Size == 0 {
		return fmt.Errorf("%w: a lineup of %d replicas", ErrMalformed, m.Size)
	}
	return c.Finish("lineup")
}
