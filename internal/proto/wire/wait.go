package wire

import "time"

// TypeWait comes before the Greeting, and only to a gateway that speaks Format3.
const TypeWait Type = 36

// WaitRepeat is how often an edge repeats a Wait, to show that it is still there.
const WaitRepeat = 5 * time.Second

// A Wait says that the edge does not hear the cluster, and will greet this
// connection as soon as it does. The client sends nothing meanwhile.
//
//	| text |
type Wait struct{ Reason string }

// Append appends the frame.
func (m *Wait) Append(b []byte) []byte { return End(append(Begin(b, TypeWait), m.Reason...), len(b)) }
