package session

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// A session that yields may end before its client has its replies. So its
// receipt is protected: the table neither forgets it nor drops its replies until
// the client says that it has finished, or has not asked for a lease. Yield is
// honoured only while that promise can be kept. Other receipts keep their
// replies too, for as long as there is room.

const (
	// A 32nd of the receipts is never promised. Otherwise those of leased sessions
	// could be forgotten the moment they were made.
	unpromisedShare = 32
	// A quarter as many receipts as the limit may keep more than one reply.
	earlierShare = 4
	// expirePerAdvance bounds the protections that one entry ends.
	expirePerAdvance = 4096
)

// An outcome is a reply as a receipt keeps it. The receipt's digest stands in
// for the request's checksum.
type outcome struct {
	commit Commit
	value  uint64
}

// earlier holds a receipt's replies before the last, newest first.
type earlier struct {
	count    int
	outcomes [MaxWindow - 1]outcome
}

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

// earlierLimit is passed only by the sessions that had yielded before it was reached.
func (t *Table) earlierLimit() int { return (t.limits.Receipts + earlierShare - 1) / earlierShare }

// protect protects the newest receipt of r for a lease from lastUse, and returns r for writing.
func (t *Table) protect(r flat.Ref, lastUse time.Duration) *memory {
	m := t.history.SetAside(r)
	if !m.protected {
		t.protected++
	}
	m.protected, m.lastUse = true, lastUse
	t.fold(uint64(lastUse), uint64(t.protected))
	return m
}

// askedAfter renews the protection of session id's receipt, as the request would
// have renewed the session.
func (t *Table) askedAfter(credential *Key, id ID) {
	r := t.history.Find(credential)
	if m := t.memoryAt(r); m.protected && m.kept[0].id == id {
		if t.protect(r, t.clock).replies > 1 {
			t.earlier.Use(t.earlier.Find(credential))
		}
	}
}

// release ends any protection of r's newest receipt. If its client has finished
// with it, the replies go too.
func (t *Table) release(r flat.Ref, finished bool) {
	if t.history.At(r).protected {
		m := t.history.Use(r)
		m.protected, m.lastUse = false, 0
		t.protected--
		t.fold(uint64(m.latest), uint64(t.protected))
	}
	if finished && t.history.At(r).replies > 0 {
		credential := t.history.Key(r)
		t.dropReplies(&credential, t.history.Edit(r))
	}
}

// expireProtection goes by when sessions ended, so a receipt can be protected
// for up to a lease after that.
func (t *Table) expireProtection() {
	for range expirePerAdvance {
		r := t.history.OldestAside()
		if r == 0 || t.clock-t.history.At(r).lastUse < t.limits.Lease {
			return
		}
		t.release(r, false)
	}
}

// keepReplies copies the replies of s, which is ending, to its receipt in m.
func (t *Table) keepReplies(credential *Key, m *memory, s *slot) {
	m.replies, m.last = 1, outcome{s.latest.commit, s.latest.value}
	if s.replies() == 1 || !m.protected && t.earlier.Len() >= t.earlierLimit() {
		return
	}
	_, e := t.earlier.Add(credential)
	m.replies, e.count = uint8(s.replies()), int(s.replies())-1
	for i := range e.count {
		_, reply := t.reply(s, RequestNum(i+1))
		e.outcomes[i] = outcome{reply.Commit, reply.Value}
	}
}

func (t *Table) dropReplies(credential *Key, m *memory) {
	if m.replies > 1 {
		t.earlier.Remove(t.earlier.Find(credential))
	}
	m.replies, m.last = 0, outcome{}
}

// dropEarlier makes room for new promises at the cost of up to limit receipts that are not protected.
func (t *Table) dropEarlier(limit int) {
	for ; limit > 0 && t.earlier.Len() >= max(1, t.earlierLimit()); limit-- {
		oldest := t.earlier.Oldest()
		credential := t.earlier.Key(oldest)
		r := t.history.Find(&credential)
		if t.history.At(r).protected {
			return
		}
		t.history.Edit(r).replies = 1
		t.earlier.Remove(oldest)
	}
}

// AppendReplies appends the replies that the receipt of credential's session id
// keeps, oldest first. The last is to the receipt's Watermark. Like the rest of
// a receipt, they are the caller's own only if its Digest is.
func (t *Table) AppendReplies(replies []Reply, credential Key, id ID) []Reply {
	m := t.recall(&credential)
	if m.kept[0].id != id || m.replies == 0 {
		return replies
	}
	add := func(o outcome, age int) {
		replies = append(replies, Reply{Commit: o.commit, Value: o.value, Refused: m.refused[0]>>age&1 == 1})
	}
	if m.replies > 1 {
		e := t.earlier.At(t.earlier.Find(&credential))
		for i := e.count - 1; i >= 0; i-- {
			add(e.outcomes[i], i+1)
		}
	}
	add(m.last, 0)
	return replies
}
