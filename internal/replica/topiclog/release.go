package topiclog

import (
	"slices"
	"sort"
	"time"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/limits"
	"corvale.example/harrowgate/internal/replica/logread"
)

// From format 2 on records are released topic by topic. A pass of the sweep
// releases what is older than its bound and has been read by every named
// consumer that covers it, and whatever is older than its cut (but see spared.go). That is final, so
// nothing that happens later can make a released record wanted again.
//
// The log can then go up to the oldest record that remains. If few remain in an
// old stretch, the primary copies them to the end of the log: see kept.go.
type release struct {
	loadsSteps bool // the checkpoint that it is loaded from writes its series as steps
	salvaging  bool // ReleaseRead is running

	ledger *ledger // nil in format 1
	bound  mark    // of the pass that is under way
	cut    mark    // likewise; at or before bound
	past   []mark  // some from below the floor, for the age of kept records
	gaps   recordGaps
	kept   kept

	fit     Fit
	sparing sparing
	givenUp givenUp
	listing listing
}

// The marks below the floor lie no further apart than a pastShare of their age.
const pastShare = 32

// beginReleasing takes over from the floor of format 1.
func (st *State) beginReleasing() {
	floor := st.retention.floor
	l := &ledger{swept: floor.commit, cut: floor.lastRecord}
	l.forget("", floor.lastRecord)
	st.release = release{ledger: l, bound: floor, cut: floor, kept: kept{through: floor.commit}, sparing: sparing{floor.commit, floor.commit}}
	st.retention.sweep = sweep{}
}

// empty reports whether all of a topic's records have been released, from format 2 on.
func (t *topic) empty() bool { return t.first > t.last || t.last == 0 }

// releaseTopics takes the sweep n topics further, and raises the floor. It stops early once it has met about mostNew that the ledger lacks.
func (st *State) releaseTopics(n, mostNew int) {
	s, r := &st.retention.sweep, &st.release
	if s.visited == 0 {
		s.current = sweepResult{through: st.entry.Commit}
		st.beginPass()
		st.beginListing()
	}
	now := st.release.moment(st.entry.Commit) + 1
	var buffer [updateBatch]flat.Ref
	for end := min(s.visited+n, st.topics.slots); s.visited < end && r.ledger.updates.entering < mostNew; {
		due := buffer[:0]
		for s.visited < end && len(due) < len(buffer) {
			if s.visited++; st.concernsSweep(st.topics.pool.At(flat.Ref(s.visited))) {
				due = append(due, flat.Ref(s.visited))
			}
		}
		st.fetchReaders(due)
		for _, ref := range due {
			if unread := st.releaseTopic(ref, now); unread <= s.current.through {
				s.current = sweepResult{through: unread - 1, topic: ref}
			}
		}
	}
	r.ledger.flushInBackground(&st.topics)
	if s.visited == st.topics.slots {
		s.done, s.visited = s.current, 0
		r.ledger.passed(r.bound.commit)
		r.sparing.done = r.cut.commit
		r.givenUp.passed(r.cut.commit)
		if r.listing.done = r.listing.current; r.listing.done > st.Floor() {
			st.release.showGaps()
		}
		r.gaps.ease(st.entry.Time)
		st.forgetDiscards()
		r.kept.through = max(r.kept.through, min(s.done.through, r.bound.commit))
		r.kept.dropBefore(r.ledger.prefix(nil).oldest)
	}
	// A split's child may yet need to copy the log that it has to retain.
	for t := &st.retention; len(t.marks) > 0 && t.marks[0].commit <= r.kept.limit() && !st.host.KeepsLogForSplit(); {
		r.rememberFloor(t.floor, st.entry.Time)
		t.floor, t.marks = t.marks[0], t.marks[1:]
	}
}

// concernsSweep reports whether a visit to a topic could release a record, find an older unread one, or retire a position.
func (st *State) concernsSweep(t *topic) bool {
	return !t.empty() && (t.first <= max(st.release.listsThrough(), st.retention.sweep.current.through) || st.consumers.sharedMQTT > 0)
}

