package gateway

import (
	"math"
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

// Resting is an idle core in a few dozen bytes without pointers, for a host that plays millions of
// gateways. A core that is woken from it sends the requests that it would have sent had it stayed
// in memory. The ticket is kept apart: see [Sealed.AppendSaved]. The zero value is a new client.
//
// Any state that outlasts a write and changes the next one belongs here.
type Resting struct {
	commit        wire.Commit
	finished      wire.Nonce
	since         wire.Commit // of the voucher, or else of the standing
	voucherUntil  uint32      // seconds
	standingUntil uint32      // milliseconds, as is stay
	stay          uint32
	route         route.Resting
	emptyDue      uint8
	lapsed        bool
}

// never stands for Never, and for any time too long for a Resting.
const never = math.MaxUint32

// RestingSince returns the state of a client that has heard of a commit number over a link with this
// round trip, and has never had a session.
func RestingSince(commit wire.Commit, trip time.Duration) Resting {
	return Resting{commit: commit, stay: never, route: route.RestingOn(trip)}
}

// RestingHolder returns the state of a client that has just been given a voucher, for a simulation
// that leaves out its fleet's first writes. A real cluster would not honour it.
func RestingHolder(commit wire.Commit) Resting {
	return Resting{commit: commit, since: commit, voucherUntil: lastingDays * 24 * 3600 / 2, stay: never}
}

// Alone returns the state of a new client that writes without asking first, since its host knows that no other has used its credential.
func (r Resting) Alone() Resting {
	r.since, r.standingUntil = r.commit, never-1
	return r
}

// Rest returns the core's state, given that no write will be added before until. It returns false while the core
// has anything to do, or a session that it could still use by then. After true, the core is only fit for Become.
func (c *Core) Rest(until time.Duration) (r Resting, ok bool) {
	a := &c.state.Attempt
	if c.Pending() > 0 || c.awaiting() || c.hold || c.leaving || c.askingTag || c.clock.ping.sends > 0 ||
		a.active() && (!a.Yielded || !c.turnOver(until) && (c.standing.holds(until) || !c.voucher.holds(until))) || c.standing.life != 0 || c.standing.until.Milliseconds() >= never {
		return r, false
	}
	if r.route, ok = c.route.Rest(until); !ok {
		return r, false
	}
	if a.active() {
		c.endAttempt() // as the next write would make it
	}
	if c.standing.holds(until) {
		r.since, r.standingUntil = c.standing.commit, uint32(c.standing.until.Milliseconds())
	}
	if c.voucher.until != 0 && c.stateNamesWriter() {
		r.since, r.voucherUntil = c.voucher.since, uint32(c.voucher.until/time.Second)
	}
	r.commit, r.finished, r.stay = c.state.Commit, c.state.Finished, uint32(min(c.forecast.stay.Milliseconds(), never))
	r.emptyDue, r.lapsed = uint8(c.emptyDue), c.lapsed
	return r, true
}

// Wake returns the core that Rest was called on. Its host's clock must be the same, and it has yet to be given its ticket.
func Wake(cfg Config, cluster [16]byte, r Resting) (*Core, error) {
	return new(Core).Become(cfg, cluster, r)
}

// Become is Wake in the memory of a core that is zero, has rested or has been abandoned. It returns c.
func (c *Core) Become(cfg Config, cluster [16]byte, r Resting) (*Core, error) {
	if r == (Resting{}) {
		return c.begin(cfg, State{}, nil)
	}
	if _, err := c.begin(cfg, State{Cluster: cluster, Commit: r.commit, Finished: r.finished}, nil); err != nil {
		return nil, err
	}
	c.route.Wake(r.route)
	c.standing = standing{commit: r.since, until: time.Duration(r.standingUntil) * time.Millisecond}
	c.voucher = voucher{since: r.since, until: time.Duration(r.voucherUntil) * time.Second}
	if r.stay != never {
		c.forecast.stay = time.Duration(r.stay) * time.Millisecond
	}
	c.emptyDue, c.lapsed = int(r.emptyDue), r.lapsed
	return c, nil
}
