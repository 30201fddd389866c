package fates

import (
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
)

func readerOf(name []byte) uint64 { return wire.ReaderOf(wire.KeyOf(string(name))) }

// WouldChange reports whether HandOver would change the table.
func (t *Table) WouldChange(r wire.Handing) bool {
	p, i := t.find(r.Commit)
	_, next := t.decide(p, i, r)
	return p != nil && next != p.stages[i]
}

// HandOver decides whether an edge may give a gateway the payload of a record.
func (t *Table) HandOver(r wire.Handing) wire.Permit {
	p, i := t.find(r.Commit)
	permit, next := t.decide(p, i, r)
	if next == handed && permit == wire.PermitGranted {
		t.noteGrant(r, p.stages[i])
	}
	if p == nil || next == p.stages[i] {
		return permit
	}
	if t.setStage(p, i, next); next == handed {
		t.awaited.add(r.Reader, r.Commit)
	} else {
		t.awaited.remove(r.Reader, r.Commit)
	}
	return permit
}

func (t *Table) decide(p *part, i int, r wire.Handing) (_ wire.Permit, next stage) {
	if p == nil {
		return wire.PermitWithdrawn, waiting // only commands that have ended are forgotten
	}
	c, next := p.command, p.stages[i]
	switch {
	case p.reader(i) != r.Reader:
		return wire.PermitWithdrawn, next
	case r.Unsure && next != delivered && c.live(t.now):
		return wire.PermitGranted, unknowable
	case c.live(t.now):
		return wire.PermitGranted, max(next, handed)
	case next == handed:
		next = unknowable
	}
	if c.cancelled != 0 {
		return wire.PermitWithdrawn, next
	}
	return wire.PermitExpired, next
}

// WouldSkip reports whether Skip would change the table.
func (t *Table) WouldSkip(r wire.SkippedRead) bool {
	for commit := range t.awaited.of(r.Reader) {
		if t.isSkipped(r, commit) {
			return true
		}
	}
	return false
}

func (t *Table) isSkipped(r wire.SkippedRead, commit wire.Commit) bool {
	part, index := t.find(commit)
	return r.Covers(part.command.appendTopic(nil, part.name(index)), commit)
}

// Skip notes that a gateway's read has passed over a range. If an earlier answer with one of its commands
// was lost, it will not get that again. It returns how many commands that concerns.
func (t *Table) Skip(r wire.SkippedRead) (doubted int) {
	t.awaited.removeWhere(r.Reader, func(commit wire.Commit) (remove, more bool) {
		if remove = t.isSkipped(r, commit); remove {
			part, index := t.find(commit)
			t.setStage(part, index, unknowable)
			part.command.changed = t.now
			doubted++
		}
		return remove, true
	})
	return doubted
}

// A Passage says what a position's advance means for one record.
type Passage uint8

// The passages.
const (
	NotCovered Passage = iota + 1 // the position is not over its topic
	Read
	MayBeLost // the record may have been taken away before the reader came to it
)

// A Gateway is a name, with its wire.ReaderOf.
type Gateway struct {
	Name   []byte
	Reader uint64
}

// Confirm notes that a gateway's position has risen from one commit number to another, and returns how many commands it has settled.
//
// It does not matter how late that is. An edge tells the log before it gives a notice in place of a permitted payload,
// and a client that does so names the command in unhanded. Format 5 heeds that only for a command with an expiry.
func (t *Table) Confirm(format wire.Format, gateway Gateway, from, to wire.Commit, unhanded wire.Unhanded, judge func(topic []byte, commit wire.Commit) Passage) (settled int) {
	t.awaited.removeWhere(gateway.Reader, func(commit wire.Commit) (remove, more bool) {
		if commit <= from || commit > to {
			return false, true
		}
		p, i := t.find(commit)
		c := p.command
		t.scratch.topic = c.appendTopic(t.scratch.topic[:0], gateway.Name)
		switch passage := judge(t.scratch.topic, commit); {
		case passage == NotCovered:
			return false, true
		case passage == MayBeLost || !t.awaited.listed.provesArrival(commit, to) || (format.Has(rule.FleetSkips) || c.expiry != 0) && unhanded.Has(commit):
			t.setStage(p, i, unknowable)
		default:
			t.setStage(p, i, delivered)
		}
		c.changed = t.now
		settled++
		return true, true
	})
	return settled
}

// Doubts returns the handings after which no confirmation proves a delivery that the table awaits. It changes nothing.
// A history that is lost may have given those gateways notices, which they would confirm just as they do payloads.
func (t *Table) Doubts() (doubts []wire.Handing) {
	for _, p := range t.parts {
		for i, s := range p.stages {
			if s == handed {
				doubts = append(doubts, wire.Handing{Commit: p.commit + wire.Commit(i), Reader: p.reader(i), Unsure: true})
			}
		}
	}
	return doubts
}

// Awaits reports whether Confirm could do anything.
func (t *Table) Awaits() bool { return t.awaited.count > 0 }
