package fates

import (
	"encoding/binary"
	"iter"

	"corvale.example/harrowgate/internal/base/flat"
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
	case readerOf(p.name(i)) != r.Reader:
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

// Confirm notes that a gateway's position has risen from one commit number to another, and returns how many commands it has settled.
//
// It does not matter how late that is. An edge tells the log before it gives a notice in place of a permitted payload,
// and a client that does so names the command in unhanded. Format 5 heeds that only for a command with an expiry.
func (t *Table) Confirm(format wire.Format, gateway []byte, from, to wire.Commit, unhanded wire.Unhanded, judge func(topic []byte, commit wire.Commit) Passage) (settled int) {
	var topic []byte
	t.awaited.removeWhere(readerOf(gateway), func(commit wire.Commit) (remove, more bool) {
		if commit <= from || commit > to {
			return false, true
		}
		p, i := t.find(commit)
		c := p.command
		topic = c.appendTopic(topic[:0], gateway)
		switch passage := judge(topic, commit); {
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
				doubts = append(doubts, wire.Handing{Commit: p.commit + wire.Commit(i), Reader: readerOf(p.name(i)), Unsure: true})
			}
		}
	}
	return doubts
}

// Awaits reports whether Confirm could do anything.
func (t *Table) Awaits() bool { return t.awaited.gateways.Len() > 0 }

// awaited lists, for each gateway, the commit numbers of its records that are in the stage handed.
// It is made anew from a checkpoint, so the order of a list differs between replicas.
type awaited struct {
	gateways flat.LRU[chain]
	links    flat.Pool[link]
	listed   listed
	prefetching
}

type chain struct{ first, last flat.Ref }

type link struct {
	commit wire.Commit
	next   flat.Ref
}

func keyOf(reader uint64) (key flat.Key) {
	binary.LittleEndian.PutUint64(key[:], reader)
	binary.LittleEndian.PutUint64(key[8:], flat.Mix(reader, 1))
	return key
}

// of yields one gateway's list.
func (a *awaited) of(reader uint64) iter.Seq[wire.Commit] {
	return func(yield func(wire.Commit) bool) {
		key := keyOf(reader)
		if gateway := a.gateways.Find(&key); gateway != 0 {
			for ref := a.gateways.At(gateway).first; ref != 0 && yield(a.links.At(ref).commit); {
				ref = a.links.At(ref).next
			}
		}
	}
}

func (a *awaited) add(reader uint64, commit wire.Commit) {
	key, ref := keyOf(reader), a.links.Alloc()
	*a.links.Edit(ref) = link{commit: commit}
	if gateway := a.gateways.Find(&key); gateway != 0 {
		c := a.gateways.Edit(gateway)
		a.links.Edit(c.last).next = ref
		c.last = ref
		return
	}
	_, c := a.gateways.Add(&key)
	*c = chain{ref, ref}
}

func (a *awaited) remove(reader uint64, commit wire.Commit) {
	a.removeWhere(reader, func(other wire.Commit) (remove, more bool) { return other == commit, other != commit })
}

func (a *awaited) removeWhere(reader uint64, visit func(wire.Commit) (remove, more bool)) {
	key := keyOf(reader)
	gateway := a.gateways.Find(&key)
	if gateway == 0 {
		return
	}
	c, previous := a.gateways.Edit(gateway), flat.Ref(0)
	for ref, more := c.first, true; ref != 0 && more; {
		var remove bool
		l := *a.links.At(ref)
		if remove, more = visit(l.commit); remove {
			a.unlink(c, previous, ref)
		} else {
			previous = ref
		}
		ref = l.next
	}
	if c.first == 0 {
		a.gateways.Remove(gateway)
	}
}

func (a *awaited) unlink(c *chain, previous, ref flat.Ref) {
	if next := a.links.At(ref).next; previous == 0 {
		c.first = next
	} else {
		a.links.Edit(previous).next = next
	}
	if c.last == ref {
		c.last = previous
	}
	delete(a.listed, a.links.At(ref).commit)
	a.links.Free(ref)
}
