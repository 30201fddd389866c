package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// streamPatience and callPatience are how long a registration waits in
	// silence before its client is told retry_later. A stream then stays in the
	// queue; a call leaves it, and gets its place back when it returns.
	streamPatience = 500 * time.Millisecond
	callPatience   = 100 * time.Millisecond
	// The hint is a quarter of the time waited so far, within these bounds.
	minHint = 100 * time.Millisecond
	maxHint = 4 * time.Second
	// grace is how long after its hint a client may take to ask again.
	grace = 15 * time.Second
	// maxApplication bounds the frames queued under one nonce.
	maxApplication = 2 * wire.MaxWindow
	// maxLostRaces is how often a registration goes back to its place in silence
	// after other edges took the slot that its credit was for.
	maxLostRaces = 8
	// priorityLead puts priority credentials ahead of any real wait.
	priorityLead = 1 << 62
)

// admission shares the primary's credits among new registrations, oldest first.
type admission struct {
	queue    credentialHeap // by when each began to wait
	latest   time.Duration  // the last place given out; no two are equal
	inFlight int            // registrations that hold a credit
	// credits and priorityCredits are the primary's latest, less the slots taken
	// since; or 0 once the table has turned out to be fuller than they said.
	credits, priorityCredits int
}

func (a *admission) hasCredit(priority bool) bool {
	if priority {
		return a.inFlight < a.credits+a.priorityCredits
	}
	return a.inFlight < a.credits
}

// spend notes that a credit has become a session.
func (a *admission) spend() {
	if a.credits > 0 {
		a.credits--
	} else {
		a.priorityCredits = max(0, a.priorityCredits-1)
	}
}

// An applicant is a credential's standing with admission.
type applicant struct {
	admitted wire.Nonce // its frames go straight to the log
	// waiters are the frames of the one registration that waits, for a probe's
	// answer or in the queue.
	waiters []waiter
	// waitingSince is its place in the queue, which it keeps until keptUntil.
	waitingSince, keptUntil time.Duration
	due                     time.Duration // when to tell it that it waits, or give up on it
	closing                 int           // its closes that are on their way through the log
	unprobed                bool          // the waiters' probe is yet to be sent
	told                    bool          // and it has not asked again since
}

func (a *applicant) waitsWith(nonce wire.Nonce) bool {
	return len(a.waiters) > 0 && a.waiters[0].nonce == nonce
}

// admit passes a command on, unless it is a registration that must wait.
func (c *Core) admit(now time.Duration, t ticket, s *summary, body []byte) {
	cred := t.conn.credential
	a := &cred.applicant
	if !s.registers() || s.nonce == a.admitted {
		c.forward(now, t, s, body)
		return
	}
	// The queue is empty whenever an ordinary credit is free, and holds no
	// priority credential whenever any is.
	if len(a.waiters) == 0 && c.admission.hasCredit(t.conn.identity.Priority) && !cred.account.contested(now) {
		a.admitted, t.credit = s.nonce, true
		c.admission.inFlight++
		c.forward(now, t, s, body)
		return
	}
	if c.apply(now, t, s, body) {
		a.unprobed = true
		c.probeApplication(now, cred)
	}
}

// probeApplication waits for the credential's closes to be applied. Before that
// the probe would find the session that is closing, and let a gateway with a
// backlog take over its own slot, ahead of all who wait.
func (c *Core) probeApplication(now time.Duration, cred *credential) {
	if a := &cred.applicant; a.unprobed && a.closing == 0 {
		a.unprobed = false
		c.probe(now, a.waiters[0].conn, a.waiters[0].body)
	}
}

// apply adds a frame to its credential's application, and reports whether that
// began a new one.
func (c *Core) apply(now time.Duration, t ticket, s *summary, body []byte) (began bool) {
	cred := t.conn.credential
	a := &cred.applicant
	if len(a.waiters) > 0 && !a.waitsWith(s.nonce) && s.since >= a.waiters[0].since {
		c.turnAway(cred, c.hint(now, a))
	}
	began = len(a.waiters) == 0
	if began && now >= a.keptUntil {
		c.admission.latest = max(now, c.admission.latest+1)
		a.waitingSince = c.admission.latest
	}
	w, kept := waiter{}, false
	if began || a.waitsWith(s.nonce) && len(a.waiters) < maxApplication {
		w, kept = c.keep(now, t, s, body)
	}
	if !kept && began && t.conn.style == Stream {
		// Turned away, it would lose the race for room to those just served.
		w, kept = c.keepBare(now, t, body)
	}
	if !kept {
		c.finish(t)
		c.retryLater(t.conn, s, c.hint(now, a))
		return false
	}
	a.waiters = append(c.supersede(a.waiters, &w), w)
	if began || a.told {
		c.bePatient(now, cred)
	}
	return began
}

// supersede drops the waiters whose writes are all in w, which answers for them.
// A gateway that waits repeats its window as it grows, and the log would get
// every version of it.
func (c *Core) supersede(waiters []waiter, w *waiter) []waiter {
	return slices.DeleteFunc(waiters, func(old waiter) bool {
		if old.conn != w.conn || w.conn.style != Stream || !w.includes(&old.summary) {
			return false
		}
		w.lostRaces = max(w.lostRaces, old.lostRaces)
		old.slots &^= w.slots // these marks are w's now
		c.discard(old.ticket)
		return true
	})
}

