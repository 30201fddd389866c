package outbox

import (
	"bytes"
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	magic   = "hgoutbox"
	version = 2 // version 1 was a bbolt database

	rootSize  = 4096
	dataStart = 2 * rootSize
	// MaxState is the largest session state.
	MaxState   = 1536
	maxExtents = 32
	rootFields = 70
	maxTail    = rootSize - rootFields - 8*maxExtents - MaxState - sealSize
)

// A root describes the whole outbox. Integers are little-endian.
//
//	| magic 8 | version 1 | salt 8 | generation 8 | last tag 8 | first 8 | count 4 | start 8 |
//	| moved 4 | moved sum 8 | extents 1 | state length 2 | tail length 2 |
//	| extents: at 4, size 4 ... | state | tail | zeros ... | seal 8 |
type root struct {
	salt       uint64
	generation uint64 // counts commits
	lastTag    uint64
	first      uint64 // the number of the oldest write
	count      uint32
	start      uint64 // the position of the queue's first byte, among all ever added
	moved      uint32 // bytes that this commit wrote at the end of the extents
	movedSum   uint64

	extents []extent // the queue's older bytes, in order
	tail    []byte   // and its newest
	state   []byte
}

func (r *root) tailStart() uint64 { return r.start + uint64(total(r.extents)) }

func (r *root) end() uint64 { return r.tailStart() + uint64(len(r.tail)) }

func (r *root) encode() []byte {
	b := append(append(make([]byte, 0, rootSize), magic...), version)
	for _, n := range []uint64{r.salt, r.generation, r.lastTag, r.first} {
		b = le.AppendUint64(b, n)
	}
	b = le.AppendUint64(le.AppendUint32(le.AppendUint64(le.AppendUint32(b, r.count), r.start), r.moved), r.movedSum)
	b = le.AppendUint16(le.AppendUint16(append(b, byte(len(r.extents))), uint16(len(r.state))), uint16(len(r.tail)))
	for _, e := range r.extents {
		b = le.AppendUint32(le.AppendUint32(b, uint32(e.at)), uint32(e.size))
	}
	b = append(append(b, r.state...), r.tail...)
	return seal(b[:rootSize-sealSize], 0, 0)
}

// decodeRoot may change page, as unseal does.
func decodeRoot(page []byte) (root, error) {
	page, ok := unseal(page, 0)
	if !ok || !bytes.HasPrefix(page, []byte(magic)) {
		return root{}, ErrDamaged
	}
	c := wire.NewCursor(page[len(magic):rootFields])
	if v := c.U8(); v != version {
		return root{}, fmt.Errorf("outbox format version %d is unknown; this program reads versions 1 and %d", v, version)
	}
	r := root{
		salt: c.U64(), generation: c.U64(), lastTag: c.U64(), first: c.U64(), count: c.U32(), start: c.U64(),
		moved: c.U32(), movedSum: c.U64(), extents: make([]extent, c.U8()),
	}
	state, tail, rest := int(c.U16()), int(c.U16()), page[rootFields:]
	if len(r.extents) > maxExtents || state > MaxState || tail > maxTail {
		return root{}, ErrDamaged
	}
	for i := range r.extents {
		r.extents[i] = extent{int64(le.Uint32(rest)), int64(le.Uint32(rest[4:]))}
		rest = rest[8:]
	}
	if int64(r.moved) > total(r.extents) {
		return root{}, ErrDamaged
	}
	r.state, r.tail = slices.Clone(rest[:state]), slices.Clone(rest[state:][:tail])
	return r, nil
}
