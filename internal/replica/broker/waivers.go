package broker

import (
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// Before format 5, a position had a waiver in place of an acceptance. This file keeps the waivers up
// to date while such a log is applied.

// A waiver lets a position's reader pass over lost records, up to a commit number, without being truncated.
type waiver struct {
	waived wire.Commit
	opened wire.Commit // where the position was made, if it follows a deleted one; or else 0
}

// waiverAsAcceptance withdraws the part of a waiver that excuses records from after the position was made.
// What that part says of deleted topics stays, unless another position's reader could be misled by it.
func (c *consumer) waiverAsAcceptance() acceptance {
	if c.opened != 0 {
		return acceptance{accepted: min(c.waived, c.created)}
	}
	return acceptance{accepted: min(c.waived, c.created), spared: c.waived}
}

// waivedDiscards returns a moment by which every discard that lies ahead of a position is one that its waiver was given for.
func (b *Broker) waivedDiscards(c *consumer) wire.Commit {
	if c.waived == 0 {
		return 0
	}
	moment := c.created
	for _, d := range b.discards.List {
		if lost := (forgotten{prefix: d.Prefix}); d.Through > c.waived && lost.overlaps(c.prefix) {
			moment = min(moment, d.At-1)
		}
	}
	return moment
}

// replaceWaivers runs on leaving format 4. A position whose waiver covers all that it lacks accepts every loss so far.
func (b *Broker) replaceWaivers() {
	l := b.release.ledger
	var undated wire.Commit
	if l.prefix(nil).released != 0 || len(b.discards.List) > 0 {
		undated = b.entry.Commit + 1
	}
	for _, ref := range l.allPositions() {
		c := b.consumers.at(ref)
		if old := c.waiverAsAcceptance(); l.cut <= c.position {
			c.acceptance = acceptance{b.waivedDiscards(c), old.spared}
			if c.waived != 0 && l.lacks(c.search(old)) == logread.LacksNone && b.discards.ReachBetween([]byte(c.prefix), c.accepted, none) <= c.position {
				c.accepted = undated
			}
		}
		c.waiver = waiver{}
		b.consumers.edit(ref, c)
		b.showPosition(ref)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hasMoments, l.undated, l.lastLoss = true, undated, undated
}

// withdrawUndatedAcceptances runs on entering format 6. It takes back what replaceWaivers granted, if lost records may lie ahead of the position.
// A discard may have taken those after the waiver was given, and a swept discard looks like any release.
func (b *Broker) withdrawUndatedAcceptances() {
	l := b.release.ledger
	if l.undated == 0 {
		return
	}
	for _, ref := range l.allPositions() {
		c := b.consumers.at(ref)
		if c.accepted == l.undated && c.created < l.undated && b.lacks(c.search(acceptance{spared: c.spared})) != logread.LacksNone {
			c.accepted = c.created
			b.consumers.edit(ref, c)
			b.showPosition(ref)
		}
	}
}

func (l *ledger) allPositions() (refs []flat.Ref) {
	for _, list := range l.positions {
		for _, p := range list {
			refs = append(refs, p.consumer)
		}
	}
	return refs
}

// following returns a hash of a position's credential and prefix.
func (c *consumer) following() uint64 {
	return flat.Mix(xxh3.HashString(c.owner), xxh3.HashString(c.prefix))
}

// firstWaiver returns that of a position which is being made.
func (b *Broker) firstWaiver(c *consumer, through wire.Commit) waiver {
	if through != 0 && slices.Contains(b.changes.abandoned, c.following()) {
		return waiver{through, c.position}
	}
	return waiver{waived: through}
}

// waive gives a position a waiver, or with 0 takes it away.
func (b *Broker) waive(ref flat.Ref, through wire.Commit) {
	b.consumers.change(ref, func(c *consumer) { c.waived = through })
	b.showPosition(ref)
}

// misses reports whether a record of e above after has been released, other than those that a waiver covers.
func (l *ledger) misses(e extent, after, waived wire.Commit) bool {
	return e.released > after && (e.released > waived || l.cut > after)
}

// reopened notes, before format 4, that an open has been answered with a position that was there already.
func (b *Broker) reopened(ref flat.Ref) {
	if c := b.consumers.at(ref); b.entry.Format < wire.Format4 && c.opened != 0 && c.waived != 0 {
		c.opened = c.position
		b.consumers.edit(ref, c)
	}
}

// waiveDiscard is format 3's rule that a consumer of more than the discarded prefix goes on with the rest.
func (b *Broker) waiveDiscard(d logread.Discard) {
	ledger := b.release.ledger
	for length := range len(d.Prefix) {
		wider := []byte(d.Prefix[:length])
		for _, ref := range b.consumers.followers(string(wider)) {
			c := b.consumers.at(ref)
			if c.position < d.Through && !ledger.misses(ledger.prefix(wider), c.position, c.waived) {
				b.waive(ref, max(c.waived, d.Through))
			}
		}
	}
}

// waiveDeletion gives a position that has missed nothing a waiver for what the ledger is about to forget.
func (b *Broker) waiveDeletion(ref flat.Ref, vaguer forgottenList) {
	l, c := b.release.ledger, b.consumers.at(ref)
	prefix := []byte(c.prefix)
	if exact := l.prefix(prefix); !l.misses(exact, c.position, c.waived) && !b.missesDiscarded(c) {
		b.waive(ref, max(c.waived, vaguer.widen(exact, prefix).released))
	}
}

// missesDiscarded reports whether a position may have yet to pass a discarded record of a topic that
// stays. The ledger shows that as released only when the sweep has come to it. Format 3 did not look.
func (b *Broker) missesDiscarded(c *consumer) bool {
	l, passed, reach := b.release.ledger, max(c.position, c.waived), b.discards.Reach([]byte(c.prefix))
	var within func(to link) bool
	within = func(to link) bool {
		switch n := l.at(to); {
		case n.oldest > reach:
			return false
		case to&leafLink == 0:
			return within(n.children[0]) || within(n.children[1])
		default:
			ref := flat.Ref(to &^ leafLink)
			through := b.discards.Of(b.topics.name(ref))
			return n.oldest <= through && b.release.silences.around(ref, through).from > passed
		}
	}
	top := l.beneath([]byte(c.prefix))
	return b.entry.Format >= wire.Format4 && reach > passed && top != 0 && within(top)
}
