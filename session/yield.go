package session

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// Tenure is what a registration asks of its slot. The table decides once, when
// the session opens, and may give a lease to any.
type Tenure uint8

const (
	// Lease keeps the slot for as long as the session is active.
	Lease Tenure = iota
	// Yield lets the session end whenever its slot is wanted.
	Yield
	// LeaseOrYield is Lease while under half the slots are leased, and otherwise Yield.
	LeaseOrYield
)

// passing is a session without a slot. It exists only between the operations of one command.
type passing struct {
	slot
	credential Key
	requests   int // still to come; 0 if there is no such session
}

// decideYield admits a registration that is willing to yield, and whose receipt can be protected.
func (t *Table) decideYield(committed Commit, r *Registration, o occupants) (ruling, occupants) {
	if r.Tenure == LeaseOrYield && 2*t.leased() < t.limits.Slots {
		if a, o := t.decideLease(r, o); a.Decision != Full {
			return a, o
		}
	}
	a := ruling{Decision: Opened, Yielded: true}
	switch {
	case o.own != 0:
		a.Decision = TookOver
	case t.slots.Len() < t.limits.Slots:
	case t.isOneOff(committed, r, t.memoryAt(o.memory)):
		return ruling{Decision: Passing}, o
	case t.slots.Len() == t.limits.Slots && t.victim() != 0:
		o.victim = t.victim()
	default:
		return decidePassing(r), o
	}
	return a, o
}

// decidePassing needs request 1 or none. A session opened for later requests
// alone would end with nothing run, and use up the nonce under which the first
// is still on its way.
func decidePassing(r *Registration) ruling {
	if r.Requests > 0 && r.First != 1 {
		return ruling{Decision: NeedsFirst}
	}
	return ruling{Decision: Passing}
}

// pass opens a session that ends after the registration's requests. Its credential is at memory in history, or that is 0.
func (t *Table) pass(r *Registration, memory flat.Ref) ID {
	p := &t.passing
	p.slot = slot{} // a literal would be made elsewhere, and copied
	p.nonce, p.id, p.window, p.yielded, p.lastUse, p.usedAt = r.Nonce, ID(t.commit), uint8(r.Window), true, t.clock, t.usedNow()
	p.credential, p.requests, p.memory, t.upcoming.likely = r.Credential, r.Requests, memory, memory
	t.counts.Registered++
	t.counts.Passed++
	t.endIfPassed()
	return t.passing.id
}

func (t *Table) requestInPassing(a *Answer, r *Request, run func() (value uint64, refused bool)) {
	p := &t.passing
	if r.Credential != p.credential || r.Session != p.id {
		t.requireNonePassing()
	}
	t.serve(a, &p.slot, r, run)
	p.requests--
	t.endIfPassed()
}

func (t *Table) endIfPassed() {
	if p := &t.passing; p.requests == 0 {
		t.remember(&p.credential, &p.slot, displaced)
	}
}

func (t *Table) requireNonePassing() {
	if t.passing.requests > 0 {
		panic("session: another operation came before the requests of a passing session")
	}
}

// Stay estimates how long a yielded session that is used now will keep its slot:
// the idle time of the oldest one, scaled up by the slots that are still free.
// It is at most a lease. It is advice, and 0 if no session is yielded.
func (t *Table) Stay() time.Duration {
	oldest := t.slots.OldestAside()
	if oldest == 0 {
		return 0
	}
	idle := min(t.idle(t.slots.At(oldest)), t.limits.Lease).Milliseconds() + 1
	room := int64(max(0, t.limits.Slots-t.leased()))
	return time.Duration(min(idle*room/int64(t.yielded), t.limits.Lease.Milliseconds())) * time.Millisecond
}
