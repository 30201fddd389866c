package topiclog

import (
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// An acceptance says which lost records do not make a named position truncated. Both fields are times of loss, called
// moments (see losses.go). They are 0 when they would make no difference, as for nearly all positions.
type acceptance struct {
	// accepted is wire.Place.Accepted, for the readers that begin at the position.
	accepted wire.Commit
	// spared says that no record above the position had been released by then. That holds for any reader, and
	// makes up for what the ledger forgets when the topics of a wider prefix are deleted.
	spared wire.Commit
}

// startFor returns where a new position starts, given its first reader's place. It also reports
// whether that reader lacks records which it has not agreed to skip.
func (st *State) startFor(prefix []byte, from wire.Place) (start wire.Place, lack logread.Lack) {
	// A read after 0 starts wherever the log does, so a position of 0 would hide
	// records lost to an age or size limit. Commit number 1 is never a record.
	floor, l := &st.retention.floor, st.release.ledger
	if l == nil {
		if floor.truncates(from.After) {
			lack = logread.MayLack
		}
		return wire.Place{After: max(from.After, floor.commit, 1)}, lack
	}
	e := l.prefix(prefix)
	start.After = max(from.After, min(e.oldest-1, l.swept, max(floor.commit, e.released)), 1)
	lastLost := max(e.released, st.discards.Reach(prefix))
	switch {
	case from.After != 0:
		if lastLost > from.After {
			start.Accepted = st.accepted(from.Accepted)
		}
		return start, st.lacks(search{Scope: Scope{prefix: string(prefix)}, after: from.After, floor: none, accepted: start.Accepted})
	case !st.entry.Format.Has(rule.DatedLosses):
		start.Accepted = lastLost // a waiver
	case lastLost != 0:
		start.Accepted = st.release.moment(st.entry.At)
	}
	return start, logread.LacksNone
}

// lostSince reports whether a record of a prefix above a commit number has been released, or
// lies within a discard. The deletion of topics under a wider prefix
// does not count, since it does not show which records were lost.
func (l *ledger) lostSince(prefix []byte, since wire.Commit, discards *logread.Discards) bool {
	if to := l.beneath(prefix); to != 0 && l.at(to).released > since {
		return true
	}
	return discards.Reach(prefix) > since || slices.ContainsFunc(l.forgotten, func(f forgotten) bool {
		return f.released > since && hasPrefix([]byte(f.prefix), string(prefix))
	})
}

// advanceConsumer raises a position to a reader's place.
func (st *State) advanceConsumer(ref flat.Ref, to wire.Place) {
	old, moved := st.consumers.at(ref), st.entry.Time
	was := old.position
	if to.After <= was && old.gateway == "" && st.entry.Format.Has(rule.MovedOnlyByAMove) { // a gateway's time also chooses which position gives way
		moved = old.updated
	}
	st.consumers.advance(ref, to.After, moved)
	c := st.consumers.at(ref)
	defer st.consumers.edit(ref, c)
	if c.position >= c.waived {
		c.waiver = waiver{}
	}
	if c.position >= c.spared {
		c.spared = 0
	}
	if accepted := max(c.accepted, st.accepted(to.Accepted)); accepted != 0 && to.After >= was {
		prefix := []byte(c.prefix)
		if accepted > c.position && (st.discards.Reach(prefix) > c.position || st.highestReleased() > c.position && st.release.ledger.prefix(prefix).released > c.position) {
			c.accepted = accepted
		} else if c.position > was {
			c.accepted = 0
		}
	}
}

// search returns the search for what a position's reader lacks, even if the log still has it.
func (c *consumer) search(a acceptance) search {
	return search{Scope: c.scope(), after: c.position, floor: none, accepted: a.accepted, spared: a.spared, held: c.gateway == ""}
}

// acceptForgottenLosses keeps a position from being taken to lack records just because the ledger is about to forget which topics had them.
func (st *State) acceptForgottenLosses(ref flat.Ref, moment wire.Commit) {
	c := st.consumers.at(ref)
	whatever := c.search(acceptance{spared: c.spared})
	whatever.held = whatever.held && c.accepted == 0
	switch {
	case st.lacks(whatever) == logread.LacksNone:
		c.spared = max(c.spared, moment)
	case st.lacks(c.search(c.acceptance)) == logread.LacksNone && st.discards.ReachBetween([]byte(c.prefix), c.accepted, moment) <= c.position:
		c.accepted = max(c.accepted, moment)
	}
	st.consumers.edit(ref, c)
	st.publishPosition(ref)
}

// truncation returns a test of whether a limit or a discard has released records that a
// position had yet to read, or its Kafka consumer group has lately passed over a loss. Any goroutine may use it.
func (st *State) truncation() func(*consumer) bool {
	floor, l := st.retention.floor, st.release.ledger
	if l == nil {
		return func(c *consumer) bool { return floor.truncates(c.position) }
	}
	forced, passedLoss, ownership := max(l.cut, l.lastDiscard), st.kafkaLosses(), st.host.Ownership()
	return func(c *consumer) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		s := c.search(c.acceptance)
		s.ownership = ownership
		// The ledger may be newer than the position, which only limits and discards can have passed.
		return passedLoss(c) || forced > c.position && l.lacks(s) != logread.LacksNone
	}
}

