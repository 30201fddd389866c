package wire

import "fmt"

// TypePiece goes only in a datagram, and only to a cluster in Format3 or later.
const TypePiece Type = 37

const (
	// MaxPiecedFrame bounds a frame that is sent in pieces. It holds a Submit of
	// one write with 8 KiB of payload, whatever its topic.
	MaxPiecedFrame = 8<<10 + 512
	// MaxPieces bounds the pieces of one frame.
	MaxPieces = 16
	// PieceOverhead is the size of a Piece frame beside its bytes.
	PieceOverhead = HeaderSize + 12
)

// A Piece is a part of a Submit frame that is too large for one datagram. The parts are
// even, so that whichever arrives last is large enough to pay for the answer.
//
//	| id 8 | size 2 | index 1 | count 1 | bytes |
type Piece struct {
	ID           uint64 // the same in all pieces of one sending, and new for each
	Size         uint16 // of the whole frame
	Index, Count uint8
	Bytes        []byte
}

// span returns which bytes of the frame the piece holds.
func (p *Piece) span() (from, to int) {
	size, index, count := int(p.Size), int(p.Index), int(p.Count)
	return size * index / count, size * (index + 1) / count
}

// PiecesOf returns how many datagrams a frame takes, if each holds a frame of up to limit bytes.
func PiecesOf(size, limit int) int {
	if size <= limit {
		return 1
	}
	room := limit - PieceOverhead
	return (size + room - 1) / room
}

// AppendPieces appends a frame as Piece frames of up to limit bytes each.
func AppendPieces(b []byte, id uint64, frame []byte, limit int) []byte {
	p := Piece{ID: id, Size: uint16(len(frame)), Count: uint8(PiecesOf(len(frame), limit))}
	for ; p.Index < p.Count; p.Index++ {
		from, to := p.span()
		p.Bytes = frame[from:to]
		b = p.Append(b)
	}
	return b
}

// Append appends the frame.
func (p *Piece) Append(b []byte) []byte {
	out := le.AppendUint16(le.AppendUint64(Begin(b, TypePiece), p.ID), p.Size)
	return End(append(append(out, p.Index, p.Count), p.Bytes...), len(b))
}

// Decode reads a body.
func (p *Piece) Decode(body []byte) error {
	c := NewCursor(body)
	*p = Piece{ID: c.U64(), Size: c.U16(), Index: c.U8(), Count: c.U8(), Bytes: c.Rest()}
	switch err := c.Finish("piece"); {
	case err != nil:
		return err
	case p.Size > MaxPiecedFrame:
		return fmt.Errorf("%w: %d bytes in pieces, and the limit is %d", ErrTooLarge, p.Size, MaxPiecedFrame)
	case p.Count < 2 || p.Count > MaxPieces || p.Index >= p.Count:
		return fmt.Errorf("%w: piece %d of %d, where a frame has 2 to %d", ErrMalformed, p.Index, p.Count, MaxPieces)
	}
	if from, to := p.span(); len(p.Bytes) != to-from {
		return fmt.Errorf("%w: piece %d has %d bytes, and its even share is %d", ErrMalformed, p.Index, len(p.Bytes), to-from)
	}
	return nil
}

// An Assembly is a frame whose pieces are arriving, in any order.
type Assembly struct {
	id      uint64
	count   uint8
	missing uint32 // a bit for each piece
	frame   []byte
}

// NewAssembly returns an assembly that has none of its pieces yet, for a piece that Decode accepts.
func NewAssembly(p *Piece) Assembly {
	return Assembly{id: p.ID, count: p.Count, missing: 1<<p.Count - 1, frame: make([]byte, p.Size)}
}

// Size returns the size of the whole frame.
func (a *Assembly) Size() int { return len(a.frame) }

// Has reports whether a piece is of this frame.
func (a *Assembly) Has(p *Piece) bool {
	return p.ID == a.id && p.Count == a.count && int(p.Size) == len(a.frame)
}

// Add copies a piece of this frame, and reports whether it was missing.
func (a *Assembly) Add(p *Piece) bool {
	bit := uint32(1) << p.Index
	if a.missing&bit == 0 {
		return false
	}
	from, _ := p.span()
	copy(a.frame[from:], p.Bytes)
	a.missing &^= bit
	return true
}

// Submit returns nil while pieces are missing, and then the frame, which must be one Submit.
func (a *Assembly) Submit() (Frame, error) {
	if a.missing != 0 {
		return nil, nil
	}
	frame, rest, err := Split(a.frame, MaxPiecedFrame)
	if err == nil && (frame == nil || len(rest) > 0 || frame.Type() != TypeSubmit) {
		return nil, fmt.Errorf("%w: the pieces do not make one submit", ErrMalformed)
	}
	return frame, err
}
