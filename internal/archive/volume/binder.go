package volume

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/archive/blocks"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Piece is what a Binder needs to know of one object that has entries.
type Piece struct {
	Span
	parent, sum uint64
	undated     bool
	rows        []Row
	topics      []byte // each after its length
	mentions    []vsr.Op
	carriers    []carrier
}

// A carrier is an entry that has the verdicts of an earlier one.
type carrier struct{ of, by vsr.Op }

// Pack writes consecutive entries, of which there is at least one, as blocks of about so many bytes.
func Pack(w *blocks.Writer, entries []vsr.Entry, d Decoder, blockBytes int) *Piece {
	p := &Piece{Span: spanOf(entries), parent: entries[0].Parent, sum: entries[len(entries)-1].Sum}
	var contents []byte
	for i, start := 0, 0; i < len(entries); i++ {
		p.note(&entries[i], d)
		if contents = append(contents, entries[i].Bytes...); i+1 == len(entries) || len(contents)+entries[i+1].Size() > blockBytes {
			p.rows = append(p.rows, Row{Span: spanOf(entries[start : i+1]), Ref: w.Add(contents)})
			contents, start = contents[:0], i+1
		}
	}
	return p
}

// note lists an entry's topics. Writes that did not become records are listed too.
func (p *Piece) note(e *vsr.Entry, d Decoder) {
	p.undated = p.undated || e.Kind == vsr.KindBatch && e.Clock == 0
	var previous []byte
	d.Decode(nil, e, func(topic []byte) bool {
		if previous == nil || !bytes.Equal(topic, previous) {
			p.topics, p.mentions = wire.AppendText(p.topics, topic), append(p.mentions, e.Op)
			previous = p.topics[len(p.topics)-len(topic):]
		}
		return false
	}, func(of vsr.Op, _ []byte) { p.carriers = append(p.carriers, carrier{of, e.Op}) })
}

// A Binder gathers pieces into one volume. The zero Binder has none.
type Binder struct {
	Span
	sum     uint64
	undated bool
	rows    []Row
	judged  vsr.Op
	topics  map[string]*mentions
	memory  int
}

// mentions are the entries that name a topic, encoded as in a leaf.
type mentions struct {
	last vsr.Op
	ops  []byte
}

const (
	// MaxBinderMemory bounds the index of a volume, which is gathered in memory.
	MaxBinderMemory = 256 << 20
	topicOverhead   = 80
)

// Takes reports whether a piece can be the next.
func (b *Binder) Takes(p *Piece) bool {
	return b.First == 0 || p.First == b.Last+1 && p.parent == b.sum
}

// Full reports whether it has so many bytes of log, or should take no more for another reason.
func (b *Binder) Full(bytes int64) bool { return b.Bytes >= bytes || b.memory >= MaxBinderMemory }

// Memory returns about how much it takes.
func (b *Binder) Memory() int { return b.memory }

// Add takes the next piece, which has been stored.
func (b *Binder) Add(p *Piece) {
	if !b.Takes(p) {
		panic("a piece does not follow the volume's last")
	}
	if b.topics == nil {
		b.topics = map[string]*mentions{}
	}
	b.Extend(p.Span)
	b.sum, b.undated, b.rows, b.memory = p.sum, b.undated || p.undated, append(b.rows, p.rows...), b.memory+len(p.rows)*itemOverhead
	topics := wire.NewCursor(p.topics)
	for _, op := range p.mentions {
		b.mention(topics.Text(), op)
	}
	for _, c := range p.carriers {
		if c.of > b.judged && c.of >= b.First && c.of < c.by {
			b.judged, b.rows[searchOp(b.rows, c.of)].Judged = c.of, c.by
		}
	}
}

func searchOp(rows []Row, op vsr.Op) int {
	return sort.Search(len(rows), func(i int) bool { return rows[i].Last >= op })
}

func (b *Binder) mention(topic []byte, op vsr.Op) {
	m := b.topics[string(topic)]
	if m == nil {
		m = &mentions{last: b.First}
		b.topics[string(topic)], b.memory = m, b.memory+len(topic)+topicOverhead
	} else if m.last == op {
		return
	}
	before := cap(m.ops)
	m.ops, m.last = binary.AppendUvarint(m.ops, uint64(op-m.last)), op
	b.memory += cap(m.ops) - before
}

// A Shelf stores a volume's objects.
type Shelf interface {
	// Begin returns the writer of an object with a new name, which is the head or has other pages.
	Begin(of Span, head bool) (*blocks.Writer, error)
	Put(*blocks.Writer) error
}

// Bind stores the pages of a volume that has a piece, and its head last. It may be called again after an error.
func (b *Binder) Bind(shape Shape, shelf Shelf) (Label, error) {
	p := pager{shelf: shelf, of: b.Span, size: shape.Object}
	head := Head{Undated: b.undated, blocks: len(b.rows)}
	for rows := range slices.Chunk(b.rows, shape.Fanout) {
		span, _ := sum(rows)
		head.table = append(head.table, Row{Span: span, Ref: p.add(appendRows(nil, rows))})
	}
	for links := range slices.Chunk(b.leaves(&p, shape.Leaf), shape.Fanout) {
		directory := link{first: links[0].first, Ref: p.add(appendLinks(nil, links))}
		for i := range links {
			directory.bytes += links[i].bytes
		}
		head.index = append(head.index, directory)
	}
	p.flush()
	p.head = true
	label := Label{Span: b.Span, Sum: b.sum, Head: p.add(head.bytes())}
	p.flush()
	return label, p.err
}

func (b *Binder) leaves(p *pager, size int) (links []link) {
	var leaf []byte
	var first, before string
	topics := slices.Sorted(maps.Keys(b.topics))
	for i, topic := range topics {
		shared := 0
		if len(leaf) == 0 {
			first, before = topic, ""
		}
		for shared < min(len(topic), len(before)) && topic[shared] == before[shared] {
			shared++
		}
		ops := b.topics[topic].ops
		leaf, before = append(appendVarints(wire.AppendText(append(leaf, byte(shared)), topic[shared:]), uint64(len(ops))), ops...), topic
		if len(leaf) >= size || i+1 == len(topics) {
			links, leaf = append(links, link{[]byte(first), len(leaf), p.add(leaf)}), leaf[:0]
		}
	}
	return links
}

// A pager puts pages into objects of about one size. After an error it does nothing.
type pager struct {
	shelf Shelf
	of    Span
	size  int
	head  bool
	open  *blocks.Writer
	err   error
}

func (p *pager) add(page []byte) blocks.Ref {
	if p.open != nil && len(p.open.Bytes()) >= p.size {
		p.flush()
	}
	if p.open == nil && p.err == nil {
		p.open, p.err = p.shelf.Begin(p.of, p.head)
	}
	if p.err != nil {
		return blocks.Ref{}
	}
	return p.open.Add(page)
}

func (p *pager) flush() {
	if p.open != nil && p.err == nil {
		p.err = p.shelf.Put(p.open)
	}
	p.open = nil
}
