package replica

import (
	"time"

	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Edges send copies of their batches to the backups. Package vsr says what becomes of them.

// linkCopies is what one link has said about copies.
type linkCopies struct {
	received   uint64        // at a backup
	next       wire.Copied   // at the primary: about the batch that follows
	hinderedTo time.Duration // until then the edge counts as slow to reach the backups
}

// A copyRequest is a checked Copy or Copied frame.
type copyRequest struct {
	kind     wire.Type // 0 if the frame is of another sort
	id       uint64
	commands *[]byte // from spare.Sized
	copied   wire.Copied
}

func (r *copyRequest) parse(frame wire.Frame) (err error) {
	r.kind = frame.Type()
	switch r.kind {
	case wire.TypeCopy:
		var m wire.Copy
		err = m.Decode(frame.Body())
		r.id, r.commands = m.ID, nil
		if err == nil && len(m.Commands) <= spare.MaxSized {
			r.commands = spare.Sized(len(m.Commands))
			*r.commands = append(*r.commands, m.Commands...)
		}
	case wire.TypeCopied:
		err = r.copied.Decode(frame.Body())
	default:
		r.kind = 0
	}
	return err
}

func (n *Node) takeCopy(from *Edge, r *copyRequest) {
	if r.kind == wire.TypeCopied {
		from.copies.next = r.copied
		return
	}
	from.copies.received++
	if r.commands != nil { // no edge of this version makes a batch that is too large to keep
		n.vsr.OfferCopy(r.id, r.commands)
		n.proceed()
	}
}

// CopiesCanWait is [vsr.Replica.CopiesCanWait].
func (n *Node) CopiesCanWait() int { return n.vsr.CopiesCanWait() }

// copiedTo returns the backups that were sent a copy of the link's batch: bit i for replica i.
func (e *Edge) copiedTo(b *wire.Batch) uint8 {
	if e.copies.next.ID != b.ID {
		return 0
	}
	return e.copies.next.Replicas
}

// hindranceMemory is longer than an edge needs to find that its copies are late again.
const hindranceMemory = 2 * time.Second

// noteCopies learns of an edge's own trouble. One at which writes have waited sends copies,
// unless those reach every backup late, or it is short of processor time.
func (e *Edge) noteCopies(now time.Duration, b *wire.Batch) {
	const copiesAfter = 32 // milliseconds: the first value of Waited above an edge's threshold
	if b.Waited >= copiesAfter && !b.Control && e.copiedTo(b) == 0 {
		e.copies.hinderedTo = now + hindranceMemory
	}
}

// hindered reports whether most of the edges that send batches have such trouble, which no other primary would end.
func (s *edges) hindered(now time.Duration) bool {
	sending, hindered := 0, 0
	for _, e := range s.list {
		if e.share != nil && now-e.fitness.lastBatch < hindranceMemory {
			sending++
		}
		if now < e.copies.hinderedTo {
			hindered++
		}
	}
	return 2*hindered > sending
}

// AppendCopied implements vsr.CopyLister.
func (p *proposal) AppendCopied(list []vsr.Copied) []vsr.Copied {
	at := vsr.HeaderSize
	for i := range p.senders {
		s := &p.senders[i]
		if s.copiedTo != 0 {
			list = append(list, vsr.Copied{ID: s.id, At: at, Size: s.size, Replicas: uint64(s.copiedTo)})
		}
		at += s.size
	}
	return list
}
