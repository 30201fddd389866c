package session

// Request is one numbered request in a session.
type Request struct {
	Credential Key
	Session    ID
	Number     RequestNum
	Checksum   Checksum
}

// Reply is what running a request produced.
type Reply struct {
	Commit  Commit // when it ran
	Value   uint64 // the state machine's result, or its reason for refusing
	Refused bool
}

// Verdict is the outcome of a request.
type Verdict uint8

const (
	_ Verdict = iota
	// Applied: it ran now. Reply.Refused says if the state machine declined it.
	Applied
	// Replayed: it is the latest request and ran before. Reply is the original.
	Replayed
	// AlreadyApplied: it is an earlier request and ran before. Reply is the original.
	AlreadyApplied
	// Conflict: the number belongs to a request with another checksum.
	Conflict
	// Stale: the number is used and its reply is gone. It may well have run.
	Stale
	// Gap: an earlier request is missing. Another copy of this one may yet run.
	Gap
	// Ended: the session is not in the table. See Table.Receipt.
	Ended
	// Undecided comes only from Peek: the request has to go through the log.
	Undecided
)

// Answer answers a Request.
type Answer struct {
	Verdict  Verdict
	Reply    Reply      // Applied, Replayed, AlreadyApplied
	Expected RequestNum // the next number that the session will run; 0 if not live
}

// Request decides a committed request and renews its session's lease. If the
// request is the next in its session, Request calls run, which must not use the
// table, and keeps the result as the reply.
func (t *Table) Request(at Commit, r Request, run func() (value uint64, refused bool)) (a Answer) {
	t.RequestInto(&a, at, &r, run)
	return a
}

// RequestInto is Request, with its result in a. It is quicker, since it copies nothing.
func (t *Table) RequestInto(a *Answer, at Commit, r *Request, run func() (value uint64, refused bool)) {
	t.begin(at)
	if t.passing.requests > 0 {
		t.requestInPassing(a, r, run)
		return
	}
	ref := t.find(&r.Credential, r.Session)
	if ref == 0 {
		t.askedAfter(&r.Credential, r.Session)
		t.counts.Rejected++
		t.fold(uint64(Ended), uint64(at))
		*a = Answer{Verdict: Ended}
		return
	}
	t.serve(a, t.renew(ref), r, run)
}

// serve decides a request of s, at the table's commit number.
func (t *Table) serve(a *Answer, s *slot, r *Request, run func() (value uint64, refused bool)) {
	at := t.commit
	if r.Number == s.watermark+1 {
		value, refused := run()
		t.record(s, held{checksum: r.Checksum, commit: at, value: value}, refused)
		a.Verdict, a.Reply, a.Expected = Applied, Reply{at, value, refused}, s.watermark+1
		return
	}
	*a = t.classify(s, r)
	if a.Verdict == Replayed || a.Verdict == AlreadyApplied {
		t.counts.Repeated++
	} else {
		t.counts.Rejected++
	}
	t.fold(uint64(a.Verdict)+a.Reply.Value<<8, uint64(a.Reply.Commit))
}

// Peek answers a request from the state after commit number applied, and
// changes nothing. Its answers are safe to give even from a replica that is
// behind: where that could matter, the verdict is Undecided.
func (t *Table) Peek(applied Commit, r Request) Answer {
	ref := t.find(&r.Credential, r.Session)
	switch {
	case ref == 0 && Commit(r.Session) <= applied:
		return Answer{Verdict: Ended}
	case ref == 0 || r.Number > t.slots.At(ref).watermark:
		return Answer{Verdict: Undecided}
	}
	return t.classify(t.slots.At(ref), &r)
}

// classify answers a request that is not the next in its session.
func (t *Table) classify(s *slot, r *Request) Answer {
	a := Answer{Expected: s.watermark + 1}
	switch age := s.watermark - r.Number; {
	case r.Number > s.watermark:
		// Running it would lift the watermark past a request still in
		// flight, which would then look applied.
		a.Verdict = Gap
	case age >= s.replies():
		a.Verdict = Stale
	default:
		checksum, reply := t.reply(s, age)
		switch {
		case checksum != r.Checksum:
			a.Verdict = Conflict
		case age == 0:
			a.Verdict, a.Reply = Replayed, reply
		default:
			a.Verdict, a.Reply = AlreadyApplied, reply
		}
	}
	return a
}

// replies returns how many replies s holds.
func (s *slot) replies() RequestNum { return min(s.watermark, RequestNum(s.window)) }

// reply returns the held reply to request watermark-age, and its checksum.
func (t *Table) reply(s *slot, age RequestNum) (Checksum, Reply) {
	h := &s.latest
	if age > 0 {
		h = &t.rings.At(s.ring)[(s.watermark-age)%MaxWindow]
	}
	return h.checksum, Reply{Commit: h.commit, Value: h.value, Refused: s.refused>>age&1 == 1}
}

// record makes h the reply to the next request.
func (t *Table) record(s *slot, h held, refused bool) {
	if s.window > 1 && s.watermark > 0 {
		if s.ring == 0 {
			s.ring = t.rings.Alloc()
		}
		t.rings.Edit(s.ring)[s.watermark%MaxWindow] = s.latest
	}
	s.watermark++
	s.latest = h
	if t.upgraded {
		s.lastRan = t.clock
	}
	s.digest = s.digest.Add(h.checksum)
	s.refused = t.countRun(s.refused, refused)
	t.fold(uint64(s.digest)+h.value, uint64(s.watermark)<<16|uint64(s.refused))
}

// countRun counts a request that has run, and adds it to the bits of its session's refusals.
func (t *Table) countRun(refusals uint16, refused bool) uint16 {
	if refused {
		t.counts.Refused++
		return refusals<<1 | 1
	}
	t.counts.Applied++
	return refusals << 1
}
