package volume

import (
	"errors"
	"fmt"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// Each page is one block. Numbers without a size are LEB128 varints.
//
//	head:      | version 1 | undated 1 | blocks | rows | a row for each page of the table | a link to each directory |
//	table:     | a row for each block of entries |
//	directory: | a link to each leaf |
//	leaf:      | (shared 1 | rest length 1 | rest | ops length | ops)... |
//
//	row:  | span | judged | ref |
//	link: | topic length 1 | its first topic | the bytes of its leaves | ref |
//
// In a leaf, a topic is so many bytes of the one before it, and then the rest. Its ops are
// the distances from each entry that names it to the next, starting at the volume's first.
const headVersion = 1

// A Kind says what a block holds.
type Kind uint8

// The kinds.
const (
	_ Kind = iota
	KindHead
	KindTable
	KindEntries
	KindDirectory
	KindLeaf
)

// A Part is one block of a volume.
type Part struct {
	Kind Kind
	blocks.Ref
	Bytes int64 // of log, if it has entries
}

// A Content is a Part that has been read. It is never changed. Only the field of the Part's kind is set.
type Content struct {
	Head    *Head
	Entries []vsr.Entry
	rows    []Row
	links   []link
	leaf    []byte

	Size int // about how much memory it takes
}

// A Head is the top of a volume.
type Head struct {
	Span
	Undated bool // release 0.1.0 wrote some of its entries
	blocks  int
	table   []Row
	index   []link
}

// A Row says where a block of entries lies, or a page of such rows.
type Row struct {
	Span
	// Judged is the last entry that is the first to carry verdicts for one of the block's. It only says how far to fetch.
	Judged vsr.Op
	blocks.Ref
}

// Part returns the block of entries.
func (r *Row) Part() Part { return Part{KindEntries, r.Ref, r.Bytes} }

// A link says where a leaf lies, or a directory of them.
type link struct {
	first []byte // topic
	bytes int
	blocks.Ref
}

func appendRows(b []byte, rows []Row) []byte {
	var before blocks.Object
	for i := range rows {
		r := &rows[i]
		b, before = r.Append(appendVarints(r.append(b), uint64(r.Judged)), before), r.Object
	}
	return b
}

func readRows(c *wire.Cursor, most uint64) (rows []Row) {
	for before := (blocks.Object{}); c.Len() > 0 && !c.Short() && uint64(len(rows)) < most; before = rows[len(rows)-1].Object {
		rows = append(rows, Row{readSpan(c), vsr.Op(c.Varint()), blocks.ReadRef(c, before)})
	}
	return rows
}

func appendLinks(b []byte, links []link) []byte {
	var before blocks.Object
	for i := range links {
		l := &links[i]
		b, before = l.Append(appendVarints(wire.AppendText(b, l.first), uint64(l.bytes)), before), l.Object
	}
	return b
}

func readLinks(c *wire.Cursor) (links []link) {
	for before := (blocks.Object{}); c.Len() > 0 && !c.Short(); before = links[len(links)-1].Object {
		links = append(links, link{c.Text(), int(c.Varint()), blocks.ReadRef(c, before)})
	}
	return links
}

func (h *Head) bytes() []byte {
	b := appendVarints([]byte{headVersion, wire.Flag(h.Undated, 1)}, uint64(h.blocks), uint64(len(h.table)))
	return appendLinks(appendRows(b, h.table), h.index)
}

// sum returns the span of some rows, and reports whether they follow one another.
func sum(rows []Row) (all Span, unbroken bool) {
	for i := range rows {
		if r := &rows[i]; r.First == 0 || r.Last < r.First || r.Commit < r.After || i > 0 && (r.First != all.Last+1 || r.After < all.Commit) {
			return all, false
		}
		all.Extend(rows[i].Span)
	}
	return all, len(rows) > 0
}

// The memory that a row, a link or an entry takes, beside its bytes.
const itemOverhead = 160

// Parse reads the contents of a block.
func Parse(kind Kind, contents []byte) (*Content, error) {
	c, p, sound := wire.NewCursor(contents), &Content{}, true
	items := 1
	switch kind {
	case KindHead:
		if version := c.U8(); version > headVersion {
			return nil, errors.New("a later version of this program wrote it")
		}
		h := &Head{Undated: c.U8() != 0, blocks: int(c.Varint())}
		h.table = readRows(&c, c.Varint())
		h.index = readLinks(&c)
		h.Span, sound = sum(h.table)
		p.Head, items = h, len(h.table)+len(h.index)
	case KindTable:
		p.rows = readRows(&c, uint64(len(contents)))
		_, sound = sum(p.rows)
		items = len(p.rows)
	case KindDirectory:
		p.links = readLinks(&c)
		sound, items = len(p.links) > 0, len(p.links)
	case KindLeaf:
		p.leaf, sound = contents, eachTopic(contents, func(_, _ []byte) bool { return true })
	default:
		for rest := contents; len(rest) > 0 && sound; {
			e, err := vsr.DecodeEntry(rest)
			sound = err == nil && (len(p.Entries) == 0 || follows(&e, &p.Entries[len(p.Entries)-1].Header))
			p.Entries, rest = append(p.Entries, e), rest[len(e.Bytes):]
		}
		sound, items = sound && len(p.Entries) > 0, len(p.Entries)
	}
	if !sound || c.Short() {
		return nil, fmt.Errorf("%w: a block has its checksum, and makes no sense", blocks.ErrDamaged)
	}
	p.Size = len(contents) + items*itemOverhead
	return p, nil
}

func follows(e *vsr.Entry, before *vsr.Header) bool {
	return e.Op == before.Op+1 && e.Parent == before.Sum
}

// eachTopic gives a leaf's topics and their encoded ops, until take returns false. It reports whether it met no nonsense.
func eachTopic(leaf []byte, take func(topic, ops []byte) bool) bool {
	var topic []byte
	for c := wire.NewCursor(leaf); c.Len() > 0; {
		shared := int(c.U8())
		if shared > len(topic) {
			return false
		}
		topic = append(topic[:shared], c.Text()...)
		ops := c.Bytes(int(min(c.Varint(), uint64(len(leaf)))))
		if c.Short() {
			return false
		} else if !take(topic, ops) {
			break
		}
	}
	return true
}

// appendOps decodes a topic's ops, in a volume that begins at one.
func appendOps(ops []vsr.Op, op vsr.Op, encoded []byte) []vsr.Op {
	for c := wire.NewCursor(encoded); c.Len() > 0 && !c.Short(); {
		op += vsr.Op(c.Varint())
		ops = append(ops, op)
	}
	return ops
}