// A read does not say which name it is of, and clients before format 5 carry only a commit number. So the
// ledger lists the few positions that have accepted losses that a read may not mention, by credential and prefix.

type readerKey struct {
	reader uint64 // see wire.ReaderOf
	prefix string
}

type listedPosition struct {
	consumer flat.Ref
	acceptance
	position, made wire.Commit
	filter         string
	share          wire.Share
	holds          bool        // it has held its records ever since it was made
	discards       wire.Commit // what accepted is for discards. The two differ only before format 5
}

func (c *consumer) reader() uint64 { return wire.ReaderOf(wire.KeyOf(c.owner)) }

// publishPosition brings the ledger's list up to date with a position.
func (st *State) publishPosition(ref flat.Ref) {
	c := st.consumers.at(ref)
	shown := listedPosition{ref, c.acceptance, c.position, max(c.created, wire.MadeInFormat1), c.filter, c.share(), c.gateway == "", c.accepted}
	if !st.entry.Format.Has(rule.DatedLosses) {
		shown.acceptance, shown.discards = c.waiverAsAcceptance(), c.waivedDiscards(&st.discards)
	}
	// The topics that a filter leaves out can be too many to search.
	if shown.acceptance != (acceptance{}) || shown.filter != "" && shown.holds {
		st.listPosition(ref, shown)
	} else {
		st.listPosition(ref)
	}
}

// listPosition replaces what the ledger lists of a position.
func (st *State) listPosition(ref flat.Ref, shown ...listedPosition) {
	l, c := st.release.ledger, st.consumers.at(ref)
	if l == nil || len(l.positions)+len(shown) == 0 {
		return
	}
	key := readerKey{c.reader(), c.prefix}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.positions == nil {
		l.positions = map[readerKey][]listedPosition{}
	}
	l.positions[key] = append(slices.DeleteFunc(l.positions[key], func(p listedPosition) bool { return p.consumer == ref }), shown...)
	if len(l.positions[key]) == 0 {
		delete(l.positions, key)
	}
}

// addPositions completes a read's search from the named positions. It returns what the reader's own has accepted, and whether
// the read begins at one that was made after some records had gone. The caller holds l.mu.
func (l *ledger) addPositions(s *search, read *wire.Fetch, discards *logread.Discards) (accepted wire.Commit, begins bool) {
	for _, p := range l.positions[readerKey{read.Reader, s.prefix}] {
		if read.After < p.position || p.filter != "" && p.filter != s.filter && s.filter != "" || p.share != read.Share {
			continue
		}
		// A reader with a place of its own may have had it from before the position was made.
		own := read.Made == p.made && !read.Resumed
		begins = begins || p.accepted != 0 && read.After == p.position && (own || read.Made == wire.MadeWhenever)
		if !l.hasMoments && l.cut > read.After {
			continue // a limit's loss may be later than the waiver, whatever its records' numbers are
		}
		if own {
			accepted = max(accepted, p.discards)
		}
		// A waiver goes by the records' numbers, so it would also cover what a later discard has released.
		if own && (l.hasMoments || discards.ReachBetween(read.Prefix, p.discards, none) <= read.After) {
			s.accepted = max(s.accepted, p.accepted)
		}
		if own || p.filter == "" {
			s.spared = max(s.spared, p.spared)
			s.held = s.held || p.holds && p.accepted <= s.accepted
		}
	}
	return accepted, begins
}
