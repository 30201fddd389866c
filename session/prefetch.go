package session

import (
	"corvale.example/harrowgate/internal/base/flat"
	"corvale.example/harrowgate/internal/base/tablehook"
)

type upcoming struct {
	slots, history, earlier flat.Lookups
	registrations, closes   int
	evicted                 uint64     // how many sessions had lost their slots at the last Prefetch
	likely                  flat.Ref   // see LikelyReceipt
	removed                 []flat.Ref // scratch
}

func (h *hooks) Expect(intent tablehook.Intent, credential *Key, receipt flat.Ref) {
	u := &h.upcoming
	if receipt == 0 { // otherwise that will say whether it has a slot
		u.slots.Add(credential)
	}
	if intent == tablehook.WillRequest {
		return
	}
	u.history.AddLikely(credential, receipt)
	if intent == tablehook.WillRegister {
		u.registrations++
	} else {
		u.closes++
	}
}

func (h *hooks) SetLatch(latch *flat.Latch) { h.history.Latch = latch }

func (h *hooks) ScoutReceipts(refs []flat.Ref, hashes []uint64) {
	h.history.Scout(refs, hashes)
}

func (h *hooks) LikelyReceipt(r flat.Ref) { h.upcoming.likely = r }

func (h *hooks) Prefetch() {
	t := (*Table)(h)
	u := &t.upcoming
	if t.history.Len() >= t.limits.Receipts {
		u.removed = t.history.PrefetchRemovals(u.removed[:0], t.history.Oldest(), u.registrations+u.closes)
	}
	// How many of the last group's registrations took a slot says how many of these will.
	evicted := t.counts.Evicted + t.counts.Yielded
	evictions := min(u.registrations, 2*int(evicted-u.evicted))
	if u.evicted = evicted; t.slots.Len() >= t.limits.Slots {
		u.removed = t.slots.PrefetchRemovals(u.removed[:0], t.victim(), evictions)
		for _, r := range u.removed {
			s := t.slots.At(r)
			u.history.AddLikely(t.slots.KeyAt(r), s.memory)
			if s.ring != 0 {
				u.earlier.Add(new(pieceKey(s.id, 0)))
				t.fetchRing(s)
			}
		}
	}
	prefetchHistory := t.history.Prefetch
	if t.staysInPlace() {
		prefetchHistory = t.history.PrefetchInPlace
	}
	remembered := prefetchHistory(&u.history)
	for _, r := range remembered {
		if t.history.At(r).live {
			u.slots.Add(t.history.KeyAt(r))
		}
	}
	for _, r := range t.slots.Prefetch(&u.slots) {
		if s := t.slots.At(r); s.ring != 0 {
			flat.Fetch(&t.rings.At(s.ring)[s.watermark%MaxWindow])
		}
	}
	if t.earlier.Len() > 0 {
		for _, r := range remembered {
			if m := t.history.At(r); m.hasPieces() {
				u.earlier.Add(new(pieceKey(m.kept[0].id, 0)))
			}
		}
	}
	t.earlier.Prefetch(&u.earlier)
	u.registrations, u.closes = 0, 0
}

// fetchRing asks for the replies that s keeps in its ring.
func (t *Table) fetchRing(s *slot) {
	const half = MaxWindow / 2
	ring := t.rings.At(s.ring)
	flat.Fetch((*[half]held)(ring[:]))
	if s.watermark > half {
		flat.Fetch((*[half]held)(ring[half:]))
	}
}
