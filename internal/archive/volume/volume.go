// Package volume makes a stretch of a group's log readable at random, where it lies in a backup's store. It does no I/O.
//
// The entries lie in the blocks of the backup's pieces. A volume adds a table of those blocks, and an index of the
// topics in them. It is a tree, in which each page has the keys and checksums of what lies beneath it:
//
//	head ─┬─ pages of the table ── blocks of entries
//	      └─ directories ── leaves, which list the entries of each topic
//
// So whoever has the head's [blocks.Ref] can read and trust that volume, and nothing else in the store.
// A [Binder] makes one, a [Reader] finds things in it, and a [Proof] checks all of it.
package volume

import (
	"encoding/binary"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Span describes consecutive entries: those of a block, of a page of blocks, or of a volume.
type Span struct {
	First, Last   vsr.Op
	After, Commit wire.Commit // they have the commit numbers above the one, through the other
	Bytes         int64
	Stamp         Stamp // of the last that has one
}

// A Stamp is what an entry's date is worked out from. It is zero for an entry that can have no record.
type Stamp struct {
	Clock  uint64
	Commit wire.Commit // its last
}

// Entry returns one that has no commands, and the same date.
func (s Stamp) Entry() *vsr.Entry {
	return &vsr.Entry{Header: vsr.Header{Kind: vsr.KindBatch, Clock: s.Clock, Last: s.Commit, Numbers: 1}}
}

func spanOf(entries []vsr.Entry) (s Span) {
	for i := range entries {
		e := &entries[i]
		own := Span{First: e.Op, Last: e.Op, After: e.First() - 1, Commit: e.Last, Bytes: int64(e.Size())}
		if e.Kind == vsr.KindBatch && e.Numbers > 0 {
			own.Stamp = Stamp{e.Clock, e.Last}
		}
		s.Extend(own)
	}
	return s
}

// Extend adds the entries that follow.
func (s *Span) Extend(next Span) {
	if s.First == 0 {
		s.First, s.After = next.First, next.After
	}
	if s.Last, s.Commit, s.Bytes = next.Last, next.Commit, s.Bytes+next.Bytes; next.Stamp != (Stamp{}) {
		s.Stamp = next.Stamp
	}
}

// | first | last - first | after | commit - after | bytes | clock | commit - the stamp's commit |, as LEB128 varints
func (s Span) append(b []byte) []byte {
	return appendVarints(b, uint64(s.First), uint64(s.Last-s.First), uint64(s.After), uint64(s.Commit-s.After), uint64(s.Bytes), s.Stamp.Clock, uint64(s.Commit-s.Stamp.Commit))
}

func readSpan(c *wire.Cursor) (s Span) {
	s.First = vsr.Op(c.Varint())
	s.Last, s.After = s.First+vsr.Op(c.Varint()), wire.Commit(c.Varint())
	s.Commit, s.Bytes = s.After+wire.Commit(c.Varint()), int64(c.Varint())
	s.Stamp = Stamp{c.Varint(), s.Commit - wire.Commit(c.Varint())}
	return s
}

func appendVarints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// A Label stands for a volume, or for some consecutive entries of one, in about 200 bytes. It has the key of the head, so unless that is locked it is as secret as the records.
type Label struct {
	Span
	Sum  uint64 // of the last entry, which vouches for all before it
	Head blocks.Ref
	Lock LockID // 0 unless the head's key is locked
}

// Append encodes it.
//
//	| span | sum 8 | the head's ref | lock 8, unless that is 0 |
func (l *Label) Append(b []byte) []byte {
	if b = l.Head.Append(wire.AppendU64(l.append(b), l.Sum), blocks.Object{}); l.Lock != 0 {
		b = wire.AppendU64(b, l.Lock)
	}
	return b
}

// ReadLabel is the reverse of Label.Append.
func ReadLabel(b []byte) (Label, error) {
	c := wire.NewCursor(b)
	l := Label{readSpan(&c), c.U64(), blocks.ReadRef(&c, blocks.Object{}), 0}
	if c.Len() > 0 {
		l.Lock = LockID(c.U64())
	}
	if l.First == 0 || l.Last < l.First || l.Commit < l.After || l.Bytes <= 0 || l.Head.Name == "" {
		return l, wire.ErrMalformed
	}
	return l, c.Finish("a volume's label")
}

// Part returns the volume's head.
func (l *Label) Part() Part { return Part{Kind: KindHead, Ref: l.Head} }

// A Shape is the sizes of a volume's parts. Readers need not know it.
type Shape struct {
	Block, Leaf, Object int // bytes
	Fanout              int // the blocks in a page of the table, and the leaves in a directory
}

// Usual lets a reader reach one record in 16 GiB by reading about 60 KiB of pages.
var Usual = Shape{Block: 128 << 10, Leaf: 16 << 10, Object: 8 << 20, Fanout: 256}

// A Decoder is the part of a logread.Decoder that says which topics and verdicts an entry has.
type Decoder interface {
	Decode(writes []wire.Record, e *vsr.Entry, want func(topic []byte) bool, carried func(op vsr.Op, verdicts []byte)) []wire.Record
}
