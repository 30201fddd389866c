package fates

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The methods in this file ask for memory before it is needed, so that cache misses overlap. They change no fate.

// groupSize is about how many recipients have theirs asked for together.
const groupSize = 32

// scratch is space that is used again.
type scratch struct {
	expected []uint64 // the hashOf each reader
	links    []flat.Ref
	named    []recipient // whose names will be read
	topic    []byte
}

type recipient struct {
	part  *part
	index int
}

// ExpectReader notes a gateway that is about to advance a position.
func (t *Table) ExpectReader(reader uint64) {
	t.scratch.expected = append(t.scratch.expected, hashOf(reader))
}

// PrefetchConfirmations asks for what Confirm will read of the expected gateways. It gives the topics that Confirm will
// probably judge, of the records through a commit number.
func (t *Table) PrefetchConfirmations(through wire.Commit, topicOf func(topic []byte)) {
	s, a := &t.scratch, &t.awaited
	a.firsts.Fetch(s.expected)
	s.links, s.named = s.links[:0], s.named[:0]
	for _, hash := range s.expected {
		if ref := a.firsts.Guess(hash); ref != 0 {
			s.links = append(s.links, ref)
			flat.Fetch(a.links.At(ref))
		}
	}
	for _, ref := range s.links {
		commit := a.links.At(ref).commit
		p, i := t.find(commit)
		if flat.Fetch(&p.stages[i]); commit <= through {
			s.expectName(p, i)
		}
	}
	s.expected = s.expected[:0]
	s.fetchNames()
	for _, r := range s.named {
		s.topic = r.part.command.appendTopic(s.topic[:0], r.part.name(r.index))
		topicOf(s.topic)
	}
}

// PrefetchHandOvers asks for what HandOver will read for the elements of a list from one index up to another.
func (t *Table) PrefetchHandOvers(list wire.HandOver, from, to int) {
	s := &t.scratch
	s.named = s.named[:0]
	for n := from; n < to; n++ {
		r := list.At(n)
		p, i := t.find(r.Commit)
		if t.ExpectReader(r.Reader); p == nil {
			continue
		}
		if flat.Fetch(&p.stages[i]); p.readers != nil {
			flat.Fetch(&p.readers[i])
		} else {
			s.expectName(p, i)
		}
	}
	t.awaited.firsts.Fetch(s.expected)
	s.expected = s.expected[:0]
	s.fetchNames()
}

func (t *Table) prefetchReview(p *part, group []unconfirmed, expected Prospect) {
	if expected.Expect == nil {
		return
	}
	for _, r := range group {
		t.scratch.topic = p.command.appendTopic(t.scratch.topic[:0], r.name)
		expected.Expect(r.name, t.scratch.topic, p.commit+wire.Commit(r.index))
	}
	expected.Prefetch()
}

func (s *scratch) expectName(p *part, i int) {
	flat.Fetch(&p.marks[i/markStep])
	s.named = append(s.named, recipient{p, i})
}

// fetchNames asks for the names that part.name passes over on its way to those that are expected.
func (s *scratch) fetchNames() {
	const piece = 128
	for _, r := range s.named {
		p := r.part
		from := int(p.marks[r.index/markStep])
		for to := min(len(p.names), from+(r.index%markStep+1)*len(p.names)/len(p.stages)); from < to; from += piece {
			flat.FetchBytes(p.names[from:to])
		}
	}
}
