package fates

import (
	"sort"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A review is a pass over the unconfirmed recipients of live commands. It finds those that will never
// confirm, because they are revoked or have skipped the record, or the record is gone.
//
// An index from gateways to their records would find them at once, but would take four times the table's memory.
type review struct {
	next  wire.Commit // of the next record to look at; 0 if no pass is under way
	again bool        // something has changed since this pass began
}

// A Prospect is what a review asks of the rest of the state.
type Prospect struct {
	// Comes reports whether a gateway can still be expected to read and confirm its record.
	Comes func(gateway, topic []byte, commit wire.Commit) bool
	// Expect, unless it is nil, is told of some of those questions before they come, and then Prefetch is called.
	Expect   func(gateway, topic []byte, commit wire.Commit)
	Prefetch func()
}

// ReviewStep is the most recipients that one call looks at, which takes about a millisecond.
const ReviewStep = 4096

// Reviewing reports whether a pass is under way.
func (t *Table) Reviewing() bool { return t.review.next != 0 }

// StartReview makes sure that every recipient will be looked at once more.
func (t *Table) StartReview() {
	if len(t.parts) > 0 {
		t.review = review{next: max(t.review.next, 1), again: t.Reviewing()}
	}
}

// ReviewCommand reviews a command at once if few of its recipients are unconfirmed, and otherwise starts a pass.
func (t *Table) ReviewCommand(id []byte, expected Prospect) {
	list := t.byID[string(id)]
	if len(list) == 0 {
		return
	}
	switch c := list[0]; {
	case len(list) > 1:
		t.StartReview()
	case c.unconfirmed(t.now) == 0:
	case c.unconfirmed(t.now) > ReviewStep:
		t.StartReview()
	default:
		for _, p := range c.parts {
			t.reviewPart(p, 0, len(p.stages), expected)
		}
	}
}

// ContinueReview takes the pass about n recipients further.
func (t *Table) ContinueReview(n int, expected Prospect) {
	r := &t.review
	at := sort.Search(len(t.parts), func(i int) bool { return t.parts[i].commit+wire.Commit(len(t.parts[i].stages)) > r.next })
	for ; at < len(t.parts); at++ {
		p := t.parts[at]
		end, visited := len(p.stages), 0
		if p.command.unconfirmed(t.now) > 0 {
			end, visited = t.reviewPart(p, int(max(r.next, p.commit)-p.commit), n, expected)
		}
		if r.next, n = p.commit+wire.Commit(end), n-max(visited, 1); n <= 0 {
			return
		}
	}
	*r = review{next: wire.Commit(wire.Flag(r.again, 1))}
}

func (c *summary) unconfirmed(now uint64) uint32 {
	if !c.live(now) {
		return 0
	}
	return c.counts[waiting] + c.counts[missed] + c.counts[handed]
}

// reviewPart looks at up to n unconfirmed recipients from an index on. It returns the index at which it stopped, and how many it looked at.
func (t *Table) reviewPart(p *part, from, n int, expected Prospect) (end, visited int) {
	var buffer [groupSize]unconfirmed
	names := p.namesFrom(from)
	for end = from; end < len(p.stages) && visited < n; {
		group := buffer[:0]
		for ; end < len(p.stages) && len(group) < min(groupSize, n-visited); end, names = end+1, names[1+int(names[0]):] {
			if p.stages[end] <= handed {
				group = append(group, unconfirmed{end, names[1:][:names[0]]})
			}
		}
		visited += len(group)
		t.prefetchReview(p, group, expected)
		for _, r := range group {
			t.reviewOne(p, r, expected)
		}
	}
	return end, visited
}

// An unconfirmed is a recipient, by its place in its part.
type unconfirmed struct {
	index int
	name  []byte
}

func (t *Table) reviewOne(p *part, r unconfirmed, expected Prospect) {
	c, was, commit := p.command, p.stages[r.index], p.commit+wire.Commit(r.index)
	t.scratch.topic = c.appendTopic(t.scratch.topic[:0], r.name)
	switch comes := expected.Comes(r.name, t.scratch.topic, commit); {
	case comes && was == missed: // as when it has been issued a new certificate
		t.setStage(p, r.index, waiting)
	case !comes && was == waiting:
		t.setStage(p, r.index, missed)
	case !comes && was == handed:
		t.setStage(p, r.index, unknowable)
		t.awaited.remove(readerOf(r.name), commit)
	default:
		return
	}
	c.changed = t.now
}
