package session

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// Digest summarises the checksums of a session's requests 1 to n, in order.
// The digest of no requests is 0.
type Digest uint64

// Add returns the digest extended by one request: the first output of
// SplitMix64 seeded with d xor c.
func (d Digest) Add(c Checksum) Digest {
	z := (uint64(d) ^ uint64(c)) + 0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return Digest(z ^ z>>31)
}

// Receipt says which requests of an ended session ran. The zero Receipt says
// that this is unknown.
type Receipt struct {
	Known     bool
	Session   ID         // 0 if nothing ran
	Nonce     Nonce      // zero if nothing ran
	Watermark RequestNum // requests 1 to Watermark ran, and no other did or will
	Refused   uint16     // bit i: request Watermark-i was refused
	Digest    Digest     // of requests 1 to Watermark; trust the receipt only if it matches yours
}

// memory is what the table remembers of a credential's ended sessions.
type memory struct {
	latest  ID      // the last session to end
	horizon ID      // above this, every ended session that ran anything is in kept
	kept    [2]stub // newest first; id is 0 where there is none
	voucher voucher // of the last writer with one whose session ended; any others are in Table.spilled

	// Of kept[0].
	keptReplies
	lastUse time.Duration // while it is protected
	usedAt  time.Duration // likewise; see slot.usedAt
}

// keptReplies are those of a receipt. The fields that only a memory uses are here because they would cost eight bytes there.
type keptReplies struct {
	last    outcome
	refused uint16 // see Receipt
	replies uint8  // how many it keeps: the last is here, and any others in Table.earlier
	marks   marks

	refusedBefore uint16     // in kept[1]
	protection    protection // while that lasts the receipt is not forgotten, nor are its replies
	live          bool       // the credential has a slot; a snapshot leaves this out
}

type marks uint8

const (
	inRow        marks = 1 << iota // each of several replies has the commit number and the value after those of the one before
	outran                         // a request came for the session after it had ended
	emptyAwaited                   // the credential's latest session ran nothing, and last holds its nonce
	finishedWith                   // its writer has finished with that session, or with this stranded one
)

func (m marks) when(set bool) marks {
	if !set {
		return 0
	}
	return m
}

// stub is a stored receipt, less its refusals, which pack better in keptReplies.
type stub struct {
	nonce     Nonce
	id        ID
	watermark RequestNum
	digest    Digest
}

func (m *memory) receipt(i int) Receipt { return m.kept[i].receipt(*m.refusals(i)) }

// refusals returns those of kept[i].
func (m *memory) refusals(i int) *uint16 {
	if i == 0 {
		return &m.refused
	}
	return &m.refusedBefore
}

func (s *stub) receipt(refused uint16) Receipt {
	return Receipt{Known: true, Session: s.id, Nonce: s.nonce, Watermark: s.watermark, Refused: refused, Digest: s.digest}
}

// byNonce returns the receipt for a nonce that is not live and never will be.
// Its session, if it had one, was numbered above since.
func (m *memory) byNonce(nonce Nonce, since Commit) Receipt {
	for i := range m.kept {
		if m.kept[i].id != 0 && m.kept[i].nonce == nonce {
			return m.receipt(i)
		}
	}
	return Receipt{Known: ID(since) >= m.horizon}
}

// Receipt returns what ran in credential's session id, given the state after
// commit number applied. It is unknown for a live or future session.
func (t *Table) Receipt(applied Commit, credential Key, id ID) Receipt {
	if Commit(id) > applied {
		return Receipt{}
	}
	m := t.recall(&credential)
	for i := range m.kept {
		if id != 0 && m.kept[i].id == id {
			return m.receipt(i)
		}
	}
	if t.find(&credential, id) != 0 {
		return Receipt{}
	}
	if t.upgraded && id > m.latest {
		return Receipt{} // the credential never had it, so it may be a session under another log
	}
	return t.orStranded(Receipt{Known: id > m.horizon}, &credential, func(s *stub) bool { return s.id == id })
}

// recall returns the memory of a credential, which for one that is not
// remembered holds only the table's horizon. It is valid until the next call.
func (t *Table) recall(credential *Key) *memory {
	return t.memoryAt(t.history.FindLikely(credential, t.upcoming.likely))
}

func (t *Table) memoryAt(r flat.Ref) *memory {
	if r != 0 {
		return t.history.At(r)
	}
	t.stranger.horizon = t.horizon
	return &t.stranger
}

// remember records that s, the session of credential, is ending, and frees its
// ring. The credential has no protected receipt: opening s released any.
func (t *Table) remember(credential *Key, s *slot, how ending) {
	protect := s.yielded && s.watermark > 0 && how == displaced
	r := t.history.FindLikely(credential, s.memory)
	added := r == 0
	if added {
		var m *memory
		r, m = t.history.Add(credential)
		m.horizon = t.horizon
	}
	var m *memory
	if protect {
		m = t.protect(r, s.lastUse, s.usedAt)
	} else {
		m = t.use(r)
	}
	if t.exact {
		t.strandUnfinished(credential, m, s)
	} else if t.strands {
		t.guessStranded(credential, m, s, how)
	}
	m.latest, m.live = s.id, false
	t.noteInVoucher(credential, m, s)
	if s.watermark > 0 {
		t.dropReplies(m.kept[0].id, &m.keptReplies)
		m.keep(&s.nonce, s.id, s.watermark, s.digest, s.refused)
		if t.upgraded && how != finished {
			t.keepReplies(m, s)
		}
	} else if t.exact {
		m.noteEmpty(&s.nonce, how != finished)
	}
	if s.ring != 0 {
		t.rings.Free(s.ring)
	}
	t.foldMemory(m)
	if added && t.overfull() {
		t.forgetOldest()
	}
}

// keep adds a receipt, and drops the oldest.
func (m *memory) keep(nonce *Nonce, id ID, watermark RequestNum, digest Digest, refused uint16) {
	k := &m.kept[0]
	m.horizon, m.kept[1], m.refusedBefore, m.marks = max(m.horizon, m.kept[1].id), *k, m.refused, m.marks&^outran
	k.nonce, k.id, k.watermark, k.digest, m.refused = *nonce, id, watermark, digest, refused
}

func (t *Table) foldMemory(m *memory) {
	t.fold(uint64(m.horizon)+uint64(m.kept[0].digest)+uint64(m.kept[1].digest), uint64(m.latest))
}

// overfull reports whether a credential has to be forgotten, and one may be.
func (t *Table) overfull() bool { return t.history.Len() > max(t.limits.Receipts, t.protected) }

func (t *Table) forgetOldest() {
	r := t.oldestUnprotected()
	m := t.history.Edit(r)
	t.horizon = max(t.horizon, m.latest)
	t.dropPieces(m.kept[0].id, &m.keptReplies)
	t.spareVoucher(t.history.KeyAt(r), m)
	t.history.Remove(r)
	t.counts.Forgotten++
	t.fold(uint64(t.horizon), t.counts.Forgotten)
}
