package wire

import "fmt"

// From format 3 on, an edge sends a batch's commands to the backups as well as to the
// primary, which then need not pass them on.
const (
	// TypeCopied goes to the primary, just before a Batch of which backups were sent copies.
	TypeCopied Type = iota + 71
	// TypeCopy goes to a backup.
	TypeCopy
	// TypeCopyCount comes back from a backup.
	TypeCopyCount
)

// Copied says which backups were sent a copy of the batch that follows.
//
//	| id 8 | replicas 1 |
type Copied struct {
	ID       uint64 // of the batch
	Replicas uint8  // bit i: replica i
}

// Append appends the frame.
func (m *Copied) Append(b []byte) []byte {
	return End(append(le.AppendUint64(Begin(b, TypeCopied), m.ID), m.Replicas), len(b))
}

// Decode reads a body.
func (m *Copied) Decode(body []byte) error {
	c := NewCursor(body)
	*m = Copied{ID: c.U64(), Replicas: c.U8()}
	return c.Finish("list of copies")
}

// A Copy holds the commands of a batch that the primary is being sent.
//
//	| id 8 | commands |
type Copy struct {
	ID       uint64 // of the batch
	Commands []byte
}

// AppendHead appends the part of the frame that comes before its commands.
func (m *Copy) AppendHead(b []byte) []byte {
	head := le.AppendUint64(Begin(b, TypeCopy), m.ID)
	le.PutUint32(head[len(b):], uint32(len(head)-len(b)-4+len(m.Commands)))
	return head
}

// Decode reads a body. It does not check the commands: a backup uses them only if they
// prove to be the bytes that the primary checked.
func (m *Copy) Decode(body []byte) error {
	c := NewCursor(body)
	*m = (Copy{ID: c.U64(), Commands: c.Rest()})
	if len(m.Commands) > MaxBatch {
		return fmt.Errorf("%w: a copy of %d bytes, and the limit is %d", ErrTooLarge, len(m.Commands), MaxBatch)
	}
	return c.Finish("copy")
}

// A CopyCount tells an edge how its copies are arriving. It comes with each regular State.
//
//	| received 8 | flags 1: wanted 1 |
type CopyCount struct {
	Received uint64 // on this link
	Wanted   bool   // the replica is a backup that can use new entries
}

// Append appends the frame.
func (m *CopyCount) Append(b []byte) []byte {
	return End(append(le.AppendUint64(Begin(b, TypeCopyCount), m.Received), Flag(m.Wanted, 1)), len(b))
}

// Decode reads a body.
func (m *CopyCount) Decode(body []byte) error {
	c := NewCursor(body)
	*m = CopyCount{Received: c.U64(), Wanted: c.U8()&1 != 0}
	return c.Finish("count of copies")
}
