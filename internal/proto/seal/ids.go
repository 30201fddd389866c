package seal

import (
	"hash/maphash"

	"corvale.example/harrowgate/internal/base/flat"
)

// An id is the hash of a request's echo, and is never 0. Senders choose their echoes, so the hash has a secret seed.
type id uint64

var idSeed = maphash.MakeSeed()

func idOf(r *Request) id { return id(maphash.Comparable(idSeed, r.Echo) | 1) }

// idPartBits divides an idSet, so that growing it moves only a few thousand ids at a time.
const idPartBits = 6

// An idSet is a set whose members can be fetched into the cache ahead of time, which a map's cannot.
// A nil set is empty.
type idSet struct {
	parts [1 << idPartBits]idPart
	count int
}

// An idPart is a table with linear probing, at most three quarters full.
type idPart struct {
	slots []id
	count int
}

func (s *idSet) part(x id) *idPart { return &s.parts[x>>(64-idPartBits)] }

func (p *idPart) home(x id) int { return int(uint32(x)>>1) & (len(p.slots) - 1) }

// find returns the slot that has x, or the free one that would. The part must have slots.
func (p *idPart) find(x id) *id {
	i := p.home(x)
	for p.slots[i] != 0 && p.slots[i] != x {
		i = (i + 1) & (len(p.slots) - 1)
	}
	return &p.slots[i]
}

func (s *idSet) has(x id) bool { return s != nil && s.part(x).count > 0 && *s.part(x).find(x) == x }

// prefetch asks for the first slot that a search for x would read.
func (s *idSet) prefetch(x id) {
	if s != nil && s.part(x).count > 0 {
		flat.Fetch(&s.part(x).slots[s.part(x).home(x)])
	}
}

// add takes an id that the set lacks.
func (s *idSet) add(x id) {
	p := s.part(x)
	if old := p.slots; 4*p.count >= 3*len(old) {
		p.slots = make([]id, max(8, 2*len(old)))
		for _, member := range old {
			if member != 0 {
				*p.find(member) = member
			}
		}
	}
	*p.find(x) = x
	p.count, s.count = p.count+1, s.count+1
}
