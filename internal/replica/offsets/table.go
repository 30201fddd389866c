package offsets

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The most shares that a Table has in all its groups with a name, and in all those without.
const (
	MaxNamed   = 1 << 16
	MaxUnnamed = 1 << 14
)

// A Source is a Kafka topic as one credential reads it.
type Source struct {
	Owner, Prefix string
	Count         uint16 // of shares
}

// A Group is one consumer group's standing in a Source. It must not change once a Table has it.
//
// The group without a name has no position, and only collects fetches. Some clients first name their group when they commit.
type Group struct {
	Source
	Name   string      // of its position
	Holder uint64      // whose serials its shares have
	Used   wire.Commit // when it last changed
	// Readers has the clients that go by the group's offsets. It is empty before format 6.
	// In the group without a name, it has those that have been members of any group.
	Readers Readers
	Shares  []Share
}

// Clone returns a copy that may be changed.
func (g *Group) Clone() *Group {
	c := *g
	c.Shares = slices.Clone(g.Shares)
	return &c
}

func compare(a, b *Group) int {
	return cmp.Or(strings.Compare(a.Owner, b.Owner), strings.Compare(a.Prefix, b.Prefix), cmp.Compare(a.Count, b.Count), strings.Compare(a.Name, b.Name))
}

// A Table has all the groups. The zero Table is empty.
type Table struct {
	groups         []*Group // in order
	named, unnamed int      // shares
}

func (t *Table) search(source Source, name string) (int, bool) {
	return slices.BinarySearchFunc(t.groups, &Group{Source: source, Name: name}, compare)
}

// Find returns a group, or a new one that the table does not have.
func (t *Table) Find(source Source, name string) (_ *Group, found bool) {
	if at, found := t.search(source, name); found {
		return t.groups[at], true
	}
	return &Group{Source: source, Name: name, Shares: make([]Share, source.Count)}, false
}

// Named returns the groups of a source that have names.
func (t *Table) Named(source Source) (groups []*Group) {
	at, _ := t.search(source, "\x00")
	for ; at < len(t.groups) && t.groups[at].Source == source; at++ {
		groups = append(groups, t.groups[at])
	}
	return groups
}

// From returns the groups in order, without the first few. The caller must not change the result.
func (t *Table) From(skip uint64) []*Group { return t.groups[min(skip, uint64(len(t.groups))):] }

// Clone returns a copy that any goroutine may read.
func (t *Table) Clone() *Table { return &Table{slices.Clone(t.groups), t.named, t.unnamed} }

// Loss returns that of a group's share, or zero if the table lacks the group.
func (t *Table) Loss(source Source, name string, share uint16) Loss {
	if at, found := t.search(source, name); found {
		return t.groups[at].Shares[share].Loss
	}
	return Loss{}
}

// HasRoom reports whether the table has a group with this name, or can take it.
func (t *Table) HasRoom(source Source, name string) bool {
	_, found := t.search(source, name)
	return found || t.named+int(source.Count) <= MaxNamed
}

// Put adds or replaces a group. A new one without a name may push out those that were used longest ago.
func (t *Table) Put(g *Group) {
	at, found := t.search(g.Source, g.Name)
	if found {
		t.groups[at] = g
		return
	}
	t.groups = slices.Insert(t.groups, at, g)
	*t.tally(g.Name) += len(g.Shares)
	for t.unnamed > MaxUnnamed {
		oldest := g
		for _, other := range t.groups {
			if other.Name == "" && other.Used < oldest.Used {
				oldest = other
			}
		}
		t.Drop(oldest.Source, "")
	}
}

// Drop removes a group, if the table has it.
func (t *Table) Drop(source Source, name string) {
	if at, found := t.search(source, name); found {
		t.groups = slices.Delete(t.groups, at, at+1)
		*t.tally(name) -= int(source.Count)
	}
}

func (t *Table) tally(name string) *int {
	if name == "" {
		return &t.unnamed
	}
	return &t.named
}

// Capture returns what writes the table as it is now, on any goroutine. It is nil for an empty table.
//
//	| groups | (owner | prefix | name | holder | used | shares | (position | committed | quiet | newest | serial | spans | (after | through)...)...)... |
//
// From format 6 on each share ends with its loss, as | through | at |, and each group with its readers.
func (t *Table) Capture(format wire.Format) func(*flat.Encoder) {
	if len(t.groups) == 0 {
		return nil
	}
	groups := slices.Clone(t.groups)
	return func(e *flat.Encoder) {
		e.Uint(uint64(len(groups)))
		for _, g := range groups {
			for _, text := range []string{g.Owner, g.Prefix, g.Name} {
				e.Bytes([]byte(text))
			}
			e.Uints(g.Holder, uint64(g.Used), uint64(g.Count))
			for _, s := range g.Shares {
				e.Uints(uint64(s.Position), uint64(s.Committed), uint64(s.Quiet), uint64(s.Newest), s.Serial, uint64(len(s.Fetched)))
				for _, span := range s.Fetched {
					e.Uints(uint64(span.After), uint64(span.Through))
				}
				if format.Has(rule.KafkaLosses) {
					e.Uints(uint64(s.Loss.Through), uint64(s.Loss.At))
				}
			}
			if format.Has(rule.KafkaLosses) {
				g.Readers.encode(e, format)
			}
		}
	}
}

// Decode reads what Capture wrote of a log that has reached a commit number.
func Decode(d *flat.Decoder, format wire.Format, commit wire.Commit) (t Table) {
	text := func() string { return string(d.Bytes("a text of a Kafka group", wire.MaxTopic)) }
	number := func() wire.Commit { return wire.Commit(d.AtMost("a commit number of a Kafka group", uint64(commit))) }
	for i := range d.List("Kafka groups", MaxNamed+MaxUnnamed) {
		g := &Group{Source: Source{Owner: text(), Prefix: text()}, Name: text(), Holder: d.Uint(), Used: number()}
		for range d.List("shares", wire.MaxShares) {
			s := Share{Position: number(), Committed: number(), Quiet: number(), Newest: number(), Serial: d.Uint()}
			for range d.List("fetched stretches", MaxSpans) {
				s.Fetched = append(s.Fetched, Span{number(), number()})
			}
			if format.Has(rule.KafkaLosses) {
				s.Loss = Loss{number(), time.Duration(d.Uint())}
			}
			g.Shares = append(g.Shares, s)
		}
		if format.Has(rule.KafkaLosses) {
			g.Readers = decodeReaders(d, format)
		}
		if g.Count = uint16(len(g.Shares)); g.Count == 0 || i > 0 && compare(t.groups[i-1], g) >= 0 {
			d.Fail("Kafka group %q has no shares, or is out of order", g.Name)
		}
		t.groups = append(t.groups, g)
		*t.tally(g.Name) += len(g.Shares)
	}
	if t.named > MaxNamed || t.unnamed > MaxUnnamed {
		d.Fail("Kafka groups have %d shares", t.named+t.unnamed)
	}
	return t
}
