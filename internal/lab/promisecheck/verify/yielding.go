package verify

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
)

// yielded reports whether the answer says that its session has no lease.
func yielded(a *history.Answer) bool { return a.Flags&(history.FlagYielded|history.FlagEnded) != 0 }

// checkTenure takes an answer that found its session live.
func (c *checker) checkTenure(l *life, call *history.Call, a *history.Answer, what string) {
	if !call.Format2 {
		return
	}
	ended := a.Flags&history.FlagEnded != 0
	if ended {
		c.Seen["session without a slot"]++
		c.checkReceipt(l, call, a, what)
	}
	c.require(Tenure, yielded(a) == l.yields && (!l.yields || l.first.Tenure != history.Lease) && (!ended || call.Nonce != "" && a.Receipt != nil),
		"%s, with the flags %d; it asked for tenure %d, and some answer said that it yields: %t", what, a.Flags, l.first.Tenure, l.yields)
}

// renewed returns when a session was last known, by time t, to have been in use.
func (l *life) renewed(t history.Time) history.Time {
	renewed := l.first.At
	for _, r := range l.renewals {
		if r.answered < t {
			renewed = max(renewed, r.asked)
		}
	}
	return renewed
}

// within reports whether a span of our clock is surely shorter than a limit on the cluster's.
func within(span, limit time.Duration) bool { return span+span/100 < limit }

// checkHeldOff requires that a yielded session that has written, or its receipt, holds off the next.
func (c *checker) checkHeldOff(before *life, a *history.Answer, what string) {
	named := slices.ContainsFunc(c.lives[before.first.Credential], func(l *life) bool { return l.first.Finished == before.first.Nonce && l.first.At < a.At })
	if before.yields && before.watermark(a.At) > 0 && before.closing > a.At && !named {
		idle := a.At - before.renewed(a.At)
		c.require(HeldOff, !within(idle, min(takeover, c.Header.Lease)), "%s, only %v after session %d was in use", what, idle, before.session)
	}
}

// checkKeptReplies takes an answer with a receipt.
func (c *checker) checkKeptReplies(l *life, call *history.Call, a *history.Answer, what string) {
	receipt := a.Receipt
	for n, reply := range receipt.Replies {
		r, ran := c.byID[l.writes[n].ID]
		ok := reply.Result == "refused" && !ran || reply.Result == "already_applied" && ran && reply.Commit == r.Commit && reply.Offset == r.Offset
		c.require(KeptReplies, ok && n >= 1 && n <= receipt.Through, "%s, with %+v for request %d, where the log has %+v", what, reply, n, r)
	}
	lives := c.lives[call.Credential]
	later := lives[slices.Index(lives, l)+1:]
	if !call.Format2 && !call.HTTP || a.Live() || call.Close || l.closing < a.At || len(later) > 0 && later[0].first.At < a.At {
		return // it is given none, or may have finished with them
	}
	owed := uint64(1)
	if l.yields && within(a.At-l.renewed(a.At), c.Header.Lease) {
		owed = uint64(l.first.Window)
		c.Seen["receipt protected"]++
	}
	for n := receipt.Through; n > 0 && n+owed > receipt.Through; n-- {
		_, kept := receipt.Replies[n]
		c.require(KeptReplies, kept || call.HTTP && !c.ran(l, n), "%s, with receipt %+v, which lacks the reply to request %d", what, *receipt, n)
	}
}

// checkHardships requires that each library gateway that yields had a write of its own acknowledged during each.
func (c *checker) checkHardships(outcomes map[string][]history.Outcome) {
	for _, f := range c.Faults {
		from, to := f.Hardship[0], f.Hardship[1]
		if to == 0 {
			continue
		}
		served := map[string]bool{}
		for _, h := range c.Handed {
			ran := func(o history.Outcome) bool { return o.Result == history.Ran && o.At <= to }
			if !h.Leases {
				served[h.Credential] = served[h.Credential] || h.At >= from && slices.ContainsFunc(outcomes[h.Write.ID], ran)
			}
		}
		for _, credential := range sortedKeys(served) {
			c.require(Served, served[credential], "%s was not served during %s, from %v to %v", credential, f.Name, from, to)
		}
	}
}
