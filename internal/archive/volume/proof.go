package volume

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/replica/vsr"
)

// A Proof reads every block of a volume once, and checks all that a Reader relies on: that the entries are one hash chain which
// ends with the label's sum, that the table describes them, and that the index lists just their topics. Its caller fetches.
type Proof struct {
	label   Label
	decoder Decoder
	queue   []expected
	last    vsr.Header // the entry so far
	topic   []byte     // the leaves' last so far
	topics  int
	// balance is the sum of a hash of each topic and op in the entries, less that of those in the leaves.
	balance uint64
	hashes  []uint64
	ops     []vsr.Op
}

// expected is a part, and what the page above it says of it.
type expected struct {
	Part
	span  Span
	first []byte
}

// NewProof returns one that has read nothing.
func NewProof(l Label, d Decoder) *Proof {
	return &Proof{label: l, decoder: d, queue: []expected{{Part: l.Part(), span: l.Span}}}
}

// Next returns the parts that it needs next, of about so many bytes. It returns none once it has found the volume sound.
func (p *Proof) Next(most int) (parts []Part) {
	for i := 0; i < len(p.queue) && most > 0; i++ {
		parts, most = append(parts, p.queue[i].Part), most-p.queue[i].Length
	}
	return parts
}

// Take checks the first of those parts. After an error, which is damage, the proof has failed.
func (p *Proof) Take(c *Content) error {
	want := p.queue[0]
	var sound bool
	p.queue = p.queue[1:]
	switch want.Kind {
	case KindHead:
		sound = p.expectRows(c.Head.table, KindTable) == want.span
		p.expectLinks(c.Head.index, KindDirectory)
	case KindTable:
		sound = p.expectRows(c.rows, KindEntries) == want.span
	case KindDirectory:
		sound = bytes.Equal(c.links[0].first, want.first)
		p.expectLinks(c.links, KindLeaf)
	case KindLeaf:
		sound = p.takeLeaf(c.leaf, want.first)
	default:
		sound = spanOf(c.Entries) == want.span && (p.last.Op == 0 || follows(&c.Entries[0], &p.last))
		p.takeEntries(c.Entries)
	}
	if !sound {
		return misplaced(want.Ref)
	} else if len(p.queue) == 0 && (p.last.Sum != p.label.Sum || p.balance != 0) {
		return misplaced(p.label.Head)
	}
	return nil
}

func (p *Proof) expectRows(rows []Row, kind Kind) Span {
	for i := range rows {
		p.queue = append(p.queue, expected{Part: Part{Kind: kind, Ref: rows[i].Ref}, span: rows[i].Span})
	}
	all, _ := sum(rows)
	return all
}

func (p *Proof) expectLinks(links []link, kind Kind) {
	for i := range links {
		p.queue = append(p.queue, expected{Part: Part{Kind: kind, Ref: links[i].Ref}, first: links[i].first})
	}
}

func (p *Proof) takeEntries(entries []vsr.Entry) {
	for i := range entries {
		e := &entries[i]
		p.last, p.hashes = e.Header, p.hashes[:0]
		p.decoder.Decode(nil, e, func(topic []byte) bool {
			p.hashes = append(p.hashes, xxh3.HashSeed(topic, uint64(e.Op)))
			return false
		}, func(vsr.Op, []byte) {})
		slices.Sort(p.hashes)
		for _, hash := range slices.Compact(p.hashes) {
			p.balance += hash
		}
	}
}

// takeLeaf reports whether it begins with a topic, and goes on in order from the leaf before it.
func (p *Proof) takeLeaf(leaf, first []byte) (sound bool) {
	eachTopic(leaf, func(topic, encoded []byte) bool {
		sound = (sound || bytes.Equal(topic, first)) && (p.topics == 0 || bytes.Compare(p.topic, topic) < 0)
		p.topic, p.topics, p.ops = append(p.topic[:0], topic...), p.topics+1, appendOps(p.ops[:0], p.label.First, encoded)
		for _, op := range p.ops {
			p.balance -= xxh3.HashSeed(topic, uint64(op))
		}
		return sound
	})
	return sound
}
