package broker

import (
	"slices"
	"sort"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
	"corvale.example/harrowgate/internal/replica/logread"
)

// From format 2 on records are released topic by topic. A pass of the sweep
// releases what is older than its bound and has been read by every named
// consumer that covers it, and whatever is older than its cut. That is final, so
// nothing that happens later can make a released record wanted again.
//
// The log can then go up to the oldest record that remains. If few remain in an
// old stretch, the primary copies them to the end of the log: see kept.go.
type release struct {
	loadsSteps bool // the checkpoint that it is loaded from has stepsFlag
	salvaging  bool // ReleaseRead is running

	ledger   *ledger // nil in format 1
	bound    mark    // of the pass that is under way
	cut      mark    // likewise; at or before bound
	past     []mark  // some from below the floor, for the age of kept records
	silences silences
	kept     kept
}

// The marks below the floor lie no further apart than a pastShare of their age.
const pastShare = 32

// beginReleasing takes over from the floor of format 1.
func (b *Broker) beginReleasing() {
	floor := b.retention.floor
	l := &ledger{swept: floor.commit, cut: floor.lastRecord}
	l.forget("", floor.lastRecord)
	b.release = release{ledger: l, bound: floor, cut: floor, kept: kept{through: floor.commit}}
	b.retention.sweep = sweep{}
}

// noteRecord is told of a record before its topic is.
func (b *Broker) noteRecord(ref flat.Ref, t *topic, at wire.Commit) {
	switch s, since := &b.release.silences, (silence{t.last, at}); {
	case b.release.ledger == nil:
		if t.last <= b.retention.floor.commit {
			t.first = at
		}
	case t.empty():
		t.first = at
	case s.long(since):
		s.add(ref, since, b.release.kept.through)
	}
}

// empty reports whether all of a topic's records have been released, from format 2 on.
func (t *topic) empty() bool { return t.first > t.last || t.last == 0 }

// releaseTopics takes the sweep n topics further, and raises the floor. It stops early once it has met about mostNew that the ledger lacks.
func (b *Broker) releaseTopics(n, mostNew int) {
	s, r := &b.retention.sweep, &b.release
	if s.visited == 0 {
		s.current = finding{through: b.entry.Commit}
		b.aim()
	}
	now := b.moment(b.entry.Commit) + 1
	var buffer [updateBatch]flat.Ref
	for end := min(s.visited+n, b.topics.slots); s.visited < end && r.ledger.updates.entering < mostNew; {
		due := buffer[:0]
		for s.visited < end && len(due) < len(buffer) {
			if s.visited++; b.concernsSweep(b.topics.pool.At(flat.Ref(s.visited))) {
				due = append(due, flat.Ref(s.visited))
			}
		}
		b.fetchReaders(due)
		for _, ref := range due {
			if unread := b.releaseTopic(ref, now); unread <= s.current.through {
				s.current = finding{through: unread - 1, topic: ref}
			}
		}
	}
	r.ledger.flushAside(&b.topics)
	if s.visited == b.topics.slots {
		s.done, s.visited = s.current, 0
		r.ledger.passed(r.bound.commit)
		r.silences.ease(b.entry.Time)
		b.forgetDiscards()
		r.kept.through = max(r.kept.through, min(s.done.through, r.bound.commit))
		r.kept.dropBefore(r.ledger.prefix(nil).oldest)
	}
	// A split's child may yet need to copy the log that it has to retain.
	for t := &b.retention; len(t.marks) > 0 && t.marks[0].commit <= r.kept.limit() && !b.lineups.Branched(); {
		b.passFloor()
		t.floor, t.marks = t.marks[0], t.marks[1:]
	}
}

// concernsSweep reports whether a visit to a topic could release a record, find an older unread one, or retire a position.
func (b *Broker) concernsSweep(t *topic) bool {
	return !t.empty() && (t.first <= max(b.release.bound.commit, b.retention.sweep.current.through) || b.consumers.sharedMQTT > 0)
}

// aim sets the bound and the cut of a new pass. Neither ever falls.
func (b *Broker) aim() {
	r, marks, limits := &b.release, b.retention.marks, b.limits.Current()
	raise := func(m *mark, list []mark, count int) {
		if count > 0 && list[count-1].commit > m.commit {
			*m = list[count-1]
		}
	}
	if limits.MaxAge > 0 && !b.releaseIsFrozen() {
		for _, list := range [][]mark{r.past, {b.retention.floor}, marks} {
			raise(&r.cut, list, sort.Search(len(list), func(i int) bool { return b.entry.Time-list[i].time < limits.MaxAge }))
		}
	}
	if most := uint64(limits.MaxBytes); most > 0 && b.retained() > most && !b.releaseIsFrozen() {
		raise(&r.cut, marks, min(len(marks), 1+sort.Search(len(marks), func(i int) bool { return b.entry.Bytes-marks[i].bytes <= most })))
	}
	if r.cut.lastRecord != r.ledger.cut {
		r.ledger.setCut(r.cut.lastRecord)
	}
	raise(&r.bound, []mark{r.cut}, 1)
	least := b.Shared().MinAge()
	if b.entry.Format >= wire.Format3 && b.table.Frozen() && least == 0 {
		raise(&r.bound, []mark{{b.entry.Commit, b.entry.LastRecord, b.entry.Bytes, b.entry.Time}}, 1) // the next mark may be minutes away
	}
	raise(&r.bound, marks, sort.Search(len(marks), func(i int) bool {
		return !b.table.Frozen() && b.entry.Bytes-marks[i].bytes < uint64(limits.KeepBytes) || b.entry.Time-marks[i].time < least
	}))
}

