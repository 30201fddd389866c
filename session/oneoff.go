package session

import (
	"time"

	"corvale.example/harrowgate/internal/base/flat"
)

// A slot lets a client send further requests while earlier ones are in flight. A session whose requests all come with its
// registration gains little from it, so it takes only a free one. In a full table it passes, as if every slot were leased.

const (
	// After a pause of rarePause, another request is unlikely to follow within a round trip.
	rarePause = 5 * time.Second
	// A slot that is taken away within uselessStay is gone before a gateway's next request could reach it.
	uselessStay = 150 * time.Millisecond
	// MaxOneOff is the most requests that a one-off write has. More usually fill a datagram, and then another may follow.
	MaxOneOff = 3
)

// isOneOff reports whether nothing follows the few requests of a registration that yields.
// A client says so with a window of 1. For any other the table guesses.
func (t *Table) isOneOff(committed Commit, r *Registration, m *memory) bool {
	if !t.lean || r.Tenure != Yield || r.First != 1 || r.Requests < 1 || r.Requests > min(MaxOneOff, r.Window) {
		return false
	}
	return r.Window == 1 || t.writesAtOnce(committed, m, r.Requests)
}

// writesAtOnce is that guess. A wrong one makes the next request wait for a round trip, and changes no outcome.
func (t *Table) writesAtOnce(committed Commit, m *memory, requests int) bool {
	// The last session must have had no more requests than these, and none that came too late.
	// The pause before the last session must have been about as long as the present one. Otherwise that session
	// may have been the rest of a burst, which a wrong guess had divided.
	last, before := m.kept[0].id, m.kept[1].id
	numbers := ID(committed) - last
	if ran := m.kept[0].watermark; ran == 0 || ran > RequestNum(requests) || m.marks&outran != 0 || last-before < numbers/2 {
		return false
	}
	pause := t.clock - m.lastUse
	if !t.isProtected(m) || pause >= rarePause {
		return true
	}
	// A visit uses two commit numbers. So this is how long a slot would have lasted, had each visit in the pause taken one.
	turnover := ID(2 * t.limits.Slots)
	return numbers >= turnover && ID(pause)*turnover/numbers < ID(uselessStay)
}

// noteOutrun follows an Outdated registration. If that brings later requests for the session of the credential's
// newest receipt, the next registration will bring them again, and needs a slot.
func (t *Table) noteOutrun(r *Registration, memory flat.Ref) {
	m := t.memoryAt(memory)
	if last := &m.kept[0]; t.exact && last.id != 0 && last.nonce == r.Nonce && r.Requests > 0 && r.First+RequestNum(r.Requests-1) > last.watermark {
		t.history.Edit(memory).marks |= outran
		t.fold(uint64(last.id), uint64(outran))
	}
}

// A OneOff is a Registration that yields, with its requests from 1 on: at most MaxOneOff, and at most its Window, which is in range.
type OneOff struct {
	Credential       Key
	Nonce            Nonce
	Since            Commit
	Voucher          time.Duration
	Checksum         Checksum // of request 1
	Finished         [flat.AbridgedSize]byte
	Place            uint32 // where the table probably remembers the credential, or 0; Passes sets it
	Window, Requests uint8
	Priority         bool
}

// Passes reports whether Pass may take the place of Register at commit number at, and of Request at the following ones. That is so
// for a credential that writes once as it did before, if Register would decide Passing. It changes nothing in the table.
func (t *Table) Passes(at Commit, r *OneOff) bool {
	if t.slots.Len() < t.limits.Slots || !t.staysInPlace() || r.Since >= at || t.mayHaveBars && t.findBar(&r.Credential, &r.Nonce) != 0 {
		return false
	}
	ref := t.history.FindLikely(&r.Credential, flat.Ref(r.Place))
	if r.Place = uint32(ref); ref == 0 {
		return false
	}
	m := t.history.At(ref)
	writer, last, promised := writerOf(&r.Nonce), &m.kept[0].nonce, t.isTimed(m)
	// Nothing outside the credential's memory may be concerned: no slot, queue, piece, stranded session or spilled voucher.
	if m.live || m.protection == queued || m.hasPieces() || !m.voucher.isOf(writer) && (r.Voucher > 0 || t.spilled.Len() > 0 || m.latest != m.kept[0].id) {
		return false
	}
	if t.exact && (m.latest != m.kept[0].id || !r.finishes(last) && (promised || r.Finished != [flat.AbridgedSize]byte{})) {
		return false
	}
	awaited := m.replies > 0 && writerOf(last) != writer || promised && t.unusedFor(r.Priority, m.lastUse, m.usedAt) < TakeoverIdle
	return ID(r.Since) >= max(m.latest, m.horizon) && (!awaited || r.finishes(last)) && t.mayProtect(promised) && (r.Window == 1 || t.writesAtOnce(at-1, m, int(r.Requests)))
}

func (r *OneOff) finishes(nonce *Nonce) bool {
	return r.Finished != [flat.AbridgedSize]byte{} && r.Finished == flat.AbridgedHead(nonce)
}

// Pass follows at once on a Passes that reported true. The requests have run, with values that count up from value.
// later has the checksums of those after the first. It leaves just the state and the Digest that Register and Request would,
// and returns the digest of the receipt and Admission.Voucher.
func (t *Table) Pass(at Commit, r *OneOff, later []Checksum, value uint64) (_ Digest, voucher time.Duration) {
	t.beginOther(at)
	t.commit += Commit(r.Requests)
	t.fold(uint64(Passing), uint64(at))
	t.priority = t.priority || r.Priority
	t.counts.Registered++
	t.counts.Passed++
	t.counts.Applied += uint64(r.Requests)
	m := t.history.Edit(flat.Ref(r.Place))
	if t.isTimed(m) {
		t.countTimed(m, -1)
		t.fold(uint64(m.latest), uint64(t.protected))
	}
	if r.Voucher > 0 {
		voucher = t.extendVoucher(&m.voucher, r.Voucher)
	}
	digest := Digest(0).Add(r.Checksum)
	t.fold(uint64(digest)+value, 1<<16)
	for i, checksum := range later {
		digest, value = digest.Add(checksum), value+1
		t.fold(uint64(digest)+value, uint64(i+2)<<16)
	}

	m.protection, m.lastUse, m.usedAt = timed, t.clock, t.logTime
	t.countTimed(m, +1)
	t.fold(uint64(t.clock), uint64(t.protected))
	m.latest, m.replies, m.marks, m.last.commit, m.last.value = ID(at), r.Requests, inRow.when(r.Requests > 1), t.commit, value
	if m.voucher.isOf(writerOf(&r.Nonce)) {
		m.voucher.last = ID(at)
	}
	m.keep(&r.Nonce, ID(at), RequestNum(r.Requests), digest, 0)
	t.foldMemory(m)
	return digest, voucher
}
