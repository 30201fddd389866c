package session

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// Registration asks for a session. Nonce, Since, Window and Tenure stay fixed across retries.
type Registration struct {
	Credential Key
	Nonce      Nonce
	Since      Commit // the highest commit number seen when Nonce was first sent
	Window     int    // replies to keep, 1 to MaxWindow
	Finished   Nonce  // if not zero, a session that the client has finished with
	Abridged   bool   // Finished has only four bytes of a hash of that nonce, as from Abridge
	Priority   bool   // the credential carries control traffic; see Room
	Tenure     Tenure
	// Voucher, if not 0, asks the table to promise for so long that it can prove a later registration of this writer
	// never to have run, however many receipts it drops. A writer's nonces all begin with the same four bytes.
	Voucher time.Duration
	// Bars asks the table to bar the nonce for the voucher's term if the decision is SinceAhead.
	Bars bool

	// The requests that follow the registration in its command: Requests of them,
	// numbered from First. They matter only to a session that gets no slot.
	First    RequestNum
	Requests int
}

// Decision is the outcome of a registration.
type Decision uint8

const (
	_ Decision = iota
	// Opened: a new session took a free, lapsed or yielded slot.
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
	// SinceAhead: Since is not yet committed, or was not when the nonce was barred.
	SinceAhead
	// BadWindow: Window is out of range.
	BadWindow
	// Passing: a new session has no slot. It ends with the last of
	// Registration.Requests calls to Request, which must come next.
	Passing
	// NeedsFirst: the session would be Passing, and request 1 is missing. Nothing opened.
	NeedsFirst
)

// Admission answers a Registration.
type Admission struct {
	Decision   Decision
	Session    ID            // Opened, TookOver, Resumed, Passing
	Window     int           // Opened, TookOver, Resumed, Passing
	Yielded    bool          // Opened, TookOver, Resumed: it ends whenever its slot is wanted
	Barred     bool          // SinceAhead: no copy can open a session within the term of the voucher that was asked for
	Receipt    Receipt       // Outdated: what ran under this nonce
	RetryAfter time.Duration // Busy, Full: when the session in the way could be displaced
	Voucher    time.Duration // with a session, or Outdated: what is left of the term of a voucher that was asked for
}

// A ruling is the heart of an Admission, and small enough to stay in registers.
type ruling struct {
	Decision   Decision
	Yielded    bool
	RetryAfter time.Duration
}

// occupants are the records that a registration bears on. Any may be 0.
type occupants struct {
	own    flat.Ref // in slots: the credential's live session
	victim flat.Ref // in slots: another's session, which must make room
	memory flat.Ref // in history: the credential's
}

// Register decides a committed registration.
func (t *Table) Register(at Commit, r Registration) (a Admission) {
	t.RegisterInto(&a, at, &r)
	return a
}

// RegisterInto is Register, with its result in a. It is quicker, since it copies nothing.
func (t *Table) RegisterInto(a *Admission, at Commit, r *Registration) {
	t.beginOther(at)
	o := t.admit(a, at-1, r)
	t.fold(uint64(a.Decision), uint64(at))
	t.priority = t.priority || r.Priority
	switch a.Decision {
	case Resumed:
		t.renew(o.own)
	case Opened, TookOver:
		t.makeRoom(r, o)
		a.Voucher = t.grantVoucher(r, o.memory)
		a.Session = t.open(r, a.Yielded)
		t.slots.Edit(t.opened).memory = t.markLive(&r.Credential, o.memory)
	case Passing:
		t.makeRoom(r, o)
		a.Voucher = t.grantVoucher(r, o.memory)
		a.Session = t.pass(r, o.memory)
	case Outdated:
		t.askedAfter(&r.Credential, a.Receipt.Session)
		t.noteOutrun(r, o.memory)
		t.counts.Outdated++
	case Busy, Full:
		t.counts.Deferred++
	case SinceAhead:
		a.Barred = r.Bars && t.bar(r)
	case BadWindow, NeedsFirst:
	}
}

