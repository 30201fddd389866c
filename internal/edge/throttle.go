package edge

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A credential pays for what it asks of the cluster in time, and gets the price
// back when the request turns out to be useful. So only waste is limited, and a
// publisher whose writes apply can go as fast as it likes.
const (
	// maxDebt is the burst: a credential that owes more is throttled.
	maxDebt = 20 * time.Second

	// Charged to account.requests.
	commandCost  = 20 * time.Millisecond // a command for the log
	chatterCost  = 2 * time.Millisecond  // a frame that does not reach the log
	badFrameCost = time.Second
	writeReward  = 4 * commandCost // also pays for a visit's close, and for retries

	// Charged to account.joins.
	registrationCost = 100 * time.Millisecond // returned when the session's first write applies
	connectionCost   = 200 * time.Millisecond
	contestCost      = 500 * time.Millisecond // refused because its own session is live

	// throttledHint is the mean extra retry time of a throttled request.
	throttledHint = 200 * time.Millisecond
	// clonedAfter is how many contests, each within remembered of the last, mark
	// a credential as cloned.
	clonedAfter = 5
)

// A debt is the time by which a credential will have paid its charges.
type debt time.Duration

func (d *debt) charge(now, cost time.Duration) {
	*d = debt(min(max(time.Duration(*d), now)+cost, now+maxDebt+cost))
}

func (d *debt) refund(amount time.Duration) { *d = max(0, *d-debt(amount)) }

// excess returns how long it will be until the debt is within maxDebt.
func (d *debt) excess(now time.Duration) time.Duration {
	return max(0, time.Duration(*d)-now-maxDebt)
}

// Cause says how a credential misbehaves.
type Cause string

// The causes for which a credential is listed.
const (
	Babbling     Cause = "babbling"      // many requests that apply nothing
	CrashLooping Cause = "crash-looping" // many connections or registrations that write nothing
	Cloned       Cause = "cloned"        // keeps registering while its own session is in use
)

// An account has two debts, so that a clone or a crash loop that registers in
// vain does not slow the writes of the session that is live.
type account struct {
	requests, joins debt
	charged         wire.Nonce // the latest registration paid for

	contests    int
	lastContest time.Duration

	cause       Cause
	refusals    uint64
	lastOffence time.Duration
}

func (a *account) connected(now, cost time.Duration) {
	if cost == 0 {
		return
	}
	if a.joins.excess(now) > 0 {
		a.offend(now, a.joinCause(now))
	}
	a.joins.charge(now, cost)
}

// contested reports whether a registration is likely to find the credential's
// own session in its way, and so should be tried outside the log first.
func (a *account) contested(now time.Duration) bool {
	return a.contests > 0 && now-a.lastContest < remembered
}

func (a *account) contest(now time.Duration) {
	if !a.contested(now) {
		a.contests = 0
	}
	a.contests++
	a.lastContest, a.charged = now, wire.Nonce{}
	a.joins.charge(now, contestCost)
	if a.contests >= clonedAfter {
		a.offend(now, Cloned)
	}
}

func (a *account) joinCause(now time.Duration) Cause {
	if a.contested(now) && a.contests >= clonedAfter {
		return Cloned
	}
	return CrashLooping
}

func (a *account) offend(now time.Duration, cause Cause) { a.cause, a.lastOffence = cause, now }

func (a *account) listed(now time.Duration) bool {
	return a.cause != "" && now-a.lastOffence < remembered
}

// chargeCommand pays for a command, or returns how long the credential must wait.
// The registration that has been admitted is paid for already.
func (a *account) chargeCommand(now time.Duration, r *summary, admitted wire.Nonce) (wait time.Duration) {
	joins := r.registers() && r.nonce != a.charged && r.nonce != admitted
	wait = a.requests.excess(now)
	if wait > 0 {
		a.offend(now, Babbling)
	} else if owed := a.joins.excess(now); joins && owed > 0 {
		wait = owed
		a.offend(now, a.joinCause(now))
	} else {
		a.requests.charge(now, commandCost)
		if joins {
			a.joins.charge(now, registrationCost)
			a.charged = r.nonce
		}
		return 0
	}
	a.refusals++
	return wait
}

// chargeChatter pays for a frame that cost only the edge, or returns a pause.
func (a *account) chargeChatter(now time.Duration) (pause time.Duration) {
	if a.requests.excess(now) > 0 {
		a.offend(now, Babbling)
		return commandCost
	}
	a.requests.charge(now, chatterCost)
	return 0
}

// refund repays a command that was useful, or that the cluster had no room for.
// It returns how many of its writes applied.
func (a *account) refund(answer *wire.Answer, terms *Terms) (applied uint64) {
	noRoom := answer.Result == wire.RetryLater
	for i, reply := range answer.Replies {
		noRoom = noRoom || reply.Result == wire.RetryLater
		if reply.Result == wire.Applied {
			applied++
			a.requests.refund(writeReward)
			if i == 0 && answer.First == 1 {
				a.joins.refund(2 * registrationCost) // a stale registration may have come first
				if terms == MQTTTerms {
					a.joins.refund(connectionCost) // stock programs connect for each message
				}
			}
		}
	}
	if noRoom {
		a.requests.refund(commandCost - chatterCost)
	}
	return applied
}

// A Throttled is a credential that has misbehaved in the last minute.
type Throttled struct {
	Name        string `json:"name"`
	Cause       Cause  `json:"cause"`
	Refusals    uint64 `json:"refusals"` // requests that the throttle answered retry_later
	Connections int    `json:"connections"`
	AgoMillis   int64  `json:"ago_ms"` // since the latest offence
}

// Throttled lists the credentials that misbehave, worst first. Its cost grows
// with the number of connections.
func (c *Core) Throttled(now time.Duration) []Throttled {
	list := []Throttled{}
	for cred := range c.credentials.all {
		if a := &cred.account; a.listed(now) {
			list = append(list, Throttled{
				Name: string(cred.name), Cause: a.cause, Refusals: a.refusals,
				Connections: len(cred.conns), AgoMillis: (now - a.lastOffence).Milliseconds(),
			})
		}
	}
	slices.SortFunc(list, func(a, b Throttled) int {
		return cmp.Or(cmp.Compare(b.Refusals, a.Refusals), cmp.Compare(a.Name, b.Name))
	})
	return list
}

// Wasted charges for a request that a door has refused by itself. It returns
// what Outcome.Pause would be.
func (c *Core) Wasted(now time.Duration, conn *Conn) (pause time.Duration) {
	return conn.credential.account.chargeChatter(now)
}
