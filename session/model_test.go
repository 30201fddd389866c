package session_test

import (
	"slices"
	"time"

	"corvale.example/harrowgate/session"
)

// model is the table's rules written the plain way: maps, scans, and every
// reply kept for ever. It shares no code with the table but Digest.Add.
type model struct {
	limits  session.Limits
	clock   time.Duration
	live    map[session.Key]*modelSession
	known   []*modelCredential // by when a session last ended, or protection began or ended
	horizon session.ID

	upgraded          bool
	revised           bool
	lean, exact       bool
	expired           time.Duration // the most that the clock, less the lease, has been since lean
	guessed, requeued int           // registrations that were taken for one-off writes, and timed protections that held up forgetting
	now, revisedAt    time.Duration // in log time
	passing           *modelSession // has no slot
	toPass            int           // requests until it ends

	all []*modelSession // the truth, against which receipts are checked
}

type modelSession struct {
	key        session.Key
	nonce      session.Nonce
	id         session.ID
	window     int
	ran        []session.Held
	lastUse    time.Duration
	usedAt     time.Duration // in log time
	priority   bool
	lastCommit session.Commit
	yielded    bool
}

type modelCredential struct {
	key             session.Key
	latest, horizon session.ID
	receipts        []*modelSession // oldest first
	protected       bool
	timed           bool          // its protection began while the table had room, and ends by the clock
	asked           time.Duration // while protected
	askedAt         time.Duration // the same in log time
	replies         int           // of the newest receipt
	outran          bool          // a later request came for that receipt's session
}

func (s *modelSession) receipt() session.Receipt {
	if len(s.ran) == 0 {
		return session.Receipt{Known: true}
	}
	r := session.Receipt{Known: true, Session: s.id, Nonce: s.nonce, Watermark: session.RequestNum(len(s.ran))}
	for i, h := range s.ran {
		r.Digest = r.Digest.Add(h.Checksum)
		if age := len(s.ran) - 1 - i; h.Reply.Refused && age < 16 {
			r.Refused |= 1 << age
		}
	}
	return r
}

func (m *model) credential(key session.Key) *modelCredential {
	for _, c := range m.known {
		if c.key == key {
			return c
		}
	}
	return &modelCredential{key: key, horizon: m.horizon}
}

func without(list []*modelCredential, c *modelCredential) []*modelCredential {
	return slices.DeleteFunc(list, func(other *modelCredential) bool { return other == c })
}

// end ends a session. waiting says that its client may still want replies, and
// protect that its credential has not gone on without them.
func (m *model) end(s *modelSession, waiting, protect bool) {
	delete(m.live, s.key)
	c := m.credential(s.key)
	c.latest = s.id
	added := !slices.Contains(m.known, c)
	if added {
		m.known = append(m.known, c)
	}
	if len(s.ran) > 0 {
		c.receipts, c.outran = append(c.receipts, s), false
		c.protected, c.asked, c.askedAt = protect && s.yielded, s.lastUse, s.usedAt
		c.timed = c.protected && m.hasRoom()
		m.endTimed(c)
		if c.replies = 0; m.upgraded && waiting {
			c.replies = min(len(s.ran), s.window)
		}
	}
	if len(c.receipts) > 2 {
		c.horizon, c.receipts = max(c.horizon, c.receipts[0].id), c.receipts[1:]
	}
	if !m.hasRoom() {
		m.toBack(c)
	}
	if added {
		m.forget(1)
	}
}

func (m *model) hasRoom() bool { return m.lean && len(m.known) < m.limits.Receipts*7/8 }

func (m *model) toBack(c *modelCredential) { m.known = append(without(m.known, c), c) }

// endTimed ends a timed protection once a whole period of 2^28 ns has begun since it was a lease old, under any lease so far.
func (m *model) endTimed(c *modelCredential) {
	if c.timed && c.asked < m.expired-m.expired%(1<<28) {
		c.protected, c.timed = false, false
	}
}