// releaseTopic releases what it can of a topic that is not empty, at a moment. It returns a
// commit number at or before its oldest unread record that is not a kept one.
func (b *Broker) releaseTopic(ref flat.Ref, now wire.Commit) (unread wire.Commit) {
	r, t := &b.release, *b.topics.pool.At(ref)
	b.retireStale(b.topics.name(ref), min(t.last, r.bound.commit))
	read := b.readThrough(b.topics.name(ref))
	if t.first <= r.bound.commit {
		e, _ := r.ledger.topic(ref)
		if through := max(min(read, r.bound.commit), r.cut.commit); through >= t.first {
			gap := r.silences.around(ref, through)
			r.silences.forget(ref, through)
			var exact wire.Commit // the last record that goes, if that is known
			if gap.to > gap.from+1 {
				exact = gap.from
			}
			if t.last <= through {
				gap, exact = silence{t.last, t.last + 1}, t.last
			} else if through == r.cut.commit {
				gap.from = min(gap.from, r.cut.lastRecord)
			}
			if t.first <= r.kept.through {
				r.kept.releases++
			}
			if released := min(gap.from, r.bound.lastRecord); released > e.released {
				e.released, e.loss = released, b.markRelease(b.topics.name(ref), e, released, released == exact, now)
			}
			e.began = min(e.began, t.first)
			t.first, b.topics.pool.Edit(ref).first = gap.to, gap.to
		}
		e.oldest, e.newest = t.first, t.last
		if t.empty() {
			e.oldest = none
		}
		r.ledger.stage(&b.topics, ref, e)
	}
	unread = max(t.first, read+1)
	if t.first <= r.kept.through {
		unread = max(unread, r.silences.around(ref, r.kept.through).to)
	}
	if unread > t.last {
		return none
	}
	return unread
}

// readThrough returns the commit number through which everyone that a topic is meant
// for has read it, or an operator has discarded it.
func (b *Broker) readThrough(topic []byte) wire.Commit {
	var read wire.Commit
	unsure := b.follows.told == Unsure && b.entry.Format >= wire.Format4 || b.follows.told == Awaited || b.releaseIsFrozen()
	if ref := b.consumers.slowestOn(topic); ref != 0 && !unsure && b.follows.holding(topic, b.entry.Format) == nil {
		if slowest := b.consumers.pool.At(ref); slowest.bits&unscopedFlag == 0 || b.consumers.hasReader(topic) {
			read = slowest.position
		}
	} else if ref == 0 && b.splits.ServesNone(topic) {
		read = b.entry.Commit
	}
	return max(read, b.discards.Of(topic))
}

// passFloor remembers the floor, which is about to rise, if records are kept.
func (b *Broker) passFloor() {
	r := &b.release
	if len(r.kept.parcels) == 0 {
		r.past = nil
		return
	}
	r.past = append(r.past, b.retention.floor)
	if len(r.past)%pastShare != 0 {
		return
	}
	var thinned []mark
	for i, m := range r.past {
		if m.commit >= r.kept.parcels[0].First && (len(thinned) == 0 || i == len(r.past)-1 ||
			r.past[i+1].time-thinned[len(thinned)-1].time > (b.entry.Time-r.past[i+1].time)/pastShare) {
			thinned = append(thinned, m)
		}
	}
	r.past = thinned
}

// gone returns a commit number above which no record has been released.
func (b *Broker) gone() wire.Commit {
	if l := b.release.ledger; l != nil {
		return max(b.Floor(), l.lastReleased(), l.forgotten.widen(noRecords, nil).released)
	}
	return b.Floor()
}

