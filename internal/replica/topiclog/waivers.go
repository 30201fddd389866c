package topiclog

import (
	"slices"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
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

// waiverAsAcceptance withdraws the part of a waiver that covers records from after the position was made.
// What that part says of deleted topics stays, unless another position's reader could be misled by it.
func (c *consumer) waiverAsAcceptance() acceptance {
	if c.opened != 0 {
		return acceptance{accepted: min(c.waived, c.created)}
	}
	return acceptance{accepted: min(c.waived, c.created), spared: c.waived}
}

// waivedDiscards returns a moment by which every discard that lies ahead of a position is one that its waiver was given for.
func (c *consumer) waivedDiscards(discards *logread.Discards) wire.Commit {
	if c.waived == 0 {
		return 0
	}
	moment := c.created
	for _, d := range discards.List {
		if lost := (forgotten{prefix: d.Prefix}); d.Through > c.waived && lost.overlaps(c.prefix) {
			moment = min(moment, d.At-1)
		}
	}
	return moment
}

// replaceWaivers runs on leaving format 4. A position whose waiver covers all that it lacks accepts every loss so far.
func (st *State) replaceWaivers() {
	l := st.release.ledger
	var undated wire.Commit
	if l.prefix(nil).released != 0 || len(st.discards.List) > 0 {
		undated = st.entry.Commit + 1
	}
	for _, ref := range l.allPositions() {
		c := st.consumers.at(ref)
		if old := c.waiverAsAcceptance(); l.cut <= c.position {
			c.acceptance = acceptance{c.waivedDiscards(&st.discards), old.spared}
			if c.waived != 0 && l.lacks(c.search(old)) == logread.LacksNone && st.discards.ReachBetween([]byte(c.prefix), c.accepted, none) <= c.position {
				c.accepted = undated
			}
		}
		c.waiver = waiver{}
		st.consumers.edit(ref, c)
		st.publishPosition(ref)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hasMoments, l.undated, l.lastLoss = true, undated, undated
}

// withdrawUndatedAcceptances runs on entering format 6. It takes back what replaceWaivers granted, if lost records may lie ahead of the position.
// A discard may have taken those after the waiver was given, and a swept discard looks like any release.
func (st *State) withdrawUndatedAcceptances() {
	l := st.release.ledger
	if l.undated == 0 {
		return
	}
	for _, ref := range l.allPositions() {
		c := st.consumers.at(ref)
		if c.accepted == l.undated && c.created < l.undated && st.lacks(c.search(acceptance{spared: c.spared})) != logread.LacksNone {
			c.accepted = c.created
			st.consumers.edit(ref, c)
			st.publishPosition(ref)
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

// ownerAndPrefix returns a hash of a position's credential and prefix.
func (c *consumer) ownerAndPrefix() uint64 {
	return flat.Mix(xxh3.HashString(c.owner), xxh3.HashString(c.prefix))
}

// firstWaiver returns that of a position which is being made.
func (ch *changes) firstWaiver(c *consumer, through wire.Commit) waiver {
	if through != 0 && slices.Contains(ch.abandoned, c.ownerAndPrefix()) {
		return waiver{through, c.position}
	}
	return waiver{waived: through}
}

// waive gives a position a waiver, or with 0 takes it away.
func (st *State) waive(ref flat.Ref, through wire.Commit) {
	st.consumers.change(ref, func(c *consumer) { c.waived = through })
	st.publishPosition(ref)
}

// misses reports whether a record of e above after has been released, other than those that a waiver covers.
func (l *ledger) misses(e extent, after, waived wire.Commit) bool {
	return e.released > after && (e.released > waived || l.cut > after)
}

// reopened notes, before format 4, that an open has been answered with a position that was there already.
func (st *State) reopened(ref flat.Ref) {
	if c := st.consumers.at(ref); !st.entry.Format.Has(rule.ReopenKeepsWaiver) && c.opened != 0 && c.waived != 0 {
		c.opened = c.position
		st.consumers.edit(ref, c)
	}
}

// waiveDiscard is format 3's rule that a consumer of more than the discarded prefix goes on with the rest.
func (st *State) waiveDiscard(d logread.Discard) {
	ledger := st.release.ledger
	for length := range len(d.Prefix) {
		wider := []byte(d.Prefix[:length])
		for _, ref := range st.consumers.unfilteredOn(string(wider)) {
			c := st.consumers.at(ref)
			if c.position < d.Through && !ledger.misses(ledger.prefix(wider), c.position, c.waived) {
				st.waive(ref, max(c.waived, d.Through))
			}
		}
	}
}

// waiveDeletion gives a position that has missed nothing a waiver for what the ledger is about to forget.
func (st *State) waiveDeletion(ref flat.Ref, remembered forgottenList) {
	l, c := st.release.ledger, st.consumers.at(ref)
	prefix := []byte(c.prefix)
	if exact := l.prefix(prefix); !l.misses(exact, c.position, c.waived) && !st.missesDiscarded(c) {
		st.waive(ref, max(c.waived, remembered.widen(exact, prefix).released))
	}
}

// missesDiscarded reports whether a position may have yet to pass a discarded record of a topic that
// stays. The ledger shows that as released only when the sweep has come to it. Format 3 did not look.
func (st *State) missesDiscarded(c *consumer) bool {
	l, passed, reach := st.release.ledger, max(c.position, c.waived), st.discards.Reach([]byte(c.prefix))
	var within func(to link) bool
	within = func(to link) bool {
		switch n := l.at(to); {
		case n.oldest > reach:
			return false
		case to&leafLink == 0:
			return within(n.children[0]) || within(n.children[1])
		default:
			ref := flat.Ref(to &^ leafLink)
			through := st.discards.Of(st.topics.name(ref))
			return n.oldest <= through && st.release.gaps.around(ref, through).from > passed
		}
	}
	top := l.beneath([]byte(c.prefix))
	return st.entry.Format.Has(rule.DiscardsTruncate) && reach > passed && top != 0 && within(top)
}
