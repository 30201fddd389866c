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

	// A request that finds no room is told to wait from overloadHint to maxOverloadHint, which is the most that a client obeys.
	overloadHint    = 100 * time.Millisecond
	maxOverloadHint = 30 * time.Second
	// A stall looks like an overload, but may end at any moment, and nothing calls a client back. So the
	// longest wait begins at firstOverloadHint, and grows by a quarter of the time for which there has been no room, to
	// lastOverloadHint. Only a queue that is moving and still long adds to that.
	firstOverloadHint = 5 * time.Second
	lastOverloadHint  = 15 * time.Second

	// A connection is left unread while its credential has pauseBytes in the
	// queue, if those will take minPause, and for at most maxPause at a time.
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

// A booking is the time at which a flow was told to return, and the last write that has been allowed for.
type booking struct {
	until   time.Duration
	through wire.RequestNum
}

// pendingBytes returns the size of what awaits the primary's answer.
func (cs *commands) pendingBytes() int { return cs.uplink.PendingBytes() + cs.queue.bytes }

// shed returns 0 if a request fits in memory and its sender is not put off, and otherwise when to try again.
func (cs *commands) shed(now time.Duration, conn *Conn, r *Request) (wait time.Duration) {
	f, size := &conn.credential.flow, len(r.body)+uplink.CommandOverhead
	if r.writes > 0 && conn.terms.Pipelined && now < f.shed.until && r.first > f.shed.first {
		cs.book(now, conn, r, size)
		return f.shed.until - now
	}
	if cs.hasRoom(conn, r, size) && !cs.parts.putsOff(conn, r) {
		if r.writes > 0 {
			f.shed = shedding{}
		}
		return 0
	}
	wait = max(overloadHint, cs.book(now, conn, r, size))
	if r.writes > 0 {
		f.shed = shedding{first: r.first, until: now + wait}
	}
	return wait
}

// book returns the wait until the next free time, so that those who are turned away
// return no faster than they can be served. A command passes in one trip, however small the grant is.
// With the half that a client may add, even the first to return finds the present queue nearly gone.
//
// A flow that asks again before its time keeps that time. Only its further writes are more work.
func (cs *commands) book(now time.Duration, conn *Conn, r *Request, size int) time.Duration {
	b := &conn.credential.flow.booking
	var last wire.RequestNum
	if r.writes > 0 {
		last = r.first + wire.RequestNum(r.writes) - 1
	}
	if now < b.until && last <= b.through {
		return b.until - now
	}
	if cs.booked < now {
		cs.bookingSince = now
	}
	queued := cs.queueTime(now, cs.queue.cohortOf(conn, r))
	longest := min(min(firstOverloadHint+(now-cs.bookingSince)/4, lastOverloadHint)+2*queued, maxOverloadHint)
	cs.booked = min(max(cs.booked, now+queued*2/3)+cs.uplink.Takes(min(size, cs.uplink.Grant())), now+longest)
	b.through = last
	if now >= b.until {
		b.until = cs.booked
	}
	return cs.booked - now
}

// hasRoom keeps the last eighth for what frees resources and for priority cohorts that have
// little waiting, and the one before for any such cohort. Of the one before that, a credential may use the more, the less it has
// waiting compared with the others, and all of it for the rest of a small window that has been let in.
func (cs *commands) hasRoom(conn *Conn, r *Request, size int) bool {
	cred, q, eighth := conn.credential, &cs.queue, cs.maxPendingBytes/8
	waiting := q.waitingBytes(conn, r)
	limit, modest := cs.maxPendingBytes, waiting+size <= eighth/4
	switch {
	case r.kind != wire.KindSubmit || modest && conn.identity.Priority:
	case modest:
		limit -= eighth + 4*waiting // so that many such cohorts leave room for one that has nothing waiting
	case q.bytes == 0 || cred.pending > 0 && cred.pendingBytes+size <= turnBytes:
		limit -= 2 * eighth
	default:
		ofMean := float64(cred.flow.bytes+size) * float64(q.flows) / float64(q.bytes)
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
	half := cs.uplink.Takes(min(f.bytes*f.cohort.flows.Len(), f.cohort.bytes)) / 2
	if half < minPause {
		return 0
	}
	return min(half, maxPause)
}