// renumber follows the dropping of some topics of a prefix. was gives the old
// number of each topic that is left, and b.topics is still the old set.
func (b *Broker) renumber(prefix string, left *topics, was []flat.Ref) {
	r, old := &b.release, b.release.ledger
	l := &ledger{swept: old.swept, cut: old.cut, forgotten: old.forgotten}
	silent := silences{shift: r.silences.shift, eased: r.silences.eased}
	var released wire.Commit
	for ref, next := flat.Ref(1), 0; int(ref) <= b.topics.slots; ref++ {
		e, entered := old.topic(ref)
		if next == len(was) || was[next] != ref {
			last := b.topics.pool.At(ref).last
			old.set(&b.topics, ref, extent{began: 1, released: last, oldest: none})
			released = max(released, last)
			continue
		}
		next++
		if entered {
			l.set(left, flat.Ref(next), e)
		}
		for _, v := range r.silences.byTopic[ref] {
			silent.add(flat.Ref(next), v, 0)
		}
	}
	l.forget(prefix, released)
	r.ledger, r.silences = l, silent
	r.kept.releases++
	// The new ledger is vaguer. A position that has missed nothing must not suffer for that.
	for ref, c := range b.consumers.all() {
		waived := c.waived
		if vague := l.prefix([]byte(c.prefix)).released; vague > c.position && !old.misses(old.prefix([]byte(c.prefix)), c.position, waived) {
			waived = max(waived, vague)
		}
		b.waive(ref, waived)
	}
}

// The section's fields are varints. A leaf is 0 if its topic is not in the ledger.
//
//	| bound | cut | past marks | swept | forgotten (prefix, released) | leaves | silences | kept |
//
//	leaf: | 1 | released | began + 1 | oldest + 1 |
//
// From format 5 on a lossMark follows each leaf and each forgotten prefix, and the moments of the last loss and discard end the section.
var releaseSection = section{Name: "release", Share: 2, Capture: captureRelease, Load: loadRelease}

func captureRelease(b *Broker) checkpoint.Image {
	r, l := b.release, b.release.ledger
	r.past, r.silences = slices.Clip(r.past), r.silences.clone()
	l.await()
	swept, forgotten, leaves := l.swept, l.forgotten, l.leaves.Freeze()
	numbers, format, lastLoss, lastDiscard, undated := checkpoint.SeriesOf(b.entry.Format), b.entry.Format, l.lastLoss, l.lastDiscard, l.undated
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
		r.silences.encode(e)
		r.kept.encode(e)
		if format >= wire.Format5 {
			e.Uints(uint64(lastLoss), uint64(lastDiscard), uint64(undated))
		}
	}}
}

// loadRelease leaves to linkRelease what depends on the topics and the positions.
func loadRelease(b *Broker, d *flat.Decoder) {
	r := &b.release
	r.bound, r.cut, r.past = decodeMark(d), decodeMark(d), decodeMarks(d)
	l := &ledger{swept: wire.Commit(d.AtMost("the swept commit number", uint64(b.entry.Commit))), cut: r.cut.lastRecord}
	for range d.List("forgotten prefixes", maxForgotten) {
		f := forgotten{prefix: string(checkpoint.Text(d)), released: wire.Commit(d.Uint())}
		f.loss = decodeLoss(d, b.entry.Format, f.released)
		f.decodeTopics(d, b.entry.Format)
		l.forgotten = l.forgotten.with(f)
	}
	numbers := checkpoint.Series{Steps: r.loadsSteps}
	for range d.List("leaves", MaxTopics) {
		if n := l.leaves.Edit(l.leaves.Alloc()); d.Bool() {
			n.name, n.released, n.began, n.oldest = 1, numbers.Read(d), numbers.Read(d)-1, numbers.Read(d)-1
			n.loss = decodeLoss(d, b.entry.Format, n.released)
		}
	}
	r.ledger = l
	r.silences.decode(d, MaxTopics)
	r.kept.decode(d)
	if l.hasMoments = b.entry.Format >= wire.Format5; l.hasMoments {
		l.lastLoss, l.lastDiscard, l.undated = wire.Commit(checkpoint.Bounded(d)), wire.Commit(checkpoint.Bounded(d)), wire.Commit(checkpoint.Bounded(d))
	}
}

func (b *Broker) linkRelease(d *flat.Decoder) {
	r, last := &b.release, b.release.ledger.leaves.Last()
	for ref := range r.silences.byTopic {
		last = max(last, ref)
	}
	if int(last) > b.topics.slots {
		d.Fail("the sweep knows of topic %d, and there are %d", last, b.topics.slots)
		return
	}
	r.ledger.build(&b.topics)
	c := &b.consumers
	for ref := flat.Ref(1); ref <= c.pool.Last(); ref++ {
		if p := c.pool.At(ref); p.extra() != 0 || p.bits&ofGatewayFlag == 0 { // the ledger lists no other
			b.showPosition(ref)
		}
	}
}

var _ logread.Ledger = (*ledger)(nil)

// releaseIsFrozen reports whether no record may be released, because the group has gone back in time.
func (b *Broker) releaseIsFrozen() bool {
	return b.lineage.Frozen() && (!b.release.salvaging || b.lineage.Summary().PutBack.Seen != 0)
}
