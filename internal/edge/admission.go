package edge

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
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
	// The primary counts a wait less exactly than the edge. Its count holds if it is longer by over waitedElsewhere.
	waitedElsewhere = time.Second
	// priorityLead puts priority credentials ahead of any real wait.
	priorityLead = 1 << 62
)

// admission shares the primary's credits among registrations that want a lease,
// oldest first. One that may yield needs no credit.
type admission struct {
	commands *commands
	timers   *credentialHeap
	jitter   jitter
	stats    *Stats

	queue    credentialHeap // by when each began to wait
	latest   time.Duration  // the last place given out; no two are equal
	inFlight int            // registrations that hold a credit
	spared   int            // credits of those that are kept for a registration to come
	// credits and priorityCredits are the primary's latest, less the slots taken
	// since; or 0 once the table has turned out to be fuller than they said.
	credits, priorityCredits int
}

func (ad *admission) hasCredit(priority bool) bool {
	if priority {
		return ad.inFlight < ad.credits+ad.priorityCredits
	}
	return ad.inFlight < ad.credits
}

// spend notes that a credit has become a session.
func (ad *admission) spend() {
	if ad.credits > 0 {
		ad.credits--
	} else {
		ad.priorityCredits = max(0, ad.priorityCredits-1)
	}
}

// An applicant is a credential's standing with admission.
type applicant struct {
	admitted wire.Nonce // its frames go straight to the log
	// waiters are the frames of the one registration that waits, for a probe's
	// answer or in the queue.
	waiters []*command
	// waitingSince is its place in the queue, which it keeps until keptUntil.
	waitingSince, keptUntil time.Duration
	creditedAt              time.Duration // when it was last at the front, and given a credit
	due                     time.Duration // when to tell it that it waits, or give up on it
	closing                 int           // its closes that are on their way through the log
	unprobed                bool          // the waiters' probe is yet to be sent
	told                    bool          // and it has not asked again since
	spared                  bool          // a credit is kept for it until due: see spare
}

func (a *applicant) waitsWith(nonce wire.Nonce) bool {
	return len(a.waiters) > 0 && a.waiters[0].nonce == nonce
}

// admit passes a command on, unless it is a registration that must wait.
func (ad *admission) admit(now time.Duration, cmd *command) {
	cred := cmd.conn.credential
	a := &cred.applicant
	if !cmd.registers() || cmd.nonce == a.admitted {
		ad.forward(now, cmd)
		return
	}
	ad.unspare(a)
	if cmd.tenure != wire.Lease && len(a.waiters) == 0 && !ad.yieldersWait() && !cred.account.contested(now) {
		ad.forward(now, cmd)
		return
	}
	// The queue is empty whenever an ordinary credit is free, and holds no
	// priority credential whenever any is.
	if len(a.waiters) == 0 && ad.hasCredit(cmd.conn.identity.Priority) && !cred.account.contested(now) {
		a.admitted, cmd.credit = cmd.nonce, true
		ad.inFlight++
		ad.forward(now, cmd)
		return
	}
	if ad.apply(now, cmd) {
		a.unprobed = true
		ad.probeApplication(now, cred)
	}
}

// yieldersWait reports that the table has lately let nobody yield. A registration that
// went straight to the log would then take the next free slot from those who wait.
func (ad *admission) yieldersWait() bool {
	first := ad.queue.first()
	return ad.spared > 0 || first != nil && first.applicant.waiters[0].offered
}

// probeApplication waits for the credential's closes to be applied. Before that
// the probe would find the session that is closing, and let a gateway with a
// backlog take over its own slot, ahead of all who wait.
func (ad *admission) probeApplication(now time.Duration, cred *credential) {
	if a := &cred.applicant; a.unprobed && a.closing == 0 {
		a.unprobed = false
		ad.stats.Probes++
		ad.commands.probe(now, a.waiters[0])
	}
}

// apply adds a frame to its credential's application, and reports whether that
// began a new one.
func (ad *admission) apply(now time.Duration, cmd *command) (began bool) {
	cred := cmd.conn.credential
	a := &cred.applicant
	if len(a.waiters) > 0 && !a.waitsWith(cmd.nonce) && cmd.since >= a.waiters[0].since {
		ad.turnAway(now, cred, ad.hint(now, a))
	}
	began = len(a.waiters) == 0
	if began && now >= a.keptUntil {
		ad.latest = max(now, ad.latest+1)
		a.waitingSince = ad.latest
	}
	kept := false
	if began || a.waitsWith(cmd.nonce) && len(a.waiters) < maxApplication {
		kept = ad.commands.keep(now, cmd)
	}
	if !kept && began && cmd.conn.terms.Pipelined {
		// Turned away, it would lose the race for room to those just served.
		kept = ad.commands.keepBare(now, cmd)
	}
	if !kept {
		ad.commands.turnAway(now, cmd, ad.hint(now, a))
		return false
	}
	a.waiters = append(ad.supersede(a.waiters, cmd), cmd)
	if began || a.told {
		ad.bePatient(now, cred)
	}
	return began
}

