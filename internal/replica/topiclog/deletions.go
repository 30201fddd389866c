package topiclog

import (
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// From format 3 on, the topics of a prefix are deleted a few with each entry, so that no
// write waits for it. A deletion goes over all topics twice. The first pass releases those
// that are to go, and finds their last record. The ledger then remembers that for the
// prefix as a whole, and the second pass removes them. One that is written to meanwhile stays.
type deletion struct {
	prefix      string
	discard     bool        // topics with retained records go too
	through     wire.Commit // no topic goes that has a later record
	released    wire.Commit // the last record of those found so far
	loss        lossMark    // goes with released
	removing    bool        // it is in its second pass
	visited     int         // topics, in this pass
	shelvesDone int         // shelves of positions, between the passes
}

const (
	// One step looks at deletionStep topics, and one that is to go counts as deletedTopicCost of them.
	// So does a position that must be spared, and any other counts as positionCost.
	// An entry that has commands takes an eighth of a step.
	deletionStep     = 1 << 15
	deletedTopicCost = 64
	positionCost     = 4
	maxDeletions     = 64
)

// MaxDeletedPerEntry is about the most topics that one entry deletes.
const MaxDeletedPerEntry = deletionStep / deletedTopicCost

// ErrTooManyDeletions is why a deletion of topics did not begin.
var ErrTooManyDeletions = errors.New("too many deletions of topics are under way; try again in a few seconds")

// Deleting reports whether a deletion of topics is under way. It goes on only with further entries.
func (st *State) Deleting() bool { return len(st.deletions) > 0 }

// beginDeletion deletes the topics that begin with prefix, but for those written to since
// the operator looked and, unless discard is set, those with retained records.
func (st *State) beginDeletion(prefix string, discard bool) error {
	if len(st.deletions) == maxDeletions {
		return ErrTooManyDeletions
	}
	d := deletion{prefix: prefix, discard: discard, through: st.Floor()}
	if discard {
		if err := st.discard(prefix); err != nil {
			return err
		}
		d.through = st.entry.At
	}
	if st.entry.Unseen(d.through) {
		d.through = st.entry.Command.Heard
	}
	st.deletions = append(st.deletions, d)
	st.workOnDeletions(deletionStep)
	return nil
}

// workOnDeletions does about so much work on the oldest deletions.
func (st *State) workOnDeletions(work int) {
	for ; work > 0 && len(st.deletions) > 0; work-- {
		d := &st.deletions[0]
		switch {
		case d.visited < st.topics.slots:
			d.visited++
			if st.visitToDelete(d, flat.Ref(d.visited)) {
				work -= deletedTopicCost
			}
		case !d.removing && d.released != 0:
			work = st.forgetPrefix(d, work)
		default:
			st.entry.Fold(uint64(st.topics.len()), uint64(d.released))
			st.deletions = slices.Delete(st.deletions, 0, 1)
		}
	}
}

// visitToDelete reports whether the topic is one of those that go.
func (st *State) visitToDelete(d *deletion, ref flat.Ref) bool {
	r, t := &st.release, *st.topics.pool.At(ref)
	if t.name != 0 && t.last > d.through && !d.removing && st.entry.Format.Has(rule.DiscardsTruncate) && !st.entry.Format.Has(rule.DatedLosses) && t.first <= st.discards.Of(st.topics.name(ref)) {
		e, _ := r.ledger.topic(ref) // it stays, and missesDiscarded must find it
		e.oldest, e.newest = t.first, t.last
		r.ledger.set(&st.topics, ref, e)
	}
	if t.name == 0 || t.last > d.through || !t.empty() && (d.removing || !d.discard) || !hasPrefix(st.topics.name(ref), d.prefix) {
		return false
	}
	if d.removing {
		r.ledger.listDeleted(d, st.topics.name(ref), t.last)
		r.ledger.remove(ref)
		st.topics.remove(ref)
		st.retention.sweep.forget(ref)
		return true
	}
	if t.first <= r.kept.through {
		r.kept.releases++
	}
	r.gaps.forget(ref, t.last)
	e, _ := r.ledger.topic(ref)
	if !t.empty() {
		e.loss = st.markRelease(st.topics.name(ref), e, t.last, true, st.release.moment(st.entry.Commit)+1)
	} else if st.entry.Format.Has(rule.DatedLosses) {
		e.loss = markLoss(e.loss.moment(t.last), true)
	}
	st.topics.releaseBelow(ref, t.last+1)
	d.released, d.loss = max(d.released, t.last), max(d.loss, e.loss)
	if d.loss != 0 {
		d.loss = max(d.loss, markLoss(d.released, true)) // a topic that was found before format 5 has no mark
	}
	r.ledger.set(&st.topics, ref, extent{began: 1, released: t.last, oldest: none, newest: t.last, loss: e.loss})
	return true
}

func (s *sweep) forget(ref flat.Ref) {
	for _, f := range []*sweepResult{&s.done, &s.current} {
		if f.topic == ref {
			f.topic = 0
		}
	}
}

// forgetPrefix has the ledger remember only that some topics of a prefix were released up to a
// commit number. A position on a narrower prefix could then look truncated though it has
// missed nothing. So it first marks such positions, shelf by shelf, as far as work allows.
// It returns the work that is left.
func (st *State) forgetPrefix(d *deletion, work int) int {
	l := st.release.ledger
	remembered, changed := d.withDeletedPrefix(l)
	narrower := slices.ContainsFunc(st.consumers.lengths.counts[min(len(d.prefix), wire.MaxTopic)+1:], func(count int32) bool { return count > 0 })
	for ; (narrower || len(changed) > 1) && d.shelvesDone < len(st.consumers.shelves); d.shelvesDone++ {
		if work <= 0 {
			return 0
		}
		for _, ref := range st.consumers.shelves[d.shelvesDone] {
			work -= positionCost
			if st.markNotTruncated(ref, remembered, changed) {
				work -= deletedTopicCost
			}
		}
	}
	d.through, d.removing, d.visited, d.shelvesDone = d.released, true, 0, 0
	remembered[len(remembered)-1].listed = st.entry.Format.Has(rule.ListedDeletions)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forgotten = remembered
	return work
}

// withDeletedPrefix returns what the ledger is to remember in the end, and those items of it that are new.
func (d *deletion) withDeletedPrefix(l *ledger) (all, changed forgottenList) {
	all = l.forgotten.with(forgotten{prefix: d.prefix, released: d.released, loss: d.loss})
	changed = forgottenList{all[len(all)-1]}
	if merged := len(all) == len(l.forgotten); merged {
		changed = append(changed, all[0])
	}
	return all, changed
}

// markNotTruncated records that a position has missed nothing, if that is so, before the ledger
// forgets which deleted topics had which records. Its reader would otherwise be told that
// it may have missed some. It reports whether the deletion concerned the position at all.
func (st *State) markNotTruncated(ref flat.Ref, remembered, changed forgottenList) bool {
	c := st.consumers.at(ref)
	if changed.widen(noRecords, []byte(c.prefix)).released <= c.position {
		return false
	}
	if !st.entry.Format.Has(rule.DatedLosses) {
		st.waiveDeletion(ref, remembered)
		return true
	}
	var moment wire.Commit
	for _, f := range changed {
		moment = max(moment, f.loss.moment(f.released))
	}
	st.acceptForgottenLosses(ref, moment)
	return true
}

// markNewNotTruncated is for a position that has just been made, perhaps on a shelf that a deletion has passed.
func (st *State) markNewNotTruncated(ref flat.Ref) {
	if st.Deleting() && st.deletions[0].shelvesDone > 0 {
		remembered, changed := st.deletions[0].withDeletedPrefix(st.release.ledger)
		st.markNotTruncated(ref, remembered, changed)
	}
}

// DeletionsSection is the deletions of topics that are under way.
//
// A deleted topic stays in the checkpoint's list, without a name. Its count of records is the number of the next free one.
//
//	| the first free topic | (prefix | discard | through | released | removing | visited | shelves done | loss, from format 5 on)... |
var DeletionsSection = checkpoint.Section[*State]{
	Name: "deletions", Since: rule.GradualDeletion,
	Capture: func(st *State) checkpoint.Image {
		free, list, format := st.topics.free, slices.Clone(st.deletions), st.entry.Format
		if free == 0 && len(list) == 0 {
			return checkpoint.Image{}
		}
		return checkpoint.Image{Write: func(e *flat.Encoder) {
			e.Uints(uint64(free), uint64(len(list)))
			for _, d := range list {
				e.Bytes([]byte(d.prefix))
				e.Bool(d.discard)
				e.Uints(uint64(d.through), uint64(d.released))
				e.Bool(d.removing)
				e.Uints(uint64(d.visited), uint64(d.shelvesDone))
				d.loss.encode(e, format, d.released)
			}
		}}
	},
	Load: func(st *State, d *flat.Decoder) {
		t := &st.topics
		t.free = flat.Ref(d.AtMost("a topic number", uint64(t.slots)))
		for ref, left := uint64(t.free), t.slots-t.count; ref != 0; ref, left = t.pool.At(flat.Ref(ref)).records, left-1 {
			if left == 0 || ref > uint64(t.slots) || t.pool.At(flat.Ref(ref)).name != 0 {
				d.Fail("topic %d is not free", ref)
				return
			}
		}
		for range d.List("deletions", maxDeletions) {
			st.deletions = append(st.deletions, deletion{
				prefix: string(checkpoint.Text(d)), discard: d.Bool(), through: wire.Commit(d.Uint()), released: wire.Commit(d.Uint()),
				removing: d.Bool(), visited: int(d.AtMost("a topic number", uint64(t.slots))), shelvesDone: int(d.AtMost("a shelf", shelfCount)),
			})
			last := &st.deletions[len(st.deletions)-1]
			last.loss = decodeLoss(d, st.entry.Format, last.released)
		}
	},
}

// DropTopics runs an operator's deletion of the topics of a prefix: see beginDeletion.
func (st *State) DropTopics(prefix string, discard bool) error {
	if st.entry.Format.Has(rule.GradualDeletion) {
		return st.beginDeletion(prefix, discard)
	}
	st.dropTopicsAtOnce(prefix, discard)
	return nil
}

// ContinueDeletions does an entry's share of the work on the deletions that are under way.
func (st *State) ContinueDeletions(emptyEntry bool) {
	if emptyEntry {
		st.workOnDeletions(deletionStep)
	} else {
		st.workOnDeletions(deletionStep / 8)
	}
}