// markLive notes that a credential has a slot, and returns where it is in history, or 0.
func (t *Table) markLive(credential *Key, likely flat.Ref) flat.Ref {
	r := t.history.FindLikely(credential, likely)
	if r != 0 {
		t.history.Edit(r).live = true
	}
	return r
}

// makeRoom ends what the credential had before, and any session in the way.
func (t *Table) makeRoom(r *Registration, o occupants) {
	if t.exact {
		t.noteFinished(r, o)
	}
	if o.memory != 0 {
		t.release(o.memory, r.finishes(&t.history.At(o.memory).kept[0].nonce))
	}
	if o.own != 0 {
		how := superseded
		if r.finishes(&t.slots.At(o.own).nonce) {
			how = finished
		}
		t.end(o.own, how, &t.counts.TakenOver)
	}
	if o.victim != 0 {
		t.evict(o.victim)
	}
}

func (r *Registration) finishes(nonce *Nonce) bool {
	return r.Finished != Nonce{} && (r.Finished == *nonce || r.Abridged && flat.IsAbridged(&r.Finished, nonce))
}

// Abridge returns a short stand-in for a nonce, for a log that is sparing with
// bytes. A false match, one in 2^32, lets a credential displace its own session a little early.
func Abridge(nonce Nonce) Nonce { return flat.Abridge(&nonce) }

// PeekRegister returns what Register would decide after commit number applied,
// and changes nothing. Session is 0 for a session that does not exist yet.
//
// Resumed and Outdated are safe to tell a client even from a replica that is
// behind. SinceAhead may mean only that the replica is behind.
func (t *Table) PeekRegister(applied Commit, r Registration) (a Admission) {
	t.admit(&a, applied, &r)
	return a
}

// admit puts into a what decide rules.
func (t *Table) admit(a *Admission, committed Commit, r *Registration) occupants {
	ruled, o := t.decide(committed, r)
	*a = Admission{}
	a.Decision, a.Yielded, a.RetryAfter = ruled.Decision, ruled.Yielded, ruled.RetryAfter
	switch a.Decision {
	case Opened, TookOver, Passing:
		a.Window = r.Window
	case Resumed:
		s := t.slots.At(o.own)
		a.Session, a.Window = s.id, int(s.window)
		t.vouch(a, r)
	case Outdated:
		a.Receipt = t.orStranded(t.memoryAt(o.memory).byNonce(r.Nonce, r.Since), &r.Credential, func(s *stub) bool { return s.hasNonce() && s.nonce == r.Nonce })
		t.vouch(a, r)
	case Busy, Full, SinceAhead, BadWindow, NeedsFirst:
	}
	return o
}

// decide applies the registration rules in order.
func (t *Table) decide(committed Commit, r *Registration) (ruling, occupants) {
	switch {
	case r.Window < 1 || r.Window > MaxWindow:
		return ruling{Decision: BadWindow}, occupants{}
	case r.Since > committed || t.isBarred(r):
		return ruling{Decision: SinceAhead}, occupants{}
	}

	o := occupants{memory: t.history.FindLikely(&r.Credential, t.upcoming.likely)}
	m := t.memoryAt(o.memory)
	if o.memory == 0 || m.live {
		o.own = t.slots.Find(&r.Credential)
	}
	var s *slot
	if o.own != 0 {
		s = t.slots.At(o.own)
		if s.nonce == r.Nonce {
			return ruling{Decision: Resumed, Yielded: s.yielded}, o
		}
	}

	// This bound never falls, so a late copy of a registration can neither
	// displace a newer session nor revive its own.
	if since := ID(r.Since); since < max(m.latest, m.horizon) || s != nil && since < s.id {
		return ruling{Decision: Outdated}, o
	}

	// A session whose client may still want its replies holds off its own
	// credential, and so does the receipt of one that has yielded.
	idle := TakeoverIdle
	if s != nil && s.watermark > 0 && !r.finishes(&s.nonce) {
		idle = t.unusedFor(r.Priority, s.lastUse, s.usedAt)
	} else if t.isProtected(m) && !r.finishes(&m.kept[0].nonce) {
		idle = t.unusedFor(r.Priority, m.lastUse, m.usedAt)
	}
	if idle < TakeoverIdle {
		return ruling{Decision: Busy, RetryAfter: TakeoverIdle - idle}, o
	}

	promised := t.isProtected(m) || s != nil && s.yielded
	if r.Tenure != Lease && t.upgraded && t.mayProtect(promised) {
		return t.decideYield(committed, r, o)
	}
	return t.decideLease(r, o)
}

