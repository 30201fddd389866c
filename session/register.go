package session

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// Registration asks for a session. Nonce and Since stay fixed across retries.
type Registration struct {
	Credential Key
	Nonce      Nonce
	Since      Commit // the highest commit number seen when Nonce was first sent
	Window     int    // replies to keep, 1 to MaxWindow
	Finished   Nonce  // if not zero, a session that the client has finished with
	Priority   bool   // the credential carries control traffic; see Room
}

// Decision is the outcome of a registration.
type Decision uint8

const (
	_ Decision = iota
	// Opened: a new session took a free or lapsed slot.
	Opened
	// TookOver: a new session replaced the credential's previous one.
	TookOver
	// Resumed: the credential's live session already has this nonce.
	Resumed
	// Outdated: the nonce can never open a session. The client draws another.
	Outdated
	// Busy: the credential has another active session. Retry later.
	Busy
	// Full: every slot holds an active session. Retry later.
	Full
	// SinceAhead: Since is not yet committed.
	SinceAhead
	// BadWindow: Window is out of range.
	BadWindow
)

// Admission answers a Registration.
type Admission struct {
	Decision   Decision
	Session    ID            // Opened, TookOver, Resumed
	Window     int           // Opened, TookOver, Resumed
	Receipt    Receipt       // Outdated: what ran under this nonce
	RetryAfter time.Duration // Busy, Full: when the session in the way could be displaced
}

// Register decides a committed registration.
func (t *Table) Register(at Commit, r Registration) Admission {
	t.begin(at)
	a, occupant := t.decide(at-1, &r)
	t.fold(uint64(a.Decision), uint64(at))
	t.priority = t.priority || r.Priority
	switch a.Decision {
	case Resumed:
		t.renew(occupant)
	case TookOver:
		t.end(occupant, &t.counts.TakenOver)
		a.Session = t.open(&r)
	case Opened:
		if occupant != 0 {
			t.end(occupant, &t.counts.Evicted)
		}
		a.Session = t.open(&r)
	case Outdated:
		t.counts.Outdated++
	case Busy, Full:
		t.counts.Deferred++
	case SinceAhead, BadWindow:
	}
	return a
}

// PeekRegister returns what Register would decide after commit number applied,
// and changes nothing. Session is 0 for a session that does not exist yet.
//
// Resumed and Outdated are safe to tell a client even from a replica that is
// behind. SinceAhead may mean only that the replica is behind.
func (t *Table) PeekRegister(applied Commit, r Registration) Admission {
	a, _ := t.decide(applied, &r)
	return a
}

// decide applies the registration rules in order. It also returns the slot to
// be resumed or emptied, if any.
func (t *Table) decide(committed Commit, r *Registration) (Admission, flat.Ref) {
	switch {
	case r.Window < 1 || r.Window > MaxWindow:
		return Admission{Decision: BadWindow}, 0
	case r.Since > committed:
		return Admission{Decision: SinceAhead}, 0
	}

	live := t.slots.Find(&r.Credential)
	var s *slot
	if live != 0 {
		if s = t.slots.At(live); s.nonce == r.Nonce {
			return Admission{Decision: Resumed, Session: s.id, Window: int(s.window)}, live
		}
	}

	// This bound never falls, so a late copy of a registration can neither
	// displace a newer session nor revive its own.
	m := t.recall(&r.Credential)
	if since := ID(r.Since); since < max(m.latest, m.horizon) || s != nil && since < s.id {
		return Admission{Decision: Outdated, Receipt: m.byNonce(r.Nonce, r.Since)}, 0
	}

	if s != nil {
		finished := r.Finished != Nonce{} && r.Finished == s.nonce
		if finished || s.watermark == 0 || t.idle(s) >= TakeoverIdle {
			return Admission{Decision: TookOver, Window: r.Window}, live
		}
		return Admission{Decision: Busy, RetryAfter: TakeoverIdle - t.idle(s)}, 0
	}

	if t.slots.Len() < t.limits.Slots {
		return Admission{Decision: Opened, Window: r.Window}, 0
	}
	oldest := t.slots.Oldest()
	if t.slots.Len() == t.limits.Slots && t.lapsed(oldest) {
		return Admission{Decision: Opened, Window: r.Window}, oldest
	}
	return Admission{Decision: Full, RetryAfter: max(MinLease, t.limits.Lease-t.idle(t.slots.At(oldest)))}, 0
}

func (t *Table) open(r *Registration) ID {
	ref, s := t.slots.Add(&r.Credential)
	s.nonce, s.id, s.window = r.Nonce, ID(t.commit), uint8(r.Window)
	t.stamp(ref, s)
	t.fold(flat.Hash(&r.Credential)+uint64(r.Window), flat.Hash(&r.Nonce))
	t.counts.Registered++
	t.counts.PeakSessions = max(t.counts.PeakSessions, uint64(t.slots.Len()))
	return s.id
}
