package session

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// A session that yields may end before its client has its replies. So its
// receipt is protected: the table neither forgets it nor drops its replies until
// the client says that it has finished, or has not asked for a lease. Yield is
// honoured only while that promise can be kept. Other receipts keep their
// replies too, for as long as they are remembered.

const (
	// A 32nd of the receipts is never promised. Otherwise those of leased sessions
	// could be forgotten the moment they were made.
	unpromisedShare = 32
	// expirePerAdvance bounds the protections that one entry ends.
	expirePerAdvance = 4096
)

// mayProtect reports whether one more receipt can be promised protection. Each
// yielded session is such a promise. replaces says that the credential's last
// one ends with the new.
func (t *Table) mayProtect(replaces bool) bool {
	promises := t.protected + t.yielded
	if replaces {
		promises--
	}
	return promises < t.promiseLimit()
}

func (t *Table) promiseLimit() int { return t.limits.Receipts - t.limits.Receipts/unpromisedShare }

// Roomy reports that the table is far from having to forget a credential. Until
// it does, a client's since stays good however old it is.
func (t *Table) Roomy() bool { return t.upgraded && t.history.Len() < t.promiseLimit() }

// Protected returns the number of protected receipts. Only Advance makes their time run out.
func (t *Table) Protected() int { return t.protected }

// A protection says how that of a credential's newest receipt will end.
type protection uint8

const (
	unprotected protection = iota
	queued                 // the credential is set aside in history, until expireProtection comes to it
	timed                  // the credential is in its place, and header.isTimed says whether it has ended
)

func (t *Table) isProtected(m *memory) bool { return m.protection == queued || t.isTimed(m) }

// protect protects the newest receipt of r for a lease from lastUse, and returns r for writing.
func (t *Table) protect(r flat.Ref, lastUse, usedAt time.Duration) *memory {
	m := t.history.Edit(r)
	t.countTimed(m, -1)
	m.lastUse, m.usedAt = lastUse, usedAt
	if m.protection != queued && t.staysInPlace() {
		m.protection = timed
		t.countTimed(m, +1)
	} else {
		t.history.SetAside(r)
		if m.protection != queued {
			t.protected++
		}
		m.protection = queued
	}
	t.fold(uint64(lastUse), uint64(t.protected))
	return m
}

// askedAfter renews the protection of session id's receipt, as the request would
// have renewed the session.
func (t *Table) askedAfter(credential *Key, id ID) {
	r := t.history.Find(credential)
	if m := t.memoryAt(r); t.isProtected(m) && m.kept[0].id == id {
		t.protect(r, t.clock, t.usedNow())
	}
}

// use returns r for writing, after moving it to the back if the table keeps its order.
func (t *Table) use(r flat.Ref) *memory {
	if t.history.At(r).protection != queued && t.staysInPlace() {
		return t.history.Edit(r)
	}
	return t.history.Use(r)
}

// release ends any protection of r's newest receipt. If its client has finished
// with it, the replies go too.
func (t *Table) release(r flat.Ref, finished bool) {
	if t.isProtected(t.history.At(r)) {
		m := t.use(r)
		if t.countTimed(m, -1); m.protection == queued {
			t.protected--
		}
		m.protection = unprotected
		t.fold(uint64(m.latest), uint64(t.protected))
	}
	if m := t.history.At(r); finished && m.replies > 0 {
		t.dropReplies(m.kept[0].id, &t.history.Edit(r).keptReplies)
	}
}

// expireProtection goes by when sessions ended, so a receipt can be protected
// for up to a lease after that.
func (t *Table) expireProtection() {
	t.expireTimed()
	for range expirePerAdvance {
		r := t.history.OldestAside()
		if r == 0 || t.clock-t.history.At(r).lastUse < t.limits.Lease {
			return
		}
		t.release(r, false)
	}
}

// oldestUnprotected returns the credential that is next to be forgotten. There must be one. Those ahead of it have timed
// protections, which join the queue. Each does so once, and a crowded table makes no more of them.
func (t *Table) oldestUnprotected() flat.Ref {
	for {
		r := t.history.Oldest()
		m := t.history.At(r)
		if !t.isTimed(m) {
			return r
		}
		t.protect(r, m.lastUse, m.usedAt)
	}
}