// unusedFor returns how long the session that a registration would replace has been idle. A priority
// credential's requests are logged while leases are frozen, so for it that time counts too.
func (t *Table) unusedFor(priority bool, lastUse, usedAt time.Duration) time.Duration {
	idle := t.clock - lastUse
	if priority && t.revised {
		idle = max(idle, t.logTime-max(usedAt, t.revisedAt))
	}
	return idle
}

// decideLease finds a slot for a session that is to keep it.
func (t *Table) decideLease(r *Registration, o occupants) (ruling, occupants) {
	granted := ruling{Decision: Opened}
	if o.own != 0 {
		granted.Decision = TookOver
		if !t.slots.At(o.own).yielded {
			return granted, o
		}
	}
	limit := t.limits.Slots
	if t.upgraded && !r.Priority {
		limit -= limit / reservedShare
	}
	if t.leased() < limit && (o.own != 0 || t.slots.Len() < t.limits.Slots) {
		return granted, o
	}
	// At the limit, only another lease can make room.
	awaited := t.replaceable(t.leased() - limit)
	if t.slots.Len() <= t.limits.Slots {
		if awaited != 0 && t.lapsed(awaited) {
			o.victim = awaited
		} else if t.leased() < limit {
			o.victim = t.victim()
		}
	}
	if o.victim != 0 {
		return granted, o
	}
	full := ruling{Decision: Full, RetryAfter: MinLease}
	if awaited != 0 {
		full.RetryAfter = max(MinLease, t.limits.Lease-t.idle(t.slots.At(awaited)))
	}
	return full, o
}

// replaceable returns the lease that a newcomer may replace once it has run out, or 0. With a surplus of leases
// beyond the newcomer's limit, that many of priority credentials may be in the slots that are kept for them.
func (t *Table) replaceable(surplus int) flat.Ref {
	r := t.slots.Oldest()
	for ; surplus > 0 && r != 0 && t.lapsed(r) && t.slots.At(r).priority; surplus-- {
		r = t.slots.Newer(r)
	}
	return r
}

// victim returns the session that is next to lose its slot: one whose lease has
// run out, or else one that has yielded, the longest idle first. It is 0 if
// every session is active.
func (t *Table) victim() flat.Ref {
	oldest := t.slots.Oldest()
	if oldest != 0 && t.lapsed(oldest) {
		return oldest
	}
	return t.slots.OldestAside()
}

func (t *Table) evict(r flat.Ref) {
	count := &t.counts.Evicted
	if t.slots.At(r).yielded {
		count = &t.counts.Yielded
	}
	t.end(r, displaced, count)
}

func (t *Table) open(r *Registration, yielded bool) ID {
	var ref flat.Ref
	var s *slot
	if yielded {
		ref, s = t.slots.AddAside(&r.Credential)
		t.yielded++
		t.fold(uint64(t.yielded), 0)
	} else {
		ref, s = t.slots.Add(&r.Credential)
	}
	s.nonce, s.id, s.window, s.yielded = r.Nonce, ID(t.commit), uint8(r.Window), yielded
	t.opened, s.priority = ref, r.Priority && t.revised
	if t.upgraded {
		s.lastRan = t.clock
	}
	t.stamp(ref, s)
	t.fold(flat.Hash(&r.Credential)+uint64(r.Window), flat.Hash(&r.Nonce))
	t.counts.Registered++
	t.counts.PeakSessions = max(t.counts.PeakSessions, uint64(t.slots.Len()))
	return s.id
}
