package session

import "corvale.example/harrowgate/internal/base/flat"

// Intent says what an upcoming operation is, for Expect.
type Intent uint8

// The intents.
const (
	WillRegister Intent = iota
	WillRequest         // or keep alive
	WillClose
)

type upcoming struct {
	slots, history        flat.Lookups
	registrations, closes int
	removed               []flat.Ref // scratch
}

// Expect notes an operation that is about to be applied, for Prefetch.
func (t *Table) Expect(intent Intent, credential *Key) {
	u := &t.upcoming
	if u.slots.Add(credential); intent == WillRequest {
		return
	}
	if u.history.Add(credential); intent == WillRegister {
		u.registrations++
	} else {
		u.closes++
	}
}

// Prefetch brings what the expected operations will touch into the processor's
// cache, all at once. It is optional and changes no state. In a large table,
// calling it for every few dozen operations makes them several times as fast.
func (t *Table) Prefetch() {
	u := &t.upcoming
	if t.history.Len() >= t.limits.Receipts {
		u.removed = t.history.PrefetchRemovals(u.removed[:0], t.history.Oldest(), u.registrations+u.closes)
	}
	if t.slots.Len() >= t.limits.Slots {
		u.removed = t.slots.PrefetchRemovals(u.removed[:0], t.victim(), u.registrations)
		for _, r := range u.removed {
			u.history.AddLikely(t.slots.KeyAt(r), t.slots.At(r).memory)
		}
	}
	t.slots.Prefetch(&u.slots)
	t.history.Prefetch(&u.history)
	u.registrations, u.closes = 0, 0
}
