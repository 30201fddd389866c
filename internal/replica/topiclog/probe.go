package topiclog

import (
	"fmt"
	"slices"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/logread"
)

// A Probe lets tests of the whole state machine check what no answer shows. The product makes none.
type Probe struct{ st *State }

// NewProbe returns one that is valid until the state is replaced.
func NewProbe(st *State) Probe { return Probe{st} }

// Sizes counts the elements of a State's structures.
type Sizes struct {
	TopicNumbers, Makers, FurtherTopics  int
	NameChunks                           int
	PositionNumbers, ShareHolders, Marks int
	LedgerTopics, LedgerPositions        int
}

// Sizes waits for the ledger to show all changes.
func (p Probe) Sizes() Sizes {
	t, c, l := &p.st.topics, &p.st.consumers, p.st.release.ledger
	s := Sizes{
		TopicNumbers: t.slots, Makers: t.made.Len(), FurtherTopics: t.further, NameChunks: int(t.names.bytes() / nameChunk),
		PositionNumbers: int(c.pool.Last()), ShareHolders: len(c.holders), Marks: len(p.st.retention.marks),
	}
	if l != nil {
		l.await()
		s.LedgerTopics, s.LedgerPositions = int(l.forks.Last())+min(1, int(l.root)), len(l.positions)
	}
	return s
}

// ForgetShortGaps has the state record no gap of under 2<<shift commit numbers between a topic's records, as on a busy cluster.
func (p Probe) ForgetShortGaps(shift uint) { p.st.release.gaps.shift = min(shift, maxShift) }

// Describe returns all that is stored of a topic.
func (p Probe) Describe(topic []byte) string {
	return fmt.Sprintf("%+v %+v", *p.st.topics.pool.At(p.st.topics.find(topic)), p.st.release.ledger.prefix(topic))
}

// IsMarkedNotTruncated reports whether a deletion of topics has marked a consumer's position as having missed nothing.
func (p Probe) IsMarkedNotTruncated(name string) bool {
	c := p.st.consumers.at(p.st.consumers.find(consumerName{name: name}))
	return c.waived != 0 || c.spared != 0
}

// CheckNoneTruncated fails if some position's reader would be told that records were released ahead of it.
func (p Probe) CheckNoneTruncated() error {
	for _, c := range p.st.consumers.all() {
		known := c.acceptance
		if !p.st.entry.Format.Has(rule.DatedLosses) {
			known = c.waiverAsAcceptance()
		}
		if p.st.release.ledger.lacks(c.search(known)) != logread.LacksNone {
			return fmt.Errorf("%+v will be told that it has missed records", *c)
		}
	}
	return nil
}

// ReadThrough returns how far the sweep may release a topic for having been read.
func (p Probe) ReadThrough(topic []byte) wire.Commit { return p.st.readThrough(topic) }

// CheckIndexes compares what the indexes say of a topic with a search of every hold and position.
func (p Probe) CheckIndexes(topic []byte) error {
	st, slowest, reads := p.st, flat.Ref(0), map[string]bool{}
	for ref, c := range st.consumers.all() {
		if st.consumers.find(c.consumerName) != ref {
			return fmt.Errorf("%+v is not found by its name", *c)
		}
		if c.scope().Covers(topic) {
			if reads[c.gateway] = true; st.consumers.behind(ref, slowest) {
				slowest = ref
			}
		}
	}
	if got := st.consumers.slowestOn(topic); got != slowest {
		return fmt.Errorf("the slowest position on %s is %d, want %d", topic, got, slowest)
	}
	var held []int
	for i := range st.follows.len() {
		h := st.follows.at(flat.Ref(i + 1))
		for _, prefix := range h.Prefixes {
			if hasPrefix(topic, prefix) && !reads[h.Name] {
				held = append(held, len(prefix))
			}
		}
	}
	got, exact := st.follows.holding(topic, st.entry.Format), st.entry.Format.Has(rule.MixedScopesRelease) // earlier formats may hold more
	if held != nil && got == nil || exact && got != nil && (held == nil || len(got) != slices.Min(held)) {
		return fmt.Errorf("%s is held by %q, want the shortest of the lengths %v", topic, got, held)
	}
	return nil
}