func (m *model) forget(limit int) {
	for _, c := range slices.Clone(m.known) {
		switch {
		case limit == 0 || len(m.known) <= m.limits.Receipts || !slices.ContainsFunc(m.known, func(c *modelCredential) bool { return !c.protected }):
		case !c.protected:
			m.horizon, m.known, limit = max(m.horizon, c.latest), without(m.known, c), limit-1
		case c.timed:
			c.timed, m.requeued = false, m.requeued+1
			m.toBack(c)
		}
	}
}

func (m *model) release(c *modelCredential, finished bool) {
	if c.protected && (!c.timed || !m.hasRoom()) {
		m.toBack(c)
	}
	c.protected, c.timed = false, false
	if finished {
		c.replies = 0
	}
}

// newest returns the session of c's newest receipt, or an empty one.
func (c *modelCredential) newest() *modelSession {
	if len(c.receipts) == 0 {
		return &modelSession{nonce: session.Nonce{255}}
	}
	return c.receipts[len(c.receipts)-1]
}

func (m *model) askAfter(key session.Key, id session.ID) {
	if c := m.credential(key); c.protected && c.newest().id == id {
		if c.asked, c.askedAt, c.timed = m.clock, m.now, c.timed && m.hasRoom(); !c.timed {
			m.toBack(c)
		}
	}
}

// oldest returns the longest idle of the yielded sessions, or of the others, and how many there are.
func (m *model) oldest(yielded bool) (oldest *modelSession, count int) {
	for _, s := range m.live {
		if s.yielded == yielded {
			if count++; oldest == nil || s.lastCommit < oldest.lastCommit {
				oldest = s
			}
		}
	}
	return oldest, count
}

func (m *model) lapsed(s *modelSession) bool {
	return s != nil && !s.yielded && m.clock-s.lastUse >= m.limits.Lease
}

func (m *model) victim() *modelSession {
	s, _ := m.oldest(false)
	if !m.lapsed(s) {
		s, _ = m.oldest(true)
	}
	return s
}

func (m *model) advance(by time.Duration) {
	m.clock += by
	if m.lean {
		m.expired = max(m.expired, m.clock-m.limits.Lease)
	}
	for _, c := range m.known {
		m.endTimed(c)
	}
	for _, c := range slices.Clone(m.known) {
		if c.timed {
			continue
		}
		if c.protected && m.clock-c.asked < m.limits.Lease {
			break
		}
		m.release(c, false)
	}
	m.forget(len(m.known))
	for len(m.live) > m.limits.Slots && m.victim() != nil {
		m.end(m.victim(), true, true)
	}
}

func (m *model) register(at session.Commit, r session.Registration) session.Admission {
	s, c := m.live[r.Credential], m.credential(r.Credential)
	wait := func(onClock, inLogTime time.Duration) time.Duration {
		if m.revised && r.Priority {
			return min(onClock-m.clock, max(inLogTime, m.revisedAt)-m.now) + 5*time.Second
		}
		return onClock - m.clock + 5*time.Second
	}
	switch since := session.ID(r.Since); {
	case r.Window < 1 || r.Window > 16:
		return session.Admission{Decision: session.BadWindow}
	case r.Since >= at:
		return session.Admission{Decision: session.SinceAhead}
	case s != nil && s.nonce == r.Nonce:
		s.lastUse, s.usedAt, s.lastCommit = m.clock, m.now, at
		return session.Admission{Decision: session.Resumed, Session: s.id, Window: s.window, Yielded: s.yielded}
	case since < c.latest || since < c.horizon || s != nil && since < s.id:
		a := session.Admission{Decision: session.Outdated, Receipt: session.Receipt{Known: since >= c.horizon}}
		for _, old := range c.receipts {
			if old.nonce == r.Nonce {
				a.Receipt = old.receipt()
				m.askAfter(r.Credential, old.id)
				c.outran = c.outran || m.exact && old == c.newest() && r.Requests > 0 && int(r.First)+r.Requests-1 > len(old.ran)
			}
		}
		return a
	case s != nil && r.Finished != s.nonce && len(s.ran) > 0 && wait(s.lastUse, s.usedAt) > 0:
		return session.Admission{Decision: session.Busy, RetryAfter: wait(s.lastUse, s.usedAt)}
	case c.protected && r.Finished != c.newest().nonce && wait(c.asked, c.askedAt) > 0:
		return session.Admission{Decision: session.Busy, RetryAfter: wait(c.asked, c.askedAt)}
	}

	a, victim := m.place(at, r)
	if a.Decision == session.Full || a.Decision == session.NeedsFirst {
		return a
	}
	m.release(c, r.Finished == c.newest().nonce)
	if s != nil {
		m.end(s, r.Finished != s.nonce, false)
	}
	if victim != nil {
		m.end(victim, true, true)
	}
	a.Session, a.Window = session.ID(at), r.Window
	if s != nil && a.Decision == session.Opened {
		a.Decision = session.TookOver
	}
	s = &modelSession{key: r.Credential, nonce: r.Nonce, id: a.Session, window: r.Window, lastUse: m.clock, usedAt: m.now, lastCommit: at, yielded: a.Yielded}
	s.priority = m.revised && r.Priority
	if m.all = append(m.all, s); a.Decision != session.Passing {
		m.live[s.key] = s
		return a
	}
	s.yielded, m.passing, m.toPass = true, s, r.Requests+1
	m.passed()
	return a
}