// beginPass sets the bound and the cut of a new pass. Neither ever falls.
func (st *State) beginPass() {
	r, marks, limits := &st.release, st.retention.marks, st.limits.Current()
	raise := func(m *mark, list []mark, count int) {
		if count > 0 && list[count-1].commit > m.commit {
			*m = list[count-1]
		}
	}
	var aged mark
	if limits.MaxAge > 0 && !st.releaseIsFrozen() {
		for _, list := range [][]mark{r.past, {st.retention.floor}, marks} {
			raise(&aged, list, sort.Search(len(list), func(i int) bool { return st.entry.Time-list[i].time < limits.MaxAge }))
		}
	}
	raise(&r.cut, []mark{aged}, 1)
	if most := uint64(st.sizeLimit()); most > 0 && st.RetainedBytes() > most && !st.releaseIsFrozen() {
		raise(&r.cut, marks, min(len(marks), 1+sort.Search(len(marks), func(i int) bool { return st.entry.Bytes-marks[i].bytes <= most })))
	}
	if st.beginSparing(aged.commit); r.cut.lastRecord != r.ledger.cut {
		r.ledger.setCut(r.cut.lastRecord)
	}
	raise(&r.bound, []mark{r.cut}, 1)
	least := st.host.MinAge()
	if st.entry.Format.Has(rule.FullDiskSweepsToHead) && st.host.DiskFull() && least == 0 {
		raise(&r.bound, []mark{{st.entry.Commit, st.entry.LastRecord, st.entry.Bytes, st.entry.Time}}, 1) // the next mark may be minutes away
	}
	raise(&r.bound, marks, sort.Search(len(marks), func(i int) bool {
		return !st.host.DiskFull() && st.entry.Bytes-marks[i].bytes < uint64(limits.KeepBytes) || st.entry.Time-marks[i].time < least
	}))
}

// releaseTopic releases what it can of a topic that is not empty, at a moment. It returns a
// commit number at or before its oldest unread record that is not a kept one.
func (st *State) releaseTopic(ref flat.Ref, now wire.Commit) (unread wire.Commit) {
	r, t := &st.release, *st.topics.pool.At(ref)
	st.retireStale(st.topics.name(ref), min(t.last, r.bound.commit))
	read := st.readThrough(st.topics.name(ref))
	if t.first <= r.listsThrough() {
		e, _ := r.ledger.topic(ref)
		if through := max(min(read, r.bound.commit), st.cutOf(st.topics.name(ref), t.first)); through >= t.first {
			gap := r.gaps.around(ref, through)
			r.gaps.forget(ref, through)
			var exact wire.Commit // the last record that goes, if that is known
			if gap.to > gap.from+1 {
				exact = gap.from
			}
			if t.last <= through {
				gap, exact = recordGap{t.last, t.last + 1}, t.last
			} else if through == r.cut.commit {
				gap.from = min(gap.from, r.cut.lastRecord)
			}
			if t.first <= r.kept.through {
				r.kept.releases++
			}
			if released := min(gap.from, r.bound.lastRecord); released > e.released {
				e.released, e.loss = released, st.markRelease(st.topics.name(ref), e, released, released == exact, now)
			}
			e.began = min(e.began, t.first)
			t.first = gap.to
			st.topics.releaseBelow(ref, gap.to)
		}
		e.oldest, e.newest = t.first, t.last
		if t.empty() {
			e.oldest = none
		}
		r.ledger.stage(&st.topics, ref, e)
	}
	unread = max(t.first, read+1)
	if t.first <= r.kept.through {
		unread = max(unread, r.gaps.around(ref, r.kept.through).to)
	}
	if unread > t.last {
		return none
	}
	return unread
}

// releasable returns about how far a visit would release a topic.
func (st *State) releasable(ref flat.Ref) wire.Commit {
	name := st.topics.name(ref)
	return max(min(st.readThrough(name), st.release.bound.commit), st.cutOf(name, st.topics.pool.At(ref).first))
}

