package edge

import (
	"container/heap"
	"time"
)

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

// A credentialHeap orders credentials by a key, which is mostly a time, least first.
type credentialHeap struct {
	which   int
	members []*credential
}

func (h *credentialHeap) first() *credential {
	if len(h.members) == 0 {
		return nil
	}
	return h.members[0]
}

// set adds a credential, or moves it.
func (h *credentialHeap) set(cred *credential, key time.Duration) {
	place := &cred.heaps[h.which]
	place.key = key
	if place.present() {
		heap.Fix(h, place.position-1)
	} else {
		heap.Push(h, cred)
	}
}

// wake makes a credential's key no later than at.
func (h *credentialHeap) wake(cred *credential, at time.Duration) {
	if place := &cred.heaps[h.which]; !place.present() || at < place.key {
		h.set(cred, at)
	}
}

// remove takes a credential out if it is present.
func (h *credentialHeap) remove(cred *credential) {
	if place := &cred.heaps[h.which]; place.present() {
		heap.Remove(h, place.position-1)
	}
}

func (h *credentialHeap) Len() int { return len(h.members) }

func (h *credentialHeap) Less(i, j int) bool {
	a, b := h.members[i], h.members[j]
	if a.heaps[h.which].key == b.heaps[h.which].key && h.which == flowHeap {
		return a.flow.arrival < b.flow.arrival
	}
	return a.heaps[h.which].key < b.heaps[h.which].key
}

func (h *credentialHeap) Swap(i, j int) {
	h.members[i], h.members[j] = h.members[j], h.members[i]
	h.members[i].heaps[h.which].position = i + 1
	h.members[j].heaps[h.which].position = j + 1
}

func (h *credentialHeap) Push(x any) {
	cred := x.(*credential)
	h.members = append(h.members, cred)
	cred.heaps[h.which].position = len(h.members)
}

func (h *credentialHeap) Pop() any {
	last := len(h.members) - 1
	cred := h.members[last]
	h.members[last], h.members = nil, h.members[:last]
	cred.heaps[h.which].position = 0
	return cred
}