func (m *model) passed() {
	if m.toPass--; m.toPass == 0 {
		m.end(m.passing, true, true)
		m.passing = nil
	}
}

// place is the last rule of registration: it finds a slot, and whose it was.
func (m *model) place(at session.Commit, r session.Registration) (_ session.Admission, victim *modelSession) {
	promises := 0
	for _, c := range m.known {
		if c.protected && c.key != r.Credential {
			promises++
		}
	}
	for _, s := range m.live {
		if s.yielded && s.key != r.Credential {
			promises++
		}
	}
	lease, victim := m.lease(r)
	_, leased := m.oldest(false)
	switch {
	case !m.upgraded || r.Tenure == session.Lease || promises+m.limits.Receipts/32 >= m.limits.Receipts:
		return lease, victim
	case r.Tenure == session.LeaseOrYield && lease.Decision != session.Full && 2*leased < m.limits.Slots:
		return lease, victim
	case m.live[r.Credential] != nil || len(m.live) < m.limits.Slots:
		return session.Admission{Decision: session.Opened, Yielded: true}, nil
	case m.lean && r.Tenure == session.Yield && r.First == 1 && r.Requests >= 1 && r.Requests <= min(3, r.Window) &&
		(r.Window == 1 || m.guessesOneOff(at, m.credential(r.Credential), r.Requests)):
		return session.Admission{Decision: session.Passing}, nil
	case len(m.live) == m.limits.Slots && m.victim() != nil:
		return session.Admission{Decision: session.Opened, Yielded: true}, m.victim()
	case r.Requests > 0 && r.First != 1:
		return session.Admission{Decision: session.NeedsFirst}, nil
	default:
		return session.Admission{Decision: session.Passing}, nil
	}
}

// guessesOneOff wants a last session of no more requests that followed a pause, and a pause since that no slot would be worth.
func (m *model) guessesOneOff(at session.Commit, c *modelCredential, requests int) bool {
	last, before := c.newest(), 0
	if len(c.receipts) > 1 {
		before = int(c.receipts[0].id)
	}
	numbers, pause := int(at)-1-int(last.id), m.clock-c.asked
	brief := numbers >= 2*m.limits.Slots && pause*time.Duration(2*m.limits.Slots) < 150*time.Millisecond*time.Duration(numbers)
	guess := !c.outran && len(last.ran) >= 1 && len(last.ran) <= requests && int(last.id)-before >= numbers/2 && (!c.protected || pause >= 5*time.Second || brief)
	if guess {
		m.guessed++
	}
	return guess
}