// supersede drops the waiters whose writes are all in w, which answers for them.
// A gateway that waits repeats its window as it grows, and the log would get
// every version of it.
func (ad *admission) supersede(waiters []*command, w *command) []*command {
	return slices.DeleteFunc(waiters, func(old *command) bool {
		if old.conn != w.conn || !w.conn.terms.Pipelined || !w.includes(&old.summary) {
			return false
		}
		w.lostRaces = max(w.lostRaces, old.lostRaces)
		old.slots &^= w.slots // these marks are w's now
		ad.commands.finish(old)
		return true
	})
}

func (ad *admission) bePatient(now time.Duration, cred *credential) {
	a := &cred.applicant
	a.told, a.due = false, now+a.waiters[0].conn.terms.Patience
	a.keptUntil = max(a.keptUntil, a.due+grace)
	ad.timers.wake(cred, a.due)
}

// heardFromApplicant notes a retry that was dropped as a duplicate. Its asker, unless that is nil,
// gets the next answers: a datagram pays for only a few, and the wait may need any number.
func (ad *admission) heardFromApplicant(now time.Duration, conn *Conn, r *Request, asker Asker) {
	a := &conn.credential.applicant
	if !a.told || !a.waitsWith(r.nonce) {
		return
	}
	ad.bePatient(now, conn.credential)
	if conn.credential.probes == 0 { // an edge that its gateway has left may have got it a session since
		a.unprobed = true
		ad.probeApplication(now, conn.credential)
	}
	if latest := a.waiters[len(a.waiters)-1]; latest.conn == conn && asker != nil {
		latest.asker = asker
	}
}

// hint returns when a client should ask again, and keeps its place until then.
func (ad *admission) hint(now time.Duration, a *applicant) time.Duration {
	waited := now - max(a.waitingSince, a.creditedAt) // one that has reached the front will soon do so again
	hint := ad.jitter.around(min(max(waited/4, minHint), maxHint))
	a.keptUntil = max(a.keptUntil, now+hint+grace)
	return hint
}

// probed takes the primary's view of a registration. refusal is nil unless it
// would be told retry_later.
func (ad *admission) probed(now time.Duration, cred *credential, nonce wire.Nonce, refusal *wire.Answer) {
	switch a := &cred.applicant; {
	case !a.waitsWith(nonce):
	case refusal == nil:
		ad.release(now, cred, false)
	case refusal.Taken:
		ad.stats.Contested++
		cred.account.contest(now)
		for _, w := range a.waiters {
			w.taken = true
		}
		ad.turnAway(now, cred, time.Duration(refusal.RetryAfter)*time.Millisecond+ad.jitter.around(minHint))
	case !cred.heaps[queueHeap].present():
		if since := now - wire.Milliseconds(uint64(refusal.Waited)); since < a.waitingSince-waitedElsewhere {
			a.waitingSince = since
		}
		ad.enqueue(cred)
	}
}

func (ad *admission) enqueue(cred *credential) {
	key := cred.applicant.waitingSince
	if cred.applicant.waiters[0].conn.identity.Priority {
		key -= priorityLead
	}
	ad.stats.Queued++
	ad.queue.set(cred, key)
}

// grant spends the free credits on the front of the queue.
func (ad *admission) grant(now time.Duration) {
	for {
		cred := ad.queue.first()
		if cred == nil || !ad.hasCredit(cred.applicant.waiters[0].conn.identity.Priority) {
			ad.demand(now)
			return
		}
		ad.release(now, cred, true)
	}
}

// demand tells the primary of the front of the queue.
func (ad *admission) demand(now time.Duration) {
	var first uplink.Applicant
	if cred := ad.queue.first(); cred != nil {
		a := &cred.applicant
		first = uplink.Applicant{Waits: true, Priority: a.waiters[0].conn.identity.Priority, Since: a.waitingSince}
	}
	ad.commands.uplink.Demand(now, first)
}

// release sends a credential's application to the log.
func (ad *admission) release(now time.Duration, cred *credential, credit bool) {
	waiters := ad.takeApplication(cred)
	cred.applicant.admitted = waiters[0].nonce
	if credit {
		waiters[0].credit, cred.applicant.creditedAt = true, now
		ad.inFlight++
	}
	for _, cmd := range waiters {
		ad.forward(now, cmd)
	}
}

func (ad *admission) forward(now time.Duration, cmd *command) {
	if cmd.kind == wire.KindClose {
		cmd.conn.credential.applicant.closing++
	}
	ad.commands.forward(now, cmd)
}

