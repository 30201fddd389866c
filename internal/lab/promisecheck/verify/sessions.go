package verify

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/lab/promisecheck/history"
	"corvale.example/harrowgate/internal/lab/promisecheck/raw"
)

const (
	// takeover is how long a session that has written is safe from its own credential.
	takeover = 5 * time.Second
	// overrun is how far log time may run on while no replica commits.
	overrun = time.Second
	// receiptsKept is how many ended sessions the cluster remembers for a credential.
	receiptsKept = 2
)

// checkGrant requires that a granted nonce was drawn knowing of the credential's earlier sessions.
func (c *checker) checkGrant(l *life, call *history.Call, a *history.Answer, what string) {
	if a.Result != "registered" {
		return
	}
	latest := &life{first: l.first}
	for _, other := range c.lives[l.first.Credential] {
		if other.session < a.Session && other.session > latest.session {
			latest = other
		}
	}
	c.require(Outdated, l.first.Since >= latest.session, "%s, after session %d", what, latest.session)
	c.checkHeldOff(latest, a, what)
	c.checkLastTag(l, call, a, what)
}

// checkEndings requires a reason for each session's end, by the time that it was first seen to be over.
func (c *checker) checkEndings() {
	for _, credential := range sortedKeys(c.lives) {
		for _, l := range c.lives[credential] {
			if l.session != 0 && l.ended != never {
				reason, idle := c.mayHaveEnded(l, l.ended)
				c.Seen["session ended by "+reason]++
				c.require(Active, reason != "nothing", "session %d of %s was over at %v, only %v after it was renewed", l.session, credential, l.ended, idle)
			}
		}
	}
}

// mayHaveEnded says what could have ended a session by time t, and the longest that it can have been idle.
func (c *checker) mayHaveEnded(l *life, t history.Time) (reason string, idle time.Duration) {
	renewed := l.renewed(t)
	idle = t - renewed
	for _, f := range c.Faults {
		idle -= max(0, min(t, f.Outage[1])-max(renewed, f.Outage[0])-overrun)
	}
	idle += idle / 100 // the clocks are different machines'
	if l.closing < t {
		return "its owner", idle
	}
	for _, next := range c.lives[l.first.Credential] {
		claims := next.first.At < t && next.first.Since >= l.session
		if claims && (next.first.Finished == l.first.Nonce || l.watermark(next.first.At) == 0 || idle >= takeover) {
			return "its owner", idle
		}
	}
	switch {
	case l.first.Tenure != history.Lease && !l.leased:
		return "yielding", idle
	case idle >= c.Header.Lease:
		return "its lease", idle
	}
	return "nothing", idle
}

func (c *checker) checkInspections() {
	for _, in := range c.Inspections {
		if in.Session != 0 {
			l := c.byNonce[in.Nonce]
			c.require(OneNumber, l != nil && (l.session == in.Session || l.session == 0), "%+v differs from what was acknowledged", in)
		}
		for _, l := range c.lives[in.Credential] {
			if l.session != 0 && l.session <= in.Commit && l.first.At < in.At && in.At < l.ended {
				reason, idle := c.mayHaveEnded(l, in.At)
				c.require(Present, in.Session == l.session || reason != "nothing", "%+v lacks session %d, renewed %v before", in, l.session, idle)
			}
		}
	}
}

func (c *checker) checkReceipt(l *life, call *history.Call, a *history.Answer, what string) {
	if a.Receipt == nil {
		if a.Result != "closed" {
			c.Seen["receipt unknown"]++
			c.require(Known, c.mayBeForgotten(l, call, a.At), "%s, with no receipt", what)
		}
		return
	}
	c.Checked[Known]++
	through := a.Receipt.Through
	ok := through >= l.watermark(never) && through <= uint64(len(l.writes))
	var digest uint64
	var refused []uint64
	for n := uint64(1); n <= uint64(len(l.writes)); n++ {
		w := l.writes[n]
		ok = ok && c.ran(l, n) == (n <= through && !c.mayBeRefused(l, n))
		if n <= through {
			digest = raw.Extend(digest, w.Sum)
		}
		if n <= through && n+16 > through && c.mayBeRefused(l, n) {
			refused = append(refused, n)
		}
	}
	ok = ok && digest == a.Receipt.Digest && slices.Equal(refused, slices.Sorted(slices.Values(a.Receipt.Refused)))
	c.require(TrueReceipt, ok, "%s, with receipt %+v; by the log, its digest is %d and it refused %v", what, *a.Receipt, digest, refused)
	c.checkKeptReplies(l, call, a, what)
}

// mayBeForgotten reports whether, by time t, the credential can have lost a
// receipt for this session or a later one. For a nonce, any above its since counts.
func (c *checker) mayBeForgotten(l *life, call *history.Call, t history.Time) bool {
	from := l.session
	if call.Nonce != "" && !c.ran(l, 1) {
		from = call.Since + 1
	}
	wrote := 0
	for _, other := range c.lives[call.Credential] {
		if other.session >= from && other.first.At < t && (c.ran(other, 1) || c.mayBeRefused(other, 1)) {
			wrote++
		}
	}
	return wrote > receiptsKept
}
