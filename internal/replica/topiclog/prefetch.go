package topiclog

import (
	"bytes"

	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/proto/wire"
)

// prefetch asks for the topics with these hashes, and appends its guess at each, or 0.
func (t *topics) prefetch(guesses []flat.Ref, hashes []uint64) []flat.Ref {
	t.index.Fetch(hashes)
	for _, hash := range hashes {
		guesses = append(guesses, t.index.Guess(hash))
	}
	t.fetchNamed(guesses[len(guesses)-len(hashes):])
	return guesses
}

func (t *topics) fetchNamed(refs []flat.Ref) {
	t.fetch(refs)
	for _, ref := range refs {
		if ref != 0 {
			flat.FetchBytes(t.name(ref))
		}
	}
}

func (l *ledger) fetchLeaves(refs []flat.Ref) {
	l.await()
	for _, ref := range refs {
		if ref <= l.leaves.Last() {
			flat.Fetch(l.leaves.At(ref))
		}
	}
}

func (t *topics) fetch(refs []flat.Ref) {
	for _, ref := range refs {
		if ref != 0 {
			flat.Fetch(t.pool.At(ref))
		}
	}
}

// fetch asks for what finding the positions with these hashes, in one of c's indexes, will read.
func (c *consumers) fetch(index *flat.Index, hashes []uint64) {
	index.Fetch(hashes)
	var buffer [updateBatch]flat.Ref
	refs := buffer[:0]
	for _, hash := range hashes {
		if ref := index.Guess(hash); ref != 0 {
			refs = append(refs, ref)
			flat.Fetch(c.pool.At(ref))
		}
	}
	for _, ref := range refs {
		flat.FetchBytes(c.texts.of(c.pool.At(ref).text))
	}
}

// fetch asks for what finding the holds with these keys will read.
func (s *holdStore) fetch(keys []wire.Key) {
	var buffer [updateBatch]uint64
	var found [updateBatch]flat.Ref
	hashes, refs := buffer[:0], found[:0]
	for i := range keys {
		hashes = append(hashes, flat.Hash(&keys[i]))
	}
	s.index.Fetch(hashes)
	for _, hash := range hashes {
		if ref := s.index.Guess(hash); ref != 0 {
			refs = append(refs, ref)
			flat.Fetch(s.pool.At(ref))
		}
	}
	for _, ref := range refs {
		flat.FetchBytes(s.texts.of(s.pool.At(ref).text))
	}
}

// fetchReaders asks for the memory in which readThrough begins to look for the readers of some topics.
func (st *State) fetchReaders(topics []flat.Ref) {
	const fitsCache = 1 << 14
	if st.consumers.len() > fitsCache {
		st.topics.fetchPrefixes(topics, &st.consumers.lengths, &st.consumers.lone)
	}
	if st.follows.len() > fitsCache {
		st.topics.fetchPrefixes(topics, &st.follows.lengths, &st.follows.lone)
	}
}

func (t *topics) fetchPrefixes(refs []flat.Ref, lengths *prefixLengths, index *flat.Index) {
	const few = 256
	var buffer [updateBatch]uint64
	hashes := buffer[:0]
	for _, ref := range refs {
		for prefix := range lengths.prefixes(t.name(ref)) {
			if lengths.counts[len(prefix)] > few {
				hashes = append(hashes, textHash(prefix))
			}
		}
	}
	index.Fetch(hashes)
}

// scouting is what the topics share with a goroutine that looks them up ahead of the one that applies.
type scouting struct {
	latch     *flat.Latch // guards numbering, and which topics there are
	numbering uint64      // see Prefetcher.Numbering
}

// willRenumber comes before any topic is removed.
func (s *scouting) willRenumber() {
	s.latch.Close()
	s.numbering++
}

// A Prefetcher asks the processor for memory that commands will soon need. It has no effect but on speed.
type Prefetcher struct {
	topics    *topics
	consumers *consumers
	scouting  *scouting
}

// Prefetcher returns that of the state.
func (st *State) Prefetcher() Prefetcher { return Prefetcher{&st.topics, &st.consumers, &st.scouting} }

// Numbering rises whenever a topic's number may come to stand for another name.
func (p Prefetcher) Numbering() uint64 { return p.scouting.numbering }

// Guess asks for the topics with these hashes, and appends its guess at the number of each, or 0.
func (p Prefetcher) Guess(guesses []flat.Ref, hashes []uint64) []flat.Ref {
	return p.topics.prefetch(guesses, hashes)
}

// IsNamed reports whether a guess, which may be any number, is right.
func (p Prefetcher) IsNamed(guess flat.Ref, name []byte) bool {
	return guess != 0 && int(guess) <= p.topics.slots && len(name) > 0 && bytes.Equal(p.topics.name(guess), name)
}

// Topics asks for some topics, which will be changed. A number may be 0.
func (p Prefetcher) Topics(refs []flat.Ref) {
	for _, ref := range refs {
		if ref != 0 {
			flat.FetchToEdit(p.topics.pool.At(ref))
		}
	}
}

// SavedTopics asks for what changing some topics will touch while a checkpoint is being written.
func (p Prefetcher) SavedTopics(refs []flat.Ref) { p.topics.pool.FetchSaved(refs) }

// Places asks for where topics with these hashes would be added.
func (p Prefetcher) Places(hashes []uint64) { p.topics.index.Fetch(hashes) }

// Maker asks for the count of the topics that a credential has made.
func (p Prefetcher) Maker(credential *wire.Key) { p.topics.made.Fetch(makerOf(credential)) }

// LostThrough returns the commit number above which State.MayBeGone looks up no topic.
func (p Prefetcher) LostThrough() wire.Commit { return p.topics.lostThrough }

// Positions asks for those of the gateways with these hashes.
func (p Prefetcher) Positions(hashes []uint64) { p.consumers.fetch(&p.consumers.byGateway, hashes) }
