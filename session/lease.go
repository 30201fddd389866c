package session

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// Sessions that lapse together, or a lowered limit, must not make one entry
// slow, so each Advance does a bounded share of the work.
const (
	countPerAdvance = 4096 // lapsed sessions counted
	shedPerAdvance  = 1024 // sessions, and receipts, dropped to meet a lowered limit
)

// lapseCount counts the oldest sessions whose leases have run out. It may lag,
// so it feeds Room and Pressure but never a verdict, and it is not checkpointed.
type lapseCount struct {
	count   int
	through Commit   // sessions last active at or before this are counted
	next    flat.Ref // the oldest session that is not counted
}

// Advance moves the table's time to now, the timestamp of the log entry about
// to be applied. It ignores a time earlier than the last.
func (t *Table) Advance(now time.Duration) {
	t.requireNonePassing()
	if now > t.logTime {
		if !t.frozen {
			t.clock += now - t.logTime
		}
		t.logTime = now
	}
	t.expireProtection()
	for i := 0; i < shedPerAdvance && t.overfull(); i++ {
		t.forgetOldest()
	}
	for i := 0; i < shedPerAdvance && t.slots.Len() > t.limits.Slots && t.victim() != 0; i++ {
		t.evict(t.victim())
	}
	t.countLapsed(countPerAdvance)
}

// SetFrozen stops or restarts the clock that leases run on. Freeze it while
// clients' requests are kept out of the log through no fault of theirs. Those of priority
// credentials are taken to go on, so such a credential can still replace its own idle session.
func (t *Table) SetFrozen(frozen bool) { t.frozen = frozen }

// Frozen reports whether leases are frozen.
func (t *Table) Frozen() bool { return t.frozen }

// Clock returns the time that leases run on: log time, less the time spent frozen.
func (t *Table) Clock() time.Duration { return t.clock }

// LeaseUsed returns how much of its lease session id has used, if it is live and has not yielded.
func (t *Table) LeaseUsed(credential Key, id ID) (used time.Duration, leased bool) {
	r := t.find(&credential, id)
	if r == 0 || t.slots.At(r).yielded {
		return 0, false
	}
	return t.idle(t.slots.At(r)), true
}

func (t *Table) idle(s *slot) time.Duration { return t.clock - s.lastUse }

func (t *Table) lapsed(r flat.Ref) bool { return t.idle(t.slots.At(r)) >= t.limits.Lease }

// renew records activity in r and returns the slot for writing.
func (t *Table) renew(r flat.Ref) *slot {
	var s *slot
	if t.slots.At(r).yielded {
		s = t.slots.SetAside(r)
	} else {
		t.uncount(r)
		s = t.slots.Use(r)
	}
	t.stamp(r, s)
	return s
}

// stamp starts the lease of r, which has just become the newest session.
func (t *Table) stamp(r flat.Ref, s *slot) {
	s.lastCommit, s.lastUse, s.usedAt = t.commit, t.clock, t.usedNow()
	if t.lapse.next == 0 && !s.yielded {
		t.lapse.next = r
	}
	t.fold(uint64(s.id)+uint64(t.clock), uint64(t.commit))
}

// usedNow returns the usedAt of what is used now. Earlier versions' snapshots have no place for it.
func (t *Table) usedNow() time.Duration {
	if !t.revised {
		return 0
	}
	return t.logTime
}

// uncount prepares for r to leave its place in the order of activity.
func (t *Table) uncount(r flat.Ref) {
	if r == t.lapse.next {
		t.lapse.next = t.slots.Newer(r)
	} else if t.slots.At(r).lastCommit <= t.lapse.through {
		t.lapse.count--
	}
}

func (t *Table) countLapsed(limit int) {
	for l := &t.lapse; limit > 0 && l.next != 0 && t.lapsed(l.next); limit-- {
		l.count++
		l.through = t.slots.At(l.next).lastCommit
		l.next = t.slots.Newer(l.next)
	}
}

// leased returns the number of sessions that are not yielded, lapsed ones included.
func (t *Table) leased() int { return t.slots.Len() - t.yielded }

// Pressure reports whether active sessions fill half the table or more. Holders
// should then be told to finish their requests and close.
func (t *Table) Pressure() bool { return 2*(t.leased()-t.lapse.count) >= t.limits.Slots }

// reservedShare is the part of the table kept for priority credentials.
const reservedShare = 64

// Room says how many leases can be granted. It is advice for whoever lets
// registrations into the log.
type Room struct {
	// Available is the free, the yielded and the lapsed slots. Just after many
	// leases run out together it is too low, and catches up with each Advance.
	Available int
	// Reserved is how many of those to keep for priority credentials: a 64th of
	// the table.
	Reserved int
}

// Room returns the room for new sessions.
func (t *Table) Room() Room {
	room := Room{Available: max(0, t.limits.Slots-t.leased()+t.lapse.count)}
	if t.priority || t.upgraded {
		room.Reserved = min(room.Available, t.limits.Slots/reservedShare)
	}
	return room
}
