package fates

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// The methods in this file ask for memory before it is needed, so that cache misses overlap. They change no fate.

// ExpectReader notes a gateway that is about to advance a position.
func (t *Table) ExpectReader(reader uint64) { t.awaited.expected.Add(new(keyOf(reader))) }

// PrefetchConfirmations asks for what Confirm will read of the expected gateways, and gives the topics that it will probably judge.
func (t *Table) PrefetchConfirmations(topicOf func(topic []byte)) {
	a := &t.awaited
	gateways := a.gateways.Prefetch(&a.expected)
	for _, gateway := range gateways {
		flat.Fetch(a.links.At(a.gateways.At(gateway).first))
	}
	a.found = a.found[:0]
	for _, gateway := range gateways {
		t.expectRecipient(a.links.At(a.gateways.At(gateway).first).commit)
	}
	a.fetchNames()
	for _, r := range a.found {
		a.topic = r.part.command.appendTopic(a.topic[:0], r.part.name(r.index))
		topicOf(a.topic)
	}
}

// PrefetchHandOvers asks for what HandOver will read for the elements of a list from one index up to another.
func (t *Table) PrefetchHandOvers(list wire.HandOver, from, to int) {
	a := &t.awaited
	a.found = a.found[:0]
	for i := from; i < to; i++ {
		t.ExpectReader(list.At(i).Reader)
		t.expectRecipient(list.At(i).Commit)
	}
	a.gateways.PrefetchInPlace(&a.expected)
	a.fetchNames()
}

// prefetching is scratch space.
type prefetching struct {
	expected flat.Lookups
	found    []recipient
	topic    []byte
}

type recipient struct {
	part  *part
	index int
}

func (t *Table) expectRecipient(commit wire.Commit) {
	if p, i := t.find(commit); p != nil {
		flat.Fetch(&p.marks[i/markStep])
		flat.Fetch(&p.stages[i])
		t.awaited.found = append(t.awaited.found, recipient{p, i})
	}
}

// fetchNames asks for the names that part.name passes over on its way to those that were found.
func (s *prefetching) fetchNames() {
	const piece = 128
	for _, r := range s.found {
		p := r.part
		from := int(p.marks[r.index/markStep])
		for to := min(len(p.names), from+(r.index%markStep+1)*len(p.names)/len(p.stages)); from < to; from += piece {
			flat.FetchBytes(p.names[from:to])
		}
	}
}
