package topiclog

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// A loss is the release or the discard of records. From format 5 on each has a moment, so that a reader who
// says when it began, or last agreed to skip, can be told of just the later ones (wire.Place.Accepted).
//
// A moment is a commit number. Entries without commands use none, but can release records. So the moments of
// losses rise by at least one each time, and run a little ahead of the commit number while the log is idle.
//
// Before format 5 only a discard has a moment, which is its command's commit number. A release of that time came after
// its last record and by ledger.undated. So a reader that began in between is told that it may have missed records.

// A lossMark is the moment of the latest loss among some records, and whether the commit number that is kept
// beside it is exactly that of a lost record. It is 0 before format 5. Later moments have higher marks.
type lossMark uint64

func markLoss(moment wire.Commit, exact bool) lossMark {
	return lossMark(moment)<<1 | lossMark(wire.Flag(exact, 1))
}

// moment returns the mark's moment, given the commit number that is kept beside it.
func (m lossMark) moment(released wire.Commit) wire.Commit { return max(wire.Commit(m>>1), released) }

func (m lossMark) exact() bool { return m&1 != 0 }

// encode writes the mark from format 5 on, as its distance from the commit number that is kept beside it.
func (m lossMark) encode(e *flat.Encoder, format wire.Format, released wire.Commit) {
	switch {
	case !format.Has(rule.DatedLosses) || released == 0:
	case m == 0:
		e.Uint(0)
	default:
		e.Uint(uint64(m-markLoss(released, false)) + 1)
	}
}

func decodeLoss(d *flat.Decoder, format wire.Format, released wire.Commit) lossMark {
	if !format.Has(rule.DatedLosses) || released == 0 {
		return 0
	}
	if distance := d.Uint(); distance != 0 {
		return markLoss(released, false) + lossMark(distance-1)
	}
	return 0
}

// moment returns one that is not before any loss so far, nor before a commit number. The next loss is after it.
func (r *release) moment(commit wire.Commit) wire.Commit {
	if l := r.ledger; l != nil {
		return max(commit, l.lastLoss)
	}
	return commit
}

// markRelease returns the mark of a topic's extent once the sweep has released it through a higher commit number.
func (st *State) markRelease(topic []byte, e extent, through wire.Commit, exact bool, now wire.Commit) lossMark {
	if !st.entry.Format.Has(rule.DatedLosses) {
		return 0
	}
	if discarded := st.discards.When(topic, through); discarded != 0 {
		now = discarded // readers have lacked those records since then
	}
	return markLoss(max(now, through, e.loss.moment(e.released)), exact)
}

// maxSearch bounds the nodes of the ledger that one search looks at, since applying waits for it.
const maxSearch = 1 << 14

// A search asks the ledger whether a reader lacks a record.
type search struct {
	Scope
	after    wire.Commit // the reader has every record through here
	floor    wire.Commit // the log has every record above here
	accepted wire.Commit // losses by this moment do not count
	spared   wire.Commit // see acceptance
	// held says that a named position has kept the records above after from release ever since accepted.
	held bool
	// ownership leaves out the records that another group serves, and so answers for.
	ownership wire.Ownership
	share     wire.Share // of a read

	found logread.Lack
	spent int
}

// lacks runs a search for a logged command. Before format 6 that counts the group's copies of another group's commands.
func (st *State) lacks(s search) logread.Lack {
	if st.entry.Format.Has(rule.LossesOfOwnRecordsOnly) {
		s.ownership = st.host.Ownership()
	}
	return st.release.ledger.lacks(s)
}

// lacks runs a search. The caller holds l.mu, or is the goroutine that applies.
func (l *ledger) lacks(s search) logread.Lack {
	if s.ownership.ServesNone([]byte(s.prefix)) {
		return logread.LacksNone
	}
	if s.accepted != 0 && s.accepted < l.undated {
		s.accepted = 0
		return min(l.lacks(s), logread.MayLack)
	}
	for _, f := range l.forgotten {
		moment, within := f.loss.moment(f.released), s.coversAll(f.prefix)
		if f.overlaps(s.prefix) && moment > s.accepted && f.mayConcern(&s) && (within || moment > s.spared) && !s.ownership.ServesNone([]byte(f.prefix)) {
			// The moment may be of another record than the last. That one was lost after its own commit, though.
			s.note(within && f.loss.exact() && s.accepted < f.released && f.released <= s.floor)
		}
	}
	if top := l.beneath([]byte(s.prefix)); top != 0 {
		s.visit(l, top)
	}
	// Only a limit or a discard takes a record that a position holds.
	if s.spent > maxSearch && (!s.held || l.cut > s.after || l.lastDiscard > max(s.accepted, s.after)) {
		s.note(false)
	}
	return s.found
}

