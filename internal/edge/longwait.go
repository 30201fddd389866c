package edge

import (
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// A gateway that is told wire.TypeHeld repeats its request every few seconds, and each repeat gets a reply. So the packets
// for a queue would grow with its length, until they crowd out the answers and the replicas' own traffic. A gateway that
// faces a long wait is therefore told retry_later, which names a time. Its request keeps its place, and is answered in its turn.
// The time that a full edge names (shed.go) follows from the same wait.

const (
	// shortWait is the longest that a gateway on a quick link leaves between repeats of its own accord.
	shortWait = 3 * time.Second
	// A gateway adds up to half to the time that it is told. It should still repeat within lostAnswer of its turn, in case the answer is lost.
	lostAnswer = 5 * time.Second
	// It takes an answer only within 30 s of its datagram.
	maxQueuedHint = 15 * time.Second
	// A queue that has not moved for stalledAfter may be waiting for a new primary, so its age says nothing.
	stalledAfter = time.Second
)

// LongWait returns what to tell a gateway in place of wire.TypeHeld, or nil if its wait is likely to be short.
// The answer is valid until the next call on the Core.
func (conn *Conn) LongWait(now time.Duration) *wire.Answer {
	cs, f := &conn.core.commands, &conn.credential.flow
	if f.last == nil || f.last.conn != conn || f.last.kind != wire.KindSubmit {
		return nil
	}
	wait := min(2*cs.queueTime(now, f.cohort), (cs.queue.timeLeft(f)+lostAnswer)*2/3, maxQueuedHint)
	if wait <= shortWait {
		return nil
	}
	return cs.later(&f.last.summary, wait)
}

// timeLeft returns when a flow's turn comes, if its cohort goes on at its present speed and in the order of arrival,
// unless the whole queue would take less.
func (q *queue) timeLeft(f *flow) time.Duration {
	ahead := float64(max(f.turnAt-f.cohort.departed, 0))
	return time.Duration(min(ahead/(f.cohort.sent.speed+1), float64(q.bytes)/(q.cohorts.speed+1)) * float64(time.Second))
}

func (q *queue) noteMove(now time.Duration) {
	if now-q.movedAt > stalledAfter {
		q.movingSince = now
	}
	q.movedAt = now
}

// queueTime returns about how long a cohort's commands wait, or 0 in a stall. That is how long its next ones have waited
// while the queue moved, unless the whole queue would take less: a stall leaves a queue that is old, but need not be long.
// It is 0 for a priority cohort too, since a gateway that is told to wait holds its next writes back.
func (cs *commands) queueTime(now time.Duration, co *cohort) (wait time.Duration) {
	if co.priority || now-cs.queue.movedAt > stalledAfter {
		return 0
	}
	if cred := co.flows.first(); cred != nil {
		wait = now - cred.flow.first.arrived
	}
	return min(wait, now-cs.queue.movingSince, cs.uplink.Takes(cs.queue.bytes))
}
