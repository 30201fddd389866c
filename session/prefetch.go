package session

import "corvale.example/harrowgate/internal/base/flat"

// Intent says what an upcoming operation is, for Expect.
type Intent uint8

// The intents.
const (
	WillRegister Intent = iota
	WillRequest         // or keep alive
	WillClose
	intents
)

type upcoming struct {
	hashes     [intents][]uint64
	victims    []uint64
	prefetcher flat.Prefetcher
}

// Expect notes an operation that is about to be applied, for Prefetch.
func (t *Table) Expect(intent Intent, credential *Key) {
	t.upcoming.hashes[intent] = append(t.upcoming.hashes[intent], flat.Hash(credential))
}

// Prefetch brings what the expected operations will touch into the processor's
// cache, all at once. It is optional and changes no state. In a large table,
// calling it for every hundred or so operations makes them about twice as fast.
func (t *Table) Prefetch() {
	u := &t.upcoming
	p, registering, closing := &u.prefetcher, u.hashes[WillRegister], u.hashes[WillClose]
	t.slots.Prefetch(p, registering, false)
	t.slots.Prefetch(p, u.hashes[WillRequest], true)
	t.slots.Prefetch(p, closing, true)
	if t.slots.Len() >= t.limits.Slots {
		closing = t.slots.PrefetchFrom(p, closing, t.victim(), len(registering))
	}
	if t.history.Len() >= t.limits.Receipts {
		u.victims = t.history.PrefetchFrom(p, u.victims[:0], t.history.Oldest(), len(closing))
	}
	t.history.Prefetch(p, registering, t.protected > 0)
	t.history.Prefetch(p, closing, true)
	u.hashes = [intents][]uint64{WillRegister: registering[:0], WillRequest: u.hashes[WillRequest][:0], WillClose: closing[:0]}
}
