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

// Lead is how far ahead of an operation it is best to Expect it.
const Lead = flat.Lead

type upcoming struct {
	intent Intent
	hash   uint64 // 0 if nothing is expected

	slot, memory, victim flat.Pipeline
}

// Expect notes, for the next Prefetch, the operation that is Lead after the next.
func (t *Table) Expect(intent Intent, credential *Key) {
	t.upcoming.intent, t.upcoming.hash = intent, flat.Hash(credential)
}

// Prefetch asks for some of the memory that the expected operations will touch,
// and does not wait for it. It is optional and changes no state. Call it before
// each operation: in a large table that makes them several times as fast.
func (t *Table) Prefetch() {
	u := &t.upcoming
	var remembered, victim uint64
	if u.hash != 0 && u.intent != WillRequest {
		if remembered = u.hash; u.intent == WillRegister && t.slots.Len() >= t.limits.Slots {
			victim = t.slots.PrefetchRemovals(t.victim())
		}
		if t.history.Len() >= t.limits.Receipts {
			t.history.PrefetchRemovals(t.history.Oldest())
		}
	}
	t.slots.Prefetch(&u.slot, u.hash)
	t.history.Prefetch(&u.memory, remembered)
	t.history.Prefetch(&u.victim, victim)
	u.hash = 0
}