// readThrough returns the commit number through which everyone that a topic is meant
// for has read it, or an operator has discarded it.
func (st *State) readThrough(topic []byte) wire.Commit {
	var read wire.Commit
	unsure := st.follows.told == Unsure && st.entry.Format.Has(rule.UnsureRegisterKeepsRecords) || st.follows.told == Awaited || st.releaseIsFrozen()
	if ref := st.consumers.slowestOn(topic); ref != 0 && !unsure && st.follows.holding(topic, st.entry.Format) == nil {
		if slowest := st.consumers.pool.At(ref); slowest.bits&unscopedFlag == 0 || st.consumers.hasReader(topic) {
			read = slowest.position
		}
	} else if ref == 0 && st.host.Ownership().ServesNone(topic) {
		read = st.entry.Commit
	}
	return max(read, st.discards.Of(topic))
}

// rememberFloor remembers the floor, which is about to rise, if records are kept.
func (r *release) rememberFloor(floor mark, now time.Duration) {
	if len(r.kept.parcels) == 0 {
		r.past = nil
		return
	}
	r.past = append(r.past, floor)
	if len(r.past)%pastShare != 0 {
		return
	}
	var thinned []mark
	for i, m := range r.past {
		if m.commit >= r.kept.parcels[0].First && (len(thinned) == 0 || i == len(r.past)-1 ||
			r.past[i+1].time-thinned[len(thinned)-1].time > (now-r.past[i+1].time)/pastShare) {
			thinned = append(thinned, m)
		}
	}
	r.past = thinned
}

// highestReleased returns a commit number above which no record has been released.
func (st *State) highestReleased() wire.Commit {
	if l := st.release.ledger; l != nil {
		return max(st.Floor(), l.lastReleased(), l.forgotten.widen(noRecords, nil).released)
	}
	return st.Floor()
}

// renumber follows the dropping of some topics of a prefix. was gives the old
// number of each topic that is left, and st.topics is still the old set.
func (st *State) renumber(prefix string, left *topics, was []flat.Ref) {
	r, old := &st.release, st.release.ledger
	l := &ledger{swept: old.swept, cut: old.cut, forgotten: old.forgotten}
	silent := recordGaps{shift: r.gaps.shift, eased: r.gaps.eased}
	var released wire.Commit
	for ref, next := flat.Ref(1), 0; int(ref) <= st.topics.slots; ref++ {
		e, entered := old.topic(ref)
		if next == len(was) || was[next] != ref {
			last := st.topics.pool.At(ref).last
			old.set(&st.topics, ref, extent{began: 1, released: last, oldest: none})
			released = max(released, last)
			continue
		}
		next++
		if entered {
			l.set(left, flat.Ref(next), e)
		}
		for _, v := range r.gaps.byTopic[ref] {
			silent.add(flat.Ref(next), v, 0)
		}
	}
	l.forget(prefix, released)
	r.ledger, r.gaps = l, silent
	r.kept.releases++
	// The new ledger knows less, and must not make a position that has missed nothing look truncated.
	for ref, c := range st.consumers.all() {
		waived := c.waived
		if vague := l.prefix([]byte(c.prefix)).released; vague > c.position && !old.misses(old.prefix([]byte(c.prefix)), c.position, waived) {
			waived = max(waived, vague)
		}
		st.waive(ref, waived)
	}
}

// ReleaseSection is how far records have been released.
//
// The section's fields are varints. A leaf is 0 if its topic is not in the ledger.
//
//	| bound | cut | past marks | swept | forgotten (prefix, released) | leaves | gaps | kept |
//
//	leaf: | 1 | released | began + 1 | oldest + 1 |
//
// From format 5 on a lossMark follows each leaf and each forgotten prefix, and the moments of the last loss and discard end the section.
var ReleaseSection = checkpoint.Section[*State]{Name: "release", Share: 2, Capture: captureRelease, Load: loadRelease}