func (c *Core) bePatient(now time.Duration, cred *credential) {
	a := &cred.applicant
	a.told, a.due = false, now+streamPatience
	if a.waiters[0].conn.style == Calls {
		a.due = now + callPatience
	}
	a.keptUntil = max(a.keptUntil, a.due+grace)
	c.wake(cred, a.due)
}

// heardFromApplicant notes a retry that was dropped as a duplicate.
func (c *Core) heardFromApplicant(now time.Duration, cred *credential, r *Request) {
	if a := &cred.applicant; a.told && a.waitsWith(r.nonce) {
		c.bePatient(now, cred)
	}
}

// hint returns when a client should ask again, and keeps its place until then.
func (c *Core) hint(now time.Duration, a *applicant) time.Duration {
	hint := c.jitter(min(max((now-a.waitingSince)/4, minHint), maxHint))
	a.keptUntil = max(a.keptUntil, now+hint+grace)
	return hint
}

// probed takes the primary's view of a registration. refusal is nil unless it
// would be told retry_later.
func (c *Core) probed(now time.Duration, cred *credential, nonce wire.Nonce, refusal *wire.Answer) {
	switch a := &cred.applicant; {
	case !a.waitsWith(nonce):
	case refusal == nil:
		c.release(now, cred, false)
	case refusal.Taken:
		c.stats.Contested++
		cred.account.contest(now)
		c.turnAway(cred, time.Duration(refusal.RetryAfter)*time.Millisecond+c.jitter(minHint))
	default:
		c.enqueue(cred)
	}
}

func (c *Core) enqueue(cred *credential) {
	key := cred.applicant.waitingSince
	if cred.applicant.waiters[0].conn.identity.Priority {
		key -= priorityLead
	}
	c.stats.Queued++
	c.admission.queue.set(cred, key)
}

// grant spends the free credits on the front of the queue.
func (c *Core) grant(now time.Duration) {
	for {
		cred := c.admission.queue.first()
		if cred == nil || !c.admission.hasCredit(cred.applicant.waiters[0].conn.identity.Priority) {
			return
		}
		c.release(now, cred, true)
	}
}

// release sends a credential's application to the log.
func (c *Core) release(now time.Duration, cred *credential, credit bool) {
	waiters := c.takeApplication(cred)
	cred.applicant.admitted = waiters[0].nonce
	if credit {
		waiters[0].credit = true
		c.admission.inFlight++
	}
	for i := range waiters {
		c.forward(now, waiters[i].ticket, &waiters[i].summary, waiters[i].body)
	}
}

// turnAway ends a credential's application with retry_later.
func (c *Core) turnAway(cred *credential, hint time.Duration) {
	for _, w := range c.takeApplication(cred) {
		c.finish(w.ticket)
		c.retryLater(w.conn, &w.summary, hint)
	}
}

func (c *Core) takeApplication(cred *credential) []waiter {
	waiters := cred.applicant.waiters
	cred.applicant.waiters, cred.applicant.unprobed = nil, false
	c.admission.queue.remove(cred)
	for i := range waiters {
		c.waitingBytes -= waiters[i].size
	}
	return waiters
}

// withdrawFrom drops the waiting frames of a connection that has ended.
func (c *Core) withdrawFrom(conn *Conn) {
	a := &conn.credential.applicant
	if a.waiters = c.discardFrom(conn, a.waiters); len(a.waiters) == 0 {
		c.takeApplication(conn.credential)
	}
}

func (c *Core) expireApplication(now time.Duration, cred *credential) {
	a := &cred.applicant
	switch {
	case len(a.waiters) == 0:
	case now < a.due:
		c.wake(cred, a.due)
	case a.told || a.hasCall():
		c.turnAway(cred, c.hint(now, a))
	default:
		hint := c.hint(now, a)
		a.told, a.due = true, a.keptUntil
		latest := &a.waiters[len(a.waiters)-1]
		c.retryLater(latest.conn, &latest.summary, hint)
		c.wake(cred, a.due)
	}
}

func (a *applicant) hasCall() bool {
	for i := range a.waiters {
		if a.waiters[i].conn.style == Calls {
			return true
		}
	}
	return false
}

// registrationAnswered learns from the log's answer to a registration. It
// reports true if it put the command back in the queue, so that the client is
// not to see this answer.
func (c *Core) registrationAnswered(now time.Duration, t ticket, cmd *wire.Command, answer *wire.Answer) (requeued bool) {
	cred := t.conn.credential
	a := &cred.applicant
	if answer.Result == wire.Registered {
		a.keptUntil = 0
		if t.credit {
			c.admission.spend()
		}
		if a.waitsWith(answer.Nonce) {
			c.release(now, cred, false)
		}
	}
	if answer.Result != wire.RetryLater {
		return false
	}
	if a.admitted == answer.Nonce {
		a.admitted = wire.Nonce{}
	}
	if answer.Taken {
		c.stats.Contested++
		cred.account.contest(now)
		return false
	}

	// Other edges took the slots first. Wait for the primary's next word.
	c.admission.credits = 0
	if t.conn.identity.Priority {
		c.admission.priorityCredits = 0
	}
	var m wire.Submit
	if t.lostRaces >= maxLostRaces || t.conn.closed || m.Decode(cmd.Body) != nil {
		return false
	}
	t.credit, t.lostRaces = false, t.lostRaces+1
	s := summarize(&m, cmd.Denied)
	if c.apply(now, t, &s, cmd.Body) {
		c.enqueue(cred)
	}
	return true
}
