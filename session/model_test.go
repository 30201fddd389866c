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
	known   []*modelCredential // by when a session last ended
	horizon session.ID
	all     []*modelSession // the truth, against which receipts are checked
}

type modelSession struct {
	key        session.Key
	nonce      session.Nonce
	id         session.ID
	window     int
	ran        []session.Held
	lastUse    time.Duration
	lastCommit session.Commit
}

type modelCredential struct {
	key             session.Key
	latest, horizon session.ID
	receipts        []*modelSession // oldest first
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

func (m *model) end(s *modelSession) {
	delete(m.live, s.key)
	c := m.credential(s.key)
	c.latest = s.id
	if len(s.ran) > 0 {
		c.receipts = append(c.receipts, s)
	}
	if len(c.receipts) > 2 {
		c.horizon, c.receipts = max(c.horizon, c.receipts[0].id), c.receipts[1:]
	}
	m.known = append(slices.DeleteFunc(m.known, func(other *modelCredential) bool { return other == c }), c)
	m.forget()
}

func (m *model) forget() {
	for len(m.known) > m.limits.Receipts {
		m.horizon, m.known = max(m.horizon, m.known[0].latest), m.known[1:]
	}
}

func (m *model) oldest() (oldest *modelSession) {
	for _, s := range m.live {
		if oldest == nil || s.lastCommit < oldest.lastCommit {
			oldest = s
		}
	}
	return oldest
}

func (m *model) lapsed(s *modelSession) bool { return m.clock-s.lastUse >= m.limits.Lease }

func (m *model) advance(by time.Duration) {
	m.clock += by
	m.forget()
	for len(m.live) > m.limits.Slots && m.lapsed(m.oldest()) {
		m.end(m.oldest())
	}
}

func (m *model) register(at session.Commit, r session.Registration) session.Admission {
	s, c := m.live[r.Credential], m.credential(r.Credential)
	decision := session.Opened
	switch since := session.ID(r.Since); {
	case r.Window < 1 || r.Window > 16:
		return session.Admission{Decision: session.BadWindow}
	case r.Since >= at:
		return session.Admission{Decision: session.SinceAhead}
	case s != nil && s.nonce == r.Nonce:
		s.lastUse, s.lastCommit = m.clock, at
		return session.Admission{Decision: session.Resumed, Session: s.id, Window: s.window}
	case since < c.latest || since < c.horizon || s != nil && since < s.id:
		a := session.Admission{Decision: session.Outdated, Receipt: session.Receipt{Known: since >= c.horizon}}
		for _, old := range c.receipts {
			if old.nonce == r.Nonce {
				a.Receipt = old.receipt()
			}
		}
		return a
	case s != nil:
		if idle := m.clock - s.lastUse; r.Finished != s.nonce && len(s.ran) > 0 && idle < 5*time.Second {
			return session.Admission{Decision: session.Busy, RetryAfter: 5*time.Second - idle}
		}
		decision = session.TookOver
		m.end(s)
	case len(m.live) >= m.limits.Slots:
		victim := m.oldest()
		if !m.lapsed(victim) || len(m.live) > m.limits.Slots {
			return session.Admission{Decision: session.Full, RetryAfter: max(time.Millisecond, victim.lastUse+m.limits.Lease-m.clock)}
		}
		m.end(victim)
	}
	s = &modelSession{key: r.Credential, nonce: r.Nonce, id: session.ID(at), window: r.Window, lastUse: m.clock, lastCommit: at}
	m.live[s.key], m.all = s, append(m.all, s)
	return session.Admission{Decision: decision, Session: s.id, Window: s.window}
}

// use returns session id, renewed, or nil if it is not live.
func (m *model) use(at session.Commit, key session.Key, id session.ID) *modelSession {
	s := m.live[key]
	if s == nil || s.id != id {
		return nil
	}
	s.lastUse, s.lastCommit = m.clock, at
	return s
}

func (m *model) request(r session.Request, reply session.Reply) session.Answer {
	s := m.use(reply.Commit, r.Credential, r.Session)
	if s == nil {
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
