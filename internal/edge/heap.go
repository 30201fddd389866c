package edge

import "time"

// The heaps that a credential can be in.
const (
	timerHeap = iota
	queueHeap
	flowHeap
	heapCount
)

// A heapPlace is a credential's key and position in one heap.
type heapPlace struct {
	key      time.Duration
	position int // index + 1, or 0 if absent
}

func (p *heapPlace) present() bool { return p.position != 0 }

// A credentialHeap orders credentials by a key, which is mostly a time, least first. Equal keys go in the order in
// which they were set. The keys are in the heap's own memory, since reading each from its credential would miss the cache.
type credentialHeap struct {
	which   int
	members []heapMember
	sets    uint64
}

type heapMember struct {
	key    time.Duration
	serial uint64
	cred   *credential
}

// heapWidth is how many children a member has.
const heapWidth = 4

func (m *heapMember) before(other *heapMember) bool {
	return m.key < other.key || m.key == other.key && m.serial < other.serial
}

func (h *credentialHeap) first() *credential {
	if len(h.members) == 0 {
		return nil
	}
	return h.members[0].cred
}

// set adds a credential, or moves it.
func (h *credentialHeap) set(cred *credential, key time.Duration) {
	place := &cred.heaps[h.which]
	if !place.present() {
		h.members = append(h.members, heapMember{})
		place.position = len(h.members)
	}
	place.key, h.sets = key, h.sets+1
	h.sift(place.position-1, heapMember{key, h.sets, cred})
}

// wake makes a credential's key no later than at.
func (h *credentialHeap) wake(cred *credential, at time.Duration) {
	if place := &cred.heaps[h.which]; !place.present() || at < place.key {
		h.set(cred, at)
	}
}

// remove takes a credential out if it is present.
func (h *credentialHeap) remove(cred *credential) {
	place := &cred.heaps[h.which]
	if !place.present() {
		return
	}
	free, end := place.position-1, len(h.members)-1
	last := h.members[end]
	h.members[end], h.members, place.position = heapMember{}, h.members[:end], 0
	if free < end {
		h.sift(free, last)
	}
}

func (h *credentialHeap) Len() int { return len(h.members) }

// sift moves a free place up or down to where a member belongs, and puts the member there.
func (h *credentialHeap) sift(free int, m heapMember) {
	for parent := (free - 1) / heapWidth; free > 0 && m.before(&h.members[parent]); parent = (free - 1) / heapWidth {
		h.put(free, h.members[parent])
		free = parent
	}
	for first := free*heapWidth + 1; first < len(h.members); first = free*heapWidth + 1 {
		least := first
		for child := first + 1; child < min(first+heapWidth, len(h.members)); child++ {
			if h.members[child].before(&h.members[least]) {
				least = child
			}
		}
		if !h.members[least].before(&m) {
			break
		}
		h.put(free, h.members[least])
		free = least
	}
	h.put(free, m)
}

func (h *credentialHeap) put(i int, m heapMember) {
	h.members[i], m.cred.heaps[h.which].position = m, i+1
}
