package fates

import (
	"maps"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A Snapshot is a table at one moment. Any goroutine may encode it.
type Snapshot struct {
	now      uint64
	nowAt    wire.Commit
	review   review
	commands []summary
	parts    []part
	early    []*early
	listed   listed
	format   wire.Format
}

// Snapshot copies no recipient but those in listed. It returns nil if the table has never been used.
func (t *Table) Snapshot(format wire.Format) *Snapshot {
	if t.nowAt == 0 {
		return nil
	}
	t.epoch++
	s := &Snapshot{t.now, t.nowAt, t.review, make([]summary, len(t.commands)), make([]part, len(t.parts)), slices.Clone(t.early.all), maps.Clone(t.awaited.listed), format}
	for i, c := range t.commands {
		s.commands[i] = c.summary
	}
	for i, p := range t.parts {
		s.parts[i] = *p
	}
	return s
}

// Encode writes the snapshot for a checkpoint.
//
//	| now | its commit | the review's next commit | its repeat | commands | parts | early cancellations and listed records, from format 6 on |
//	command: | id | sender | before | after | digest 16 | total | expiry | expired at | cancelled | changed | dropped | salvaged | a count for each stage | reach, from format 6 on |
//	part:    | its command's id | its sender, from format 6 on | commit | first | names | stages |
func (s *Snapshot) Encode(e *flat.Encoder) {
	e.Uints(s.now, uint64(s.nowAt), uint64(s.review.next))
	e.Bool(s.review.again)
	e.Uint(uint64(len(s.commands)))
	for i := range s.commands {
		c := &s.commands[i]
		for _, text := range []string{c.id, c.sender, c.before, c.after} {
			e.Bytes([]byte(text))
		}
		e.Raw(c.digest[:])
		e.Uints(uint64(c.total), c.expiry, uint64(c.expiredAt), uint64(c.cancelled), c.changed, uint64(c.dropped))
		e.Bool(c.salvaged)
		for _, count := range c.counts {
			e.Uint(uint64(count))
		}
		if s.format.Has(rule.FleetIDsBySender) {
			e.Uint(uint64(c.reach))
		}
	}
	e.Uint(uint64(len(s.parts)))
	for i := range s.parts {
		p := &s.parts[i]
		e.Bytes([]byte(p.command.id)) // which never changes
		if s.format.Has(rule.FleetIDsBySender) {
			e.Bytes([]byte(p.command.sender)) // nor does this
		}
		e.Uints(uint64(p.commit), uint64(p.first))
		e.Bytes(p.names)
		e.Bytes(p.stages)
	}
	if s.format.Has(rule.FleetEarlyCancellation) {
		encodeEarly(e, s.format, s.early)
		s.listed.encode(e)
	}
}

// Decode fills an empty table with what Encode wrote.
func (t *Table) Decode(d *flat.Decoder, format wire.Format) {
	text := func() string { return string(d.Bytes("a text of a command", wire.MaxTopic)) }
	count := func() uint32 { return uint32(d.AtMost("a number of recipients", wire.MaxRecipients)) }
	t.now, t.nowAt = d.Uint(), wire.Commit(d.Uint())
	t.review = review{wire.Commit(d.Uint()), d.Bool()}
	// Before format 6 an id has one command, so the key has no sender.
	known := map[[2]string]*command{}
	for range d.List("fleet commands", MaxCommands) {
		s := summary{
			id: text(), sender: text(), before: text(), after: text(), digest: d.Key(),
			total: count(), expiry: d.Uint(), expiredAt: wire.Commit(d.Uint()),
			cancelled: wire.Commit(d.Uint()), changed: d.Uint(), dropped: count(), salvaged: d.Bool(),
		}
		for i := range s.counts {
			s.counts[i] = count()
		}
		key := [2]string{s.id}
		if format.Has(rule.FleetIDsBySender) {
			key[1], s.reach = s.sender, int(d.AtMost("a command's reach", wire.MaxTopic+1))
		}
		if known[key] != nil || s.stored() > s.total {
			d.Fail("command %q appears twice, or has more recipients than its list", s.id)
		}
		known[key] = t.add(s)
	}
	var next wire.Commit
	for range d.List("parts of fleet commands", maxParts) {
		key := [2]string{text()}
		if format.Has(rule.FleetIDsBySender) {
			key[1] = text()
		}
		p := &part{command: known[key], commit: wire.Commit(d.AtMost("a part's commit number", uint64(t.nowAt))), first: count()}
		p.names, p.stages = d.Bytes("a part's names", wire.MaxClientFrame), d.Bytes("a part's stages", wire.MaxPartRecipients)
		if p.command == nil || p.commit < next || !t.restoreAwaited(p) {
			d.Fail("the part at commit %d is malformed", p.commit)
			return
		}
		t.addPart(p)
		next = p.commit + wire.Commit(len(p.stages))
	}
	if format.Has(rule.FleetEarlyCancellation) {
		t.early.decode(d, format)
		t.decodeListed(d)
	}
}

// restoreAwaited reports whether the part has a valid stage for each name.
func (t *Table) restoreAwaited(p *part) bool {
	names := 0
	for i, name := range p.names.All() {
		if names++; i >= len(p.stages) || p.stages[i] >= stageCount {
			return false
		}
		if p.stages[i] == handed {
			t.awaited.add(readerOf(name), p.commit+wire.Commit(i))
		}
	}
	return names == len(p.stages) && names > 0
}
