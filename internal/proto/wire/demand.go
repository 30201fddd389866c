package wire

// TypeDemand goes from an edge to the primary, from format 3 on.
const TypeDemand Type = 93

// A Demand describes the first of the registrations that wait at an edge for a slot.
//
//	| waited 4 | priority 1 |
type Demand struct {
	Waited   uint32 // in milliseconds; 0 if none waits
	Priority bool
}

// Append appends the frame.
func (m *Demand) Append(b []byte) []byte {
	return End(append(le.AppendUint32(Begin(b, TypeDemand), m.Waited), Flag(m.Priority, 1)), len(b))
}

// Decode reads a body.
func (m *Demand) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Demand{Waited: c.U32(), Priority: c.U8()&1 != 0}
	return c.Finish("demand")
}
