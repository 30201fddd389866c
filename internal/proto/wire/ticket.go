package wire

// Frames that serve the datagram transport. Package seal has the rest of it.
const (
	// TypeHeld has no body. It tells a gateway that the edge has its datagram and
	// awaits the primary, so that trying another edge would only add to the load.
	TypeHeld Type = 32
	// TypeAskTicket has no body, and is answered with a Ticket.
	TypeAskTicket Type = 33
	TypeTicket    Type = 34
	// TypeCutOff has no body. It tells a gateway that the edge is out of touch with
	// the replicas: another edge may do better, and another transport would not.
	TypeCutOff Type = 35
	// TypeTicketKeys passes both ways on a link. Its body is a seal.Ring.
	TypeTicketKeys Type = 96
	// TypeLockedKeys goes both ways on a link that speaks format 3: see seal.Locker.
	TypeLockedKeys Type = 97
)

// AppendEmpty appends a frame that has no body.
func AppendEmpty(b []byte, t Type) []byte { return End(Begin(b, t), len(b)) }

// A Ticket lets a gateway send datagrams to any edge, sealed with keys from the
// TLS connection that it came on.
//
//	| time 4 | end 4 | edge 2 | ticket |
type Ticket struct {
	Time   uint32 // the edge's clock, in Unix seconds
	End    uint32 // of the ticket
	Edge   uint16 // this edge's mark
	Sealed []byte // empty if the edge has none to give
}

// Append appends the frame.
func (m *Ticket) Append(b []byte) []byte {
	out := le.AppendUint16(le.AppendUint32(le.AppendUint32(Begin(b, TypeTicket), m.Time), m.End), m.Edge)
	return End(append(out, m.Sealed...), len(b))
}

// Decode reads a body.
func (m *Ticket) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Ticket{Time: c.U32(), End: c.U32(), Edge: c.U16(), Sealed: c.Rest()}
	return c.Finish("ticket")
}

// TypeArchiveLock gives a replica the lock of the archive's keys. An edge sends it once on each link that speaks format 8.
//
//	| lock 32 |
const TypeArchiveLock Type = 167

// AppendArchiveLock appends that frame.
func AppendArchiveLock(b []byte, lock [32]byte) []byte {
	return End(append(Begin(b, TypeArchiveLock), lock[:]...), len(b))
}