// surplus returns how many leases there are beyond what a credential may lease.
func (m *model) surplus(r session.Registration) int {
	if _, leased := m.oldest(false); m.revised && !r.Priority {
		return max(0, leased+m.limits.Slots/64-m.limits.Slots)
	}
	return 0
}

// lease keeps a 64th of the slots from ordinary credentials. They may still
// replace a lease, their own or one that has lapsed, but not those of priority credentials that make up the surplus.
func (m *model) lease(r session.Registration) (_ session.Admission, victim *modelSession) {
	own := m.live[r.Credential]
	oldest, leased := m.oldest(false)
	if m.upgraded && !r.Priority {
		leased += m.limits.Slots / 64
	}
	for range m.surplus(r) {
		var next *modelSession
		for _, s := range m.live {
			if !s.yielded && s.lastCommit > oldest.lastCommit && (next == nil || s.lastCommit < next.lastCommit) {
				next = s
			}
		}
		if m.lapsed(oldest) && oldest.priority {
			oldest = next
		}
	}
	switch mayAdd := leased < m.limits.Slots; {
	case own != nil && !own.yielded, mayAdd && (own != nil || len(m.live) < m.limits.Slots):
		return session.Admission{Decision: session.Opened}, nil
	case len(m.live) <= m.limits.Slots && m.lapsed(oldest):
		return session.Admission{Decision: session.Opened}, oldest
	case len(m.live) <= m.limits.Slots && mayAdd && m.victim() != nil:
		return session.Admission{Decision: session.Opened}, m.victim()
	case oldest == nil:
		return session.Admission{Decision: session.Full, RetryAfter: time.Millisecond}, nil
	}
	return session.Admission{Decision: session.Full, RetryAfter: max(time.Millisecond, oldest.lastUse+m.limits.Lease-m.clock)}, nil
}

// use returns session id, renewed, or nil if it is not live.
func (m *model) use(at session.Commit, key session.Key, id session.ID) *modelSession {
	s := m.live[key]
	if s == nil || s.id != id {
		return nil
	}
	s.lastUse, s.usedAt, s.lastCommit = m.clock, m.now, at
	return s
}

func (m *model) request(r session.Request, reply session.Reply) session.Answer {
	s := m.use(reply.Commit, r.Credential, r.Session)
	if m.passing != nil {
		s = m.passing
		defer m.passed()
	}
	if s == nil {
		m.askAfter(r.Credential, r.Session)
		return session.Answer{Verdict: session.Ended}
	}
	n, a := int(r.Number), len(s.ran)
	answer := session.Answer{Expected: session.RequestNum(a + 1)}
	switch {
	case n == a+1:
		s.ran = append(s.ran, session.Held{Number: r.Number, Checksum: r.Checksum, Reply: reply})
		answer = session.Answer{Verdict: session.Applied, Reply: reply, Expected: r.Number + 1}
	case n > a+1:
		answer.Verdict = session.Gap
	case n == 0 || n <= a-s.window:
		answer.Verdict = session.Stale
	case s.ran[n-1].Checksum != r.Checksum:
		answer.Verdict = session.Conflict
	case n == a:
		answer.Verdict, answer.Reply = session.Replayed, s.ran[n-1].Reply
	default:
		answer.Verdict, answer.Reply = session.AlreadyApplied, s.ran[n-1].Reply
	}
	return answer
}

// receiptOf answers for a session that has ended.
func (m *model) receiptOf(s *modelSession) session.Receipt {
	c := m.credential(s.key)
	if slices.Contains(c.receipts, s) {
		return s.receipt()
	}
	return session.Receipt{Known: s.id > c.horizon}
}

// repliesOf returns the replies that the receipt of s keeps.
func (m *model) repliesOf(s *modelSession) []session.Reply {
	if c := m.credential(s.key); c.newest() == s {
		return s.lastReplies(c.replies)
	}
	return nil
}

func (s *modelSession) lastReplies(n int) (replies []session.Reply) {
	for _, h := range s.ran[max(0, len(s.ran)-n):] {
		replies = append(replies, h.Reply)
	}
	return replies
}