func captureRelease(st *State) checkpoint.Image {
	r, l := st.release, st.release.ledger
	r.past, r.gaps = slices.Clip(r.past), r.gaps.clone()
	l.await()
	swept, forgotten, leaves := l.swept, l.forgotten, l.leaves.Freeze()
	numbers, format, lastLoss, lastDiscard, undated := checkpoint.SeriesOf(st.entry.Format), st.entry.Format, l.lastLoss, l.lastDiscard, l.undated
	return checkpoint.Image{Release: leaves.Release, Write: func(e *flat.Encoder) {
		r.bound.encode(e)
		r.cut.encode(e)
		encodeMarks(e, r.past)
		e.Uints(uint64(swept), uint64(len(forgotten)))
		for _, f := range forgotten {
			e.Bytes([]byte(f.prefix))
			e.Uint(uint64(f.released))
			f.loss.encode(e, format, f.released)
			f.encodeTopics(e, format)
		}
		e.Uint(uint64(leaves.Last()))
		for _, n := range leaves.Drain() {
			e.Bool(n.name != 0)
			if n.name != 0 {
				numbers.Write(e, n.released, n.began+1, n.oldest+1)
				n.loss.encode(e, format, n.released)
			}
		}
		r.gaps.encode(e)
		r.kept.encode(e)
		if format.Has(rule.DatedLosses) {
			e.Uints(uint64(lastLoss), uint64(lastDiscard), uint64(undated))
		}
	}}
}

// loadRelease leaves to linkRelease what depends on the topics and the positions.
func loadRelease(st *State, d *flat.Decoder) {
	r := &st.release
	r.bound, r.cut, r.past = decodeMark(d), decodeMark(d), decodeMarks(d)
	r.sparing = sparing{r.cut.commit, r.cut.commit}
	l := &ledger{swept: wire.Commit(d.AtMost("the swept commit number", uint64(st.entry.Commit))), cut: r.cut.lastRecord}
	for range d.List("forgotten prefixes", maxForgotten) {
		f := forgotten{prefix: string(checkpoint.Text(d)), released: wire.Commit(d.Uint())}
		f.loss = decodeLoss(d, st.entry.Format, f.released)
		f.decodeTopics(d, st.entry.Format)
		l.forgotten = l.forgotten.with(f)
	}
	numbers := checkpoint.Series{Steps: r.loadsSteps}
	for range d.List("leaves", limits.MaxTopics) {
		if n := l.leaves.Edit(l.leaves.Alloc()); d.Bool() {
			n.name, n.released, n.began, n.oldest = 1, numbers.Read(d), numbers.Read(d)-1, numbers.Read(d)-1
			n.loss = decodeLoss(d, st.entry.Format, n.released)
		}
	}
	r.ledger = l
	r.gaps.decode(d, limits.MaxTopics)
	r.kept.decode(d)
	if l.hasMoments = st.entry.Format.Has(rule.DatedLosses); l.hasMoments {
		l.lastLoss, l.lastDiscard, l.undated = wire.Commit(checkpoint.Bounded(d)), wire.Commit(checkpoint.Bounded(d)), wire.Commit(checkpoint.Bounded(d))
	}
}

func (st *State) linkRelease(d *flat.Decoder) {
	r, last := &st.release, st.release.ledger.leaves.Last()
	for ref := range r.gaps.byTopic {
		last = max(last, ref)
	}
	if int(last) > st.topics.slots {
		d.Fail("the sweep knows of topic %d, and there are %d", last, st.topics.slots)
		return
	}
	r.ledger.build(&st.topics)
	c := &st.consumers
	for ref := flat.Ref(1); ref <= c.pool.Last(); ref++ {
		if p := c.pool.At(ref); p.extra() != 0 || p.bits&ofGatewayFlag == 0 { // the ledger lists no other
			st.publishPosition(ref)
		}
	}
}

var _ logread.Ledger = (*ledger)(nil)

// releaseIsFrozen reports whether no record may be released, because the group has gone back in time.
func (st *State) releaseIsFrozen() bool {
	return st.lineage.Frozen() && (!st.release.salvaging || st.lineage.Summary().PutBack.Seen != 0)
}