func (s *search) note(sure bool) {
	if s.found = max(s.found, logread.MayLack); sure {
		s.found = logread.Lacks
	}
}

func (s *search) visit(l *ledger, to link) {
	n := l.at(to)
	if s.found == logread.Lacks || n.released <= s.after || n.began > s.floor || n.loss.moment(n.released) <= s.accepted {
		return
	}
	switch s.spent++; {
	case s.spent > maxSearch, s.ownership.ServesNone(l.stem(to)):
	case to&leafLink == 0:
		s.visit(l, n.children[0])
		s.visit(l, n.children[1])
	case s.Covers(l.names.of(n.name)) && !l.authors.excludes(s.share, flat.Ref(to&^leafLink), max(s.after+1, n.began)):
		lastIsGone, firstIsGone := n.loss.exact() && n.released <= s.floor, n.began > max(s.after, s.accepted)
		s.note(lastIsGone || firstIsGone)
	}
}

// stem returns the bytes with which all names beneath a node begin.
func (l *ledger) stem(to link) []byte {
	n := l.at(to)
	if to&leafLink != 0 {
		return l.names.of(n.name)
	}
	return l.names.of(n.name)[:n.bit/bitsPerByte]
}

// accepted returns the moment that a reader's wire.Place.Accepted stands for, given the present one.
// An acceptance without a date may be older than any loss, so it covers none once losses have dates.
func (l *ledger) accepted(said, now wire.Commit) wire.Commit {
	if said == wire.BeforeFormat5 && l.hasMoments {
		return min(1, l.undated)
	}
	return min(said, now)
}

// accepted is ledger.accepted for the running command. In format 5 an acceptance without a date covers all losses of format 4.
func (st *State) accepted(said wire.Commit) wire.Commit {
	l := st.release.ledger
	if said == wire.BeforeFormat5 && st.entry.Format.Has(rule.DatedLosses) && !st.entry.Format.Has(rule.UndatedAcceptanceIsVoid) {
		return l.undated
	}
	return l.accepted(said, st.release.moment(st.entry.At))
}

// Account implements logread.Ledger.
func (l *ledger) Account(read *wire.Fetch, v *logread.View) logread.Account {
	l.mu.Lock()
	defer l.mu.Unlock()
	e, floor := l.prefix(read.Prefix), v.Floor
	a := logread.Account{Released: e.released, Oldest: e.oldest, Newest: e.newest, Now: max(v.Commit, l.lastLoss)}
	s := search{Scope: Scope{string(read.Prefix), string(read.Filter)}, after: read.After, floor: floor, ownership: v.Ownership, share: read.Share}
	if a.Accepted = l.accepted(read.Accepted, a.Now); l.hasMoments || read.Accepted == wire.BeforeFormat5 {
		s.accepted = a.Accepted
	}
	accepted, begins := l.addPositions(&s, read, &v.Discards)
	if a.Accepted = min(max(a.Accepted, accepted), a.Now); read.AcceptsAll() {
		a.Accepted = a.Now
	} else if read.After < floor {
		a.Unaccepted = l.lacks(s)
	}
	s.accepted, s.held = 0, false
	switch {
	case begins: // the position was put after the records that had gone, so that a bare number can stand for it
		s.after, s.floor, s.spared = 0, none, 0
		a.Passed = l.lacks(s)
		if s.filter == "" || v.Discards.Reach(read.Prefix) != 0 { // or else they may all be of topics that its filter leaves out
			a.Passed = max(a.Passed, logread.MayLack)
		}
	case read.After < floor && a.Accepted != 0:
		a.Passed = l.lacks(s)
	}
	return a
}
