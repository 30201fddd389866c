package sim

import (
	"encoding/binary"
	"fmt"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
	"corvale.example/harrowgate/internal/replica/vsr"
	"corvale.example/harrowgate/session"
)

// ampleReceipts is a limit at which the table has room to protect every receipt.
const ampleReceipts = 64

// shortestLease returns a time that no lease so far has been shorter than.
func (o *oracle) shortestLease() time.Duration {
	lease := o.w.plan.Limits.Lease
	for _, c := range o.changes {
		if c.field == broker.FieldLease {
			lease = min(lease, c.limits.Lease)
		}
	}
	return lease
}

// owes reports whether the cluster owes the replies of s, which is cred.owed or
// nil, to a client that asks for them in entry e.
func (o *oracle) owes(e vsr.Entry, s *sessionHistory) bool {
	return s != nil && len(s.replies) > 0 && e.Time-s.active < o.shortestLease()
}

// isNamed reports whether finished is the session's nonce, whole or as the log abridges it.
func (s *sessionHistory) isNamed(finished wire.Nonce) bool {
	return finished == s.nonce || finished == session.Abridge(s.nonce)
}

// learnTenure checks a session that has just opened: it yields only if it offered
// to (P5), and does not push out replies that another client is waiting for.
func (o *oracle) learnTenure(e vsr.Entry, s *sessionHistory, submit *wire.Submit, answer *wire.Answer) {
	cred := s.cred
	if old := cred.owed; o.owes(e, old) && !old.isNamed(submit.Finished) && e.Time-old.active < session.TakeoverIdle {
		o.w.failf("P2: session %d opened %v after session %d was used, which is not finished", s.number, e.Time-old.active, old.number)
	}
	if old := cred.owed; o.owes(e, old) && wire.Format(e.Format).Has(rule.UnfinishedSessions) && !old.isNamed(submit.Finished) && o.w.plan.Limits.Receipts >= ampleReceipts {
		cred.ousted = old
	} else if cred.ousted != nil && cred.ousted.isNamed(submit.Finished) {
		cred.ousted = nil
	}
	s.yielded, s.keepsReplies, cred.owed = answer.Yielded || answer.Ended, wire.Format(e.Format) >= wire.Format2, nil
	switch {
	case s.yielded && submit.Tenure == wire.Lease:
		o.w.failf("P5: session %d asked for a lease, and has none", s.number)
	case s.yielded:
		cred.owed = s
	case submit.Tenure == wire.Yield:
		o.w.count("table: lease in place of yield", 1)
	}
	if answer.Ended {
		o.w.count("table: session without a slot", 1)
	}
	if answer.Ended && o.reference.Stats().Table.Yielded > 0 && wire.Format(e.Format).Has(rule.OneOffWritesPass) {
		o.w.count(fmt.Sprint("table: one-off write, guessed ", submit.Window > 1), 1)
	}
}

// learnRefusal checks a logged answer that ran nothing.
func (o *oracle) learnRefusal(e vsr.Entry, cred *credential, submit *wire.Submit, answer *wire.Answer) {
	s, kind := cred.owed, "a protected receipt"
	if old := cred.ousted; old != nil && (submit.Session == old.number || cred.byNonce[submit.Nonce] == old) {
		s, kind = old, "a session that another has ousted"
	}
	switch answer.Result {
	case wire.RetryLater:
		if submit.Tenure != wire.Lease && answer.Pressure && o.w.plan.Limits.Receipts >= ampleReceipts {
			o.w.failf("P10: %s was willing to yield, and was told to wait for a slot", cred.name)
		}
	case wire.Stale, wire.SessionEnded:
		if !o.owes(e, s) || submit.Session != s.number && cred.byNonce[submit.Nonce] != s {
			return
		}
		if want := min(s.window, uint64(len(s.replies))); !answer.Known || uint64(len(answer.Replies)) != want {
			o.w.failf("P2: session %d yielded with %d replies, and %v later %d are left", s.number, want, e.Time-s.active, len(answer.Replies))
		}
		s.active = e.Time
		o.w.count("table: replies from "+kind, 1)
	}
}

// checkReceipts follows each entry. The table has every receipt whose replies it owes, whether or not anybody asks for them,
// and counts it as protected. It is within its limit, and forgets nobody before it has reached that.
func (o *oracle) checkReceipts(e vsr.Entry, before *broker.Stats) {
	was, is, owed := before.Table, o.reference.Stats().Table, 0
	for _, cred := range o.credentials {
		s := cred.owed
		if !o.owes(e, s) || cred.live == s || o.ownerOf(cred.name) != o {
			continue
		}
		owed++
		if known := o.reference.Inspect(cred.name); len(known.Replies) == 0 || known.Receipts[0].Session != s.number {
			o.w.failf("P2: the replies of session %d are gone, %v after it was used", s.number, e.Time-s.active)
		}
	}
	switch forgot := is.Counts.Forgotten > was.Counts.Forgotten; {
	case is.Protected < owed || is.Protected > is.Receipts:
		o.w.failf("P7: the table counts %d protected receipts among %d, and owes %d", is.Protected, is.Receipts, owed)
	case is.Receipts > max(is.Limits.Receipts, was.Receipts, is.Protected, was.Protected):
		o.w.failf("the table has %d receipts, and its limit is %d", is.Receipts, is.Limits.Receipts)
	// After a split, pruning may take more receipts in the same entry.
	case forgot && is.Receipts < min(was.Limits.Receipts, is.Limits.Receipts) && o.w.cluster.owners == nil:
		o.w.failf("P7: the table forgot a credential, with %d of %d receipts", is.Receipts, is.Limits.Receipts)
	case forgot && owed > 0:
		o.w.count("table: receipt forgotten beside a protected one", 1)
	}
}

// A holder takes a slot and keeps it alive for good, whoever else wants it.
type holder struct {
	w            *World
	cred         *credential
	conn         *connection
	registration wire.Submit
}

func (w *World) addHolder(cred *credential) {
	h := &holder{w: w, cred: cred, registration: wire.Submit{Nonce: wire.Nonce{1}, Window: 1}}
	w.self.every(40*ms, h.tick)
}

// tick repeats the registration, which renews the lease.
func (h *holder) tick() {
	if h.conn == nil {
		h.conn = h.w.connect(h.w.self, edge.Identity{Name: h.cred.name, Role: edge.Gateway}, h.receive, func() { h.conn = nil })
	}
	h.conn.send(h.registration.Append(nil))
}

func (h *holder) receive(f wire.Frame) {
	var a wire.Answer
	if m := &h.registration; f.Type() == wire.TypeAnswer && a.Decode(f.Body()) == nil && a.Result == wire.Stale && a.Nonce == m.Nonce {
		binary.LittleEndian.PutUint64(m.Nonce[8:], h.w.rand.Uint64())
		m.Since = a.Commit
	}
}
