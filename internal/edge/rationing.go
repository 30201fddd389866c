package edge

import (
	"cmp"
	"time"

	"corvale.example/harrowgate/internal/edge/ration"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// A write that comes within windowTime of an ignored one, and has a higher number, is taken to be of the same window.
	windowTime = 500 * time.Millisecond
	// An edge that lags passes on the gateways of a cohort whose next write has waited for passOnAfter.
	passOnAfter = 50 * time.Millisecond
)

// rationing is a Core's part in a ration.Ration.
type rationing struct {
	ration *ration.Ration // nil without a door for datagrams
	all    ration.Claimants
}

// Claimants returns those of this Core's cohorts.
func (c *Core) Claimants() ration.Claimants { return c.commands.queue.cohorts.claimants }

// SetRation is due with each tick of the door, which gives the sum of all its Cores' Claimants.
func (c *Core) SetRation(now time.Duration, r *ration.Ration, all ration.Claimants) {
	if c.rationing = (rationing{r, all}); r.Short() {
		c.Uplink.ShortOfPackets(now)
	}
}

// ignores reports whether a new request is to be dropped without a reply, because the edge could not send one or another edge would do better.
// Otherwise it counts that reply.
// Priority credentials are never ignored. Nor are requests that free resources or confirm commands.
func (c *Core) ignores(now time.Duration, conn *Conn, r *Request) bool {
	cred, all := conn.credential, c.rationing.all
	if !conn.visits || r.quiet || !c.rationing.ration.Applies() && !c.Uplink.Lags() {
		return false
	}
	if r.kind != wire.KindSubmit || conn.identity.Priority {
		c.rationing.ration.Spend(nil, 1)
		return false
	}
	f, co := &cred.flow, c.commands.queue.cohortOf(conn, r)
	if f.ignoredSince != 0 && now-f.ignoredAt < windowTime && cred.order.next != 0 && r.first > cred.order.next {
		f.ignoredAt = now
		return true // it could only be answered gap
	}
	since := cmp.Or(f.ignoredSince, now)
	waited := now - since
	if cred.pending > 0 {
		waited = longestIgnored // the rest of a window is of most use now
	}
	if !c.passesOn(now, cred, co) && (!c.rationing.ration.Applies() || c.rationing.ration.Admits(now, &co.share, all, waited)) {
		f.ignoredSince = 0
		c.rationing.ration.Spend(&co.share, 1)
		return false
	}
	if f.ignoredSince, f.ignoredAt = since, now; cred.pending == 0 && cred.order.follows(&r.summary) {
		cred.order.next = r.first
	}
	return true
}

// passesOn reports whether a gateway should be left to time out and try its next edge. If it were told that its write is held, it would stay.
// One that comes back has found no better edge, and is served.
func (c *Core) passesOn(now time.Duration, cred *credential, co *cohort) bool {
	if !c.Uplink.Lags() || cred.pending > 0 || cred.flow.ignoredSince != 0 {
		return false
	}
	next := co.flows.first()
	return next != nil && now-next.flow.first.arrived >= passOnAfter
}

// CountReplies counts so many more replies than the one that was allowed for when a request was admitted.
func (conn *Conn) CountReplies(more int) {
	var share *ration.Share
	if co := conn.credential.flow.cohort; co != nil {
		share = &co.share
	}
	conn.Core().rationing.ration.Spend(share, more)
}

// CanAwaitAnswer reports that an edge which is short of packets or of processor time need not yet tell a gateway that its request is held.
// That is so after a pause, when the gateway is slower to repeat it.
func (conn *Conn) CanAwaitAnswer() bool {
	cred := conn.credential
	return conn.Core().rationing.ration.Thrifty() && conn.identity.Speaks >= wire.Format5 && cred.flow.habit.bytes <= float32(cred.pendingBytes)
}
