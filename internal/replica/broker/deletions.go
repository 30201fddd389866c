package broker

import (
	"errors"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/checkpoint"
)

// From format 3 on, the topics of a prefix are deleted a few with each entry, so that no
// write waits for it. A deletion goes over all topics twice. The first pass releases those
// that are to go, and finds their last record. The ledger then remembers that for the
// prefix as a whole, and the second pass removes them. One that is written to meanwhile stays.
type deletion struct {
	prefix   string
	discard  bool        // topics with retained records go too
	through  wire.Commit // no topic goes that has a later record
	released wire.Commit // the last record of those found so far
	loss     lossMark    // goes with released
	removing bool        // it is in its second pass
	visited  int         // topics, in this pass
	excused  int         // shelves of positions, between the passes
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

// ErrTooManyDeletions is why a deletion of topics did not begin.
var ErrTooManyDeletions = errors.New("too many deletions of topics are under way; try again in a few seconds")

// Deleting reports whether a deletion of topics is under way. It goes on only with further entries.
func (b *Broker) Deleting() bool { return len(b.deletions) > 0 }

// beginDeletion deletes the topics that begin with prefix, but for those written to since
// the operator looked and, unless discard is set, those with retained records.
func (b *Broker) beginDeletion(prefix string, discard bool) error {
	if len(b.deletions) == maxDeletions {
		return ErrTooManyDeletions
	}
	d := deletion{prefix: prefix, discard: discard, through: b.Floor()}
	if discard {
		if err := b.discard(prefix); err != nil {
			return err
		}
		d.through = b.entry.At
	}
	if b.entry.Unseen(d.through) {
		d.through = b.entry.Command.Heard
	}
	b.deletions = append(b.deletions, d)
	b.continueDeletions(deletionStep)
	return nil
}

// continueDeletions does about so much work on the oldest deletions.
func (b *Broker) continueDeletions(work int) {
	for ; work > 0 && len(b.deletions) > 0; work-- {
		d := &b.deletions[0]
		switch {
		case d.visited < b.topics.slots:
			d.visited++
			if b.visitToDelete(d, flat.Ref(d.visited)) {
				work -= deletedTopicCost
			}
		case !d.removing && d.released != 0:
			work = b.forgetPrefix(d, work)
		default:
			b.entry.Fold(uint64(b.topics.len()), uint64(d.released))
			b.deletions = slices.Delete(b.deletions, 0, 1)
		}
	}
}

// visitToDelete reports whether the topic is one of those that go.
func (b *Broker) visitToDelete(d *deletion, ref flat.Ref) bool {
	r, t := &b.release, *b.topics.pool.At(ref)
	if t.name != 0 && t.last > d.through && !d.removing && b.entry.Format == wire.Format4 && t.first <= b.discards.Of(b.topics.name(ref)) {
		e, _ := r.ledger.topic(ref) // it stays, and missesDiscarded must find it
		e.oldest, e.newest = t.first, t.last
		r.ledger.set(&b.topics, ref, e)
	}
	if t.name == 0 || t.last > d.through || !t.empty() && (d.removing || !d.discard) || !hasPrefix(b.topics.name(ref), d.prefix) {
		return false
	}
	if d.removing {
		r.ledger.listDeleted(d, b.topics.name(ref), t.last)
		r.ledger.remove(ref)
		b.topics.remove(ref)
		b.retention.sweep.forget(ref)
		return true
	}
	if t.first <= r.kept.through {
		r.kept.releases++
	}
	r.silences.forget(ref, t.last)
	e, _ := r.ledger.topic(ref)
	if !t.empty() {
		e.loss = b.markRelease(b.topics.name(ref), e, t.last, true, b.moment(b.entry.Commit)+1)
	} else if b.entry.Format >= wire.Format5 {
		e.loss = markLoss(e.loss.moment(t.last), true)
	}
	b.topics.pool.Edit(ref).first, d.released, d.loss = t.last+1, max(d.released, t.last), max(d.loss, e.loss)
	if d.loss != 0 {
		d.loss = max(d.loss, markLoss(d.released, true)) // a topic that was found before format 5 has no mark
	}
	r.ledger.set(&b.topics, ref, extent{began: 1, released: t.last, oldest: none, newest: t.last, loss: e.loss})
	return true
}

func (s *sweep) forget(ref flat.Ref) {
	for _, f := range []*finding{&s.done, &s.current} {
		if f.topic == ref {
			f.topic = 0
		}
	}
}

// forgetPrefix has the ledger remember only that some topics of a prefix were released up to a
// commit number. That is vaguer for a narrower prefix, and a position that has missed nothing must
// not suffer for it. So it first excuses the positions, shelf by shelf, as far as work allows.
// It returns the work that is left.
func (b *Broker) forgetPrefix(d *deletion, work int) int {
	l := b.release.ledger
	vaguer, changed := d.vaguer(l)
	narrower := slices.ContainsFunc(b.consumers.lengths.counts[min(len(d.prefix), wire.MaxTopic)+1:], func(count int32) bool { return count > 0 })
	for ; (narrower || len(changed) > 1) && d.excused < len(b.consumers.shelves); d.excused++ {
		if work <= 0 {
			return 0
		}
		for _, ref := range b.consumers.shelves[d.excused] {
			work -= positionCost
			if b.excuse(ref, vaguer, changed) {
				work -= deletedTopicCost
			}
		}
	}
	d.through, d.removing, d.visited, d.excused = d.released, true, 0, 0
	vaguer[len(vaguer)-1].listed = b.entry.Format >= wire.Format6
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forgotten = vaguer
	return work
}

// vaguer returns what the ledger is to remember in the end, and those items of it that are new.
func (d *deletion) vaguer(l *ledger) (all, changed forgottenList) {
	all = l.forgotten.with(forgotten{prefix: d.prefix, released: d.released, loss: d.loss})
	changed = forgottenList{all[len(all)-1]}
	if merged := len(all) == len(l.forgotten); merged {
		changed = append(changed, all[0])
	}
	return all, changed
}

// excuse records that a position has missed nothing, if that is so, before the ledger
// forgets which deleted topics had which records. Its reader would otherwise be told that
// it may have missed some. It reports whether the deletion concerned the position at all.
func (b *Broker) excuse(ref flat.Ref, vaguer, changed forgottenList) bool {
	c := b.consumers.at(ref)
	if changed.widen(noRecords, []byte(c.prefix)).released <= c.position {
		return false
	}
	if b.entry.Format < wire.Format5 {
		b.waiveDeletion(ref, vaguer)
		return true
	}
	var moment wire.Commit
	for _, f := range changed {
		moment = max(moment, f.loss.moment(f.released))
	}
	b.spare(ref, moment)
	return true
}

// excuseNewcomer is for a position that has just been made, perhaps on a shelf that a deletion has passed.
func (b *Broker) excuseNewcomer(ref flat.Ref) {
	if b.Deleting() && b.deletions[0].excused > 0 {
		vaguer, changed := b.deletions[0].vaguer(b.release.ledger)
		b.excuse(ref, vaguer, changed)
	}
}

// A deleted topic stays in the checkpoint's list, without a name. Its count of records is the number of the next free one.
//
//	| the first free topic | (prefix | discard | through | released | removing | visited | excused | loss, from format 5 on)... |
var deletionsSection = section{
	Name: "deletions", Since: wire.Format3,
	Capture: func(b *Broker) checkpoint.Image {
		free, list, format := b.topics.free, slices.Clone(b.deletions), b.entry.Format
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
				e.Uints(uint64(d.visited), uint64(d.excused))
				d.loss.encode(e, format, d.released)
			}
		}}
	},
	Load: func(b *Broker, d *flat.Decoder) {
		t := &b.topics
		t.free = flat.Ref(d.AtMost("a topic number", uint64(t.slots)))
		for ref, left := uint64(t.free), t.slots-t.count; ref != 0; ref, left = t.pool.At(flat.Ref(ref)).records, left-1 {
			if left == 0 || ref > uint64(t.slots) || t.pool.At(flat.Ref(ref)).name != 0 {
				d.Fail("topic %d is not free", ref)
				return
			}
		}
		for range d.List("deletions", maxDeletions) {
			b.deletions = append(b.deletions, deletion{
				prefix: string(checkpoint.Text(d)), discard: d.Bool(), through: wire.Commit(d.Uint()), released: wire.Commit(d.Uint()),
				removing: d.Bool(), visited: int(d.AtMost("a topic number", uint64(t.slots))), excused: int(d.AtMost("a shelf", shelfCount)),
			})
			last := &b.deletions[len(b.deletions)-1]
			last.loss = decodeLoss(d, b.entry.Format, last.released)
		}
	},
}
