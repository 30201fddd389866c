package session

import "time"

// A slot lets a client send further requests while earlier ones are in flight. A session that will have only one request
// gains little from it, so it takes only a free one. In a full table it passes, as if every slot were leased.

const (
	// After a pause of rarePause, another request is unlikely to follow within a round trip.
	rarePause = 5 * time.Second
	// A slot that is taken away within uselessStay is gone before a gateway's next request could reach it.
	uselessStay = 150 * time.Millisecond
)

// isOneOff reports whether nothing follows the one request of a registration that yields.
// A client says so with a window of 1. For any other the table guesses.
func (t *Table) isOneOff(committed Commit, r *Registration, m *memory) bool {
	if !t.lean || r.Tenure != Yield || r.First != 1 || r.Requests != 1 {
		return false
	}
	return r.Window == 1 || t.writesSingly(committed, m)
}

// writesSingly is that guess. A wrong one makes the next request wait for a round trip, and changes no outcome.
func (t *Table) writesSingly(committed Commit, m *memory) bool {
	// The pause before the last session must have been about as long as the present one. Otherwise that session
	// may have been the rest of a burst, which a wrong guess had divided.
	last, before := m.kept[0].id, m.kept[1].id
	numbers := ID(committed) - last
	if m.kept[0].watermark != 1 || last-before < numbers/2 {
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

// Passed is the outcome of a session that ran one request without a slot.
type Passed struct {
	Reply   Reply
	Digest  Digest        // of its receipt
	Voucher time.Duration // see Admission
}

// PassOne is a quicker Register at commit number at, and Request of request 1 at the next, for a credential
// that writes once as it did before. It leaves just the same state and Digest as those would.
// For any other registration it reports false, and has done nothing.
func (t *Table) PassOne(p *Passed, at Commit, r *Registration, checksum Checksum, run func() (value uint64, refused bool)) bool {
	if r.Requests != 1 || t.slots.Len() < t.limits.Slots || !t.staysInPlace() {
		return false
	}
	ruled, o := t.decide(at-1, r)
	if ruled.Decision != Passing || o.memory == 0 {
		return false
	}
	// Nothing outside the credential's memory may be concerned: no queue, piece, stranded session or spilled voucher.
	m := t.history.Edit(o.memory)
	writer, last := writerOf(&r.Nonce), &m.kept[0].nonce
	vouched := m.voucher.isOf(writer)
	if m.protection == queued || m.replies > 1 || m.replies == 1 && writerOf(last) != writer && !r.finishes(last) ||
		!vouched && (r.Voucher > 0 || t.spilled.Len() > 0 || m.latest != m.kept[0].id) {
		return false
	}

	t.beginOther(at)
	t.fold(uint64(Passing), uint64(at))
	t.priority = t.priority || r.Priority
	t.counts.Registered++
	t.counts.Passed++
	if t.isTimed(m) {
		t.countTimed(m, -1)
		t.fold(uint64(m.latest), uint64(t.protected))
	}
	if p.Voucher = 0; r.Voucher > 0 {
		p.Voucher = t.extendVoucher(&m.voucher, r)
	}

	t.commit++
	value, refused := run()
	digest, refusals := Digest(0).Add(checksum), t.countRun(0, refused)
	t.fold(uint64(digest)+value, 1<<16|uint64(refusals))
	p.Reply.Commit, p.Reply.Value, p.Reply.Refused, p.Digest = t.commit, value, refused, digest

	m.protection, m.lastUse, m.usedAt = timed, t.clock, t.logTime
	t.countTimed(m, +1)
	t.fold(uint64(t.clock), uint64(t.protected))
	m.latest, m.replies, m.last.commit, m.last.value = ID(at), 1, t.commit, value
	if vouched {
		m.voucher.last = ID(at)
	}
	m.keep(&r.Nonce, ID(at), 1, digest, refusals)
	t.foldMemory(m)
	return true
}