// turnAway ends a credential's application with retry_later.
func (ad *admission) turnAway(now time.Duration, cred *credential, hint time.Duration) {
	for _, w := range ad.takeApplication(cred) {
		ad.commands.turnAway(now, w, hint)
	}
}

func (ad *admission) takeApplication(cred *credential) []*command {
	waiters := cred.applicant.waiters
	cred.applicant.waiters, cred.applicant.unprobed = nil, false
	ad.queue.remove(cred)
	for _, cmd := range waiters {
		ad.commands.stopWaiting(cmd)
	}
	return waiters
}

// withdrawFrom drops the waiting frames of a connection that has ended.
func (ad *admission) withdrawFrom(conn *Conn) {
	a := &conn.credential.applicant
	ad.unspare(a)
	a.waiters = ad.commands.discardFrom(conn, a.waiters)
	if len(a.waiters) == 0 {
		ad.takeApplication(conn.credential)
	}
}

func (ad *admission) expire(now time.Duration, cred *credential) {
	a := &cred.applicant
	switch {
	case len(a.waiters) == 0 && !a.spared:
	case now < a.due:
		ad.timers.wake(cred, a.due)
	case a.spared:
		ad.unspare(a)
		ad.grant(now)
	case a.told || a.answersOnce() || a.waiters[0].offered:
		// One that offered to yield may be allowed to when it asks again.
		ad.turnAway(now, cred, ad.hint(now, a))
	default:
		hint := ad.hint(now, a)
		a.told, a.due = true, a.keptUntil
		latest := a.waiters[len(a.waiters)-1]
		ad.commands.retryLater(now, latest.conn, latest.asker, &latest.summary, hint)
		ad.timers.wake(cred, a.due)
	}
}

// answersOnce reports whether some waiter can be given only one answer.
func (a *applicant) answersOnce() bool {
	return slices.ContainsFunc(a.waiters, func(cmd *command) bool { return !cmd.conn.terms.Pipelined })
}

// primaryHeard takes the primary's latest credits.
func (ad *admission) primaryHeard(now time.Duration, state *wire.State) {
	ad.credits, ad.priorityCredits = int(state.Credits), int(state.PriorityCredits)
	ad.grant(now)
}

// answered learns from the log's answer to any command, which is nil if it has
// none. It reports true if it put the command back in the queue, so that the
// client is not to see this answer.
func (ad *admission) answered(now time.Duration, cmd *command, answer *wire.Answer) (requeued bool) {
	if cmd.credit {
		ad.inFlight--
	}
	if cred := cmd.conn.credential; cmd.kind == wire.KindClose {
		cred.applicant.closing--
		ad.probeApplication(now, cred)
	}
	return answer != nil && answer.Nonce != (wire.Nonce{}) && ad.registrationAnswered(now, cmd, answer)
}

func (ad *admission) registrationAnswered(now time.Duration, cmd *command, answer *wire.Answer) (requeued bool) {
	cred := cmd.conn.credential
	a := &cred.applicant
	if answer.Result == wire.Registered {
		a.keptUntil = 0
		if cmd.credit {
			ad.spend()
		}
		if a.waitsWith(answer.Nonce) {
			ad.release(now, cred, false)
		}
	}
	if answer.Result == wire.Stale && answer.Receipt.Through == 0 && cmd.credit {
		ad.spare(now, cmd)
	}
	if answer.Result != wire.RetryLater {
		return false
	}
	if a.admitted == answer.Nonce {
		a.admitted = wire.Nonce{}
	}
	if answer.Taken {
		ad.stats.Contested++
		cred.account.contest(now)
		return false
	}
	if cmd.tenure != wire.Lease && !answer.Pressure {
		return false // what it lacks is not a slot
	}

	// Other edges took the slots first. Wait for the primary's next word.
	ad.credits = 0
	if cmd.conn.identity.Priority {
		ad.priorityCredits = 0
	}
	if cmd.lostRaces >= maxLostRaces || cmd.conn.closed {
		return false
	}
	cmd.credit, cmd.lostRaces = false, cmd.lostRaces+1
	ad.unspare(a)
	if ad.apply(now, cmd) {
		ad.enqueue(cred)
	}
	return true
}

// spare keeps the credit of a registration that went stale as it waited, for the one that its client
// will now make. If the slot went to another, the end of that session could make this one stale too.
func (ad *admission) spare(now time.Duration, cmd *command) {
	cred := cmd.conn.credential
	if a := &cred.applicant; a.admitted == cmd.nonce && len(a.waiters) == 0 && !a.spared && !cmd.conn.closed {
		a.spared, a.due = true, now+cmd.conn.terms.Patience
		ad.inFlight, ad.spared = ad.inFlight+1, ad.spared+1
		ad.timers.wake(cred, a.due)
	}
}

func (ad *admission) unspare(a *applicant) {
	if a.spared {
		a.spared, ad.inFlight, ad.spared = false, ad.inFlight-1, ad.spared-1
	}
}
