package edge

import (
	"time"

	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// One credential may have this much awaiting an answer: many times what an
	// honest client's window and retries need.
	maxCredentialCommands = 256
	maxCredentialBytes    = 2 * wire.MaxWindow * wire.MaxClientFrame

	// A request that finds no room is told to wait from overloadHint to maxOverloadHint.
	overloadHint    = 100 * time.Millisecond
	maxOverloadHint = 15 * time.Second

	// A connection is left unread while its credential has pauseBytes in the
	// backlog, if those will take minPause, and for at most maxPause at a time.
	pauseBytes = 128 << 10
	minPause   = 2 * time.Millisecond
	maxPause   = 200 * time.Millisecond
)

// shedding is the last write of a flow that found no room. The writes after it
// could only be answered gap, once the cluster had stored them.
type shedding struct {
	first wire.RequestNum
	until time.Duration
}

// pendingBytes returns the size of what awaits the primary's answer.
func (cs *commands) pendingBytes() int { return cs.uplink.PendingBytes() + cs.backlog.bytes }

// shed returns 0 if a request fits in memory, and otherwise when to try again.
func (cs *commands) shed(now time.Duration, conn *Conn, r *Request) (wait time.Duration) {
	f, size := &conn.credential.flow, len(r.body)+uplink.CommandOverhead
	if r.kind == wire.KindSubmit && conn.allowance.class == uplink.LightClass && f.allows(now, conn.allowance, size) {
		if cs.crowd.offered += size; r.writes > 0 {
			cs.outsized.saw(size)
		}
	}
	if r.writes > 0 && conn.terms.Pipelined && now < f.shed.until && r.first > f.shed.first {
		cs.book(now, size)
		return f.shed.until - now
	}
	class := uplink.ControlClass
	if r.kind == wire.KindSubmit {
		class = cs.classFor(now, conn, size)
	}
	if cs.hasRoom(conn, class, size) {
		if r.writes > 0 {
			f.shed = shedding{}
		}
		return 0
	}
	if wait = overloadHint; class == uplink.BulkClass {
		wait = max(wait, cs.book(now, size))
	}
	if r.writes > 0 {
		f.shed = shedding{first: r.first, until: now + wait}
	}
	return wait
}

// book returns the wait until the next free time, so that those who are turned away
// return no faster than they can be served.
func (cs *commands) book(now time.Duration, size int) time.Duration {
	cs.booked = min(max(cs.booked, now)+cs.uplink.BulkTime(size), now+maxOverloadHint)
	return cs.booked - now
}

// hasRoom keeps the last eighth for what frees resources and for priority
// credentials, and the one before for light gateways. Of the one before that, a
// backlog may use the more, the less it has waiting compared with the others, and
// all of it for the rest of a small window that has been let in.
func (cs *commands) hasRoom(conn *Conn, class uplink.Class, size int) bool {
	cred, eighth := conn.credential, cs.maxPendingBytes/8
	limit := cs.maxPendingBytes
	switch {
	case class < uplink.LightClass:
	case class == uplink.LightClass:
		limit -= eighth
	case conn.identity.Priority || cs.backlog.bytes == 0 || cred.pending > 0 && cred.pendingBytes+size <= turnBytes:
		limit -= 2 * eighth
	default:
		ofMean := float64(cred.flow.bytes+size) * float64(cs.backlog.flows.Len()) / float64(cs.backlog.bytes)
		limit -= 2*eighth + int(min(max(ofMean, 0.25), 1)*float64(eighth))
	}
	return cs.pendingBytes() < limit && cred.pending < maxCredentialCommands && cred.pendingBytes < maxCredentialBytes
}

// pause returns how long a credential's connection may be left unread without
// delaying it. Bytes that are never read cost nothing to hold or to refuse.
func (cs *commands) pause(f *flow) time.Duration {
	if f.bytes < pauseBytes {
		return 0
	}
	half := cs.uplink.BulkTime(min(f.bytes*cs.backlog.flows.Len(), cs.backlog.bytes)) / 2
	if half < minPause {
		return 0
	}
	return min(half, maxPause)
}
