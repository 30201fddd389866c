package session

import (
	"encoding/binary"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
)

// A receipt keeps its session's replies until its client has finished with them.
// The last is in the receipt. Those before it are packed, newest first, as two
// varints each: how far the commit number and the value lie below the next reply's.
// That is two bytes for writes that came together, and at most twenty. A lean table needs none for replies that are all in a row.

// An outcome is a reply as a receipt keeps it. The receipt's digest stands in
// for the request's checksum.
type outcome struct {
	commit Commit
	value  uint64
}

// A piece is part of a receipt's packed replies. With its key it is one cache line.
type piece struct {
	length uint8 // if it is full, another may follow
	packed [pieceBytes]byte
}

const (
	pieceBytes = 47
	maxPieces  = ((MaxWindow-1)*2*binary.MaxVarintLen64 + pieceBytes - 1) / pieceBytes
)

func pieceKey(id ID, i int) (key flat.Key) {
	binary.LittleEndian.PutUint64(key[:], uint64(id))
	binary.LittleEndian.PutUint64(key[8:], uint64(i))
	return key
}

// keepReplies copies the replies of s, which is ending, to its receipt in m.
func (t *Table) keepReplies(m *memory, s *slot) {
	m.replies, m.last = uint8(s.replies()), outcome{s.latest.commit, s.latest.value}
	if m.replies == 1 {
		return
	}
	packed, next := make([]byte, 0, maxPieces*pieceBytes), m.last
	row := t.lean
	for age := RequestNum(1); age < s.replies(); age++ {
		_, reply := t.reply(s, age)
		row = row && next == outcome{reply.Commit + 1, reply.Value + 1}
		packed = binary.AppendVarint(binary.AppendUvarint(packed, uint64(next.commit-reply.Commit)), int64(next.value-reply.Value))
		next = outcome{reply.Commit, reply.Value}
	}
	m.marks |= inRow.when(row)
	for i := 0; len(packed) > 0 && !row; i++ {
		_, p := t.earlier.Add(new(pieceKey(s.id, i)))
		p.length = uint8(copy(p.packed[:], packed))
		packed = packed[p.length:]
	}
}

func (k *keptReplies) hasPieces() bool { return k.replies > 1 && k.marks&inRow == 0 }

// pieces yields those of session id, in order. The caller may remove them.
func (t *Table) pieces(id ID, k *keptReplies, yield func(flat.Ref)) {
	for i, more := 0, k.hasPieces(); more; i++ {
		r := t.earlier.Find(new(pieceKey(id, i)))
		if r == 0 {
			return
		}
		more = t.earlier.At(r).length == pieceBytes
		yield(r)
	}
}

func (t *Table) dropPieces(id ID, k *keptReplies) { t.pieces(id, k, t.earlier.Remove) }

func (t *Table) dropReplies(id ID, k *keptReplies) {
	t.dropPieces(id, k)
	k.replies, k.marks, k.last = 0, k.marks&^inRow, outcome{}
}

// AppendReplies appends the replies that the receipt of credential's session id
// keeps, oldest first. The last is to the receipt's Watermark. Like the rest of
// a receipt, they are the caller's own only if its Digest is.
func (t *Table) AppendReplies(replies []Reply, credential Key, id ID) []Reply {
	m := t.recall(&credential)
	k := &m.keptReplies
	if m.kept[0].id != id || m.replies == 0 {
		s, _ := t.findStranded(&credential, func(s *stub) bool { return s.id == id })
		if s == nil {
			return replies
		}
		k = &s.keptReplies
	}
	packed := make([]byte, 0, maxPieces*pieceBytes)
	t.pieces(id, k, func(r flat.Ref) { packed = append(packed, t.earlier.At(r).bytes()...) })
	start, o := len(replies), k.last
	for age := range k.replies {
		replies = append(replies, Reply{Commit: o.commit, Value: o.value, Refused: k.refused>>age&1 == 1})
		commits, n := binary.Uvarint(packed)
		values, more := binary.Varint(packed[max(0, n):])
		if k.marks&inRow != 0 {
			commits, values = 1, 1
		}
		o, packed = outcome{o.commit - Commit(commits), o.value - uint64(values)}, packed[max(0, n)+max(0, more):]
	}
	slices.Reverse(replies[start:])
	return replies
}

func (p *piece) bytes() []byte { return p.packed[:p.length] }
