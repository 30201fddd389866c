package reads

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

// Every door's records pass through here, and leave with a wire.Judgement if they have an expiry.
//
// A gateway must never get a payload late, so the edge needs an upper bound on the cluster's time. The
// edge's own count of that time is no such bound, since it is behind by however long the primary's
// messages took. A round trip to the primary gives one. So an answer with a command that may still be
// valid waits for a barrier, and is judged by the clock in that barrier's answer plus the whole round
// trip. An edge that is cut off from the primary therefore hands out no such command.
//
// A back-office consumer gets every payload, and only a mark depends on the time. The edge's own count serves for that.
const (
	// If a barrier took longer than slowBarrier, and that alone would end a command's life, one more is awaited.
	slowBarrier = 20 * time.Millisecond
	// An answer waits for barriers no longer than it may keep its room. Its reader is then told to retry.
	// That also bounds how early a command can be called expired.
	longestJudging = dropAfter
	// The cluster's clock may run faster than the edge's, by up to one part in driftShare.
	driftShare = 1000
)

type expiry struct {
	// The latest barrier that passed, when it was sent, and the clock that it brought.
	barrier uint64
	sentAt  time.Duration
	clock   uint64

	// The edge's own count at the last Tick, and how far the date was ahead of it.
	count      uint64
	countedAt  time.Duration
	dateOffset int64

	waiting []unjudged // oldest first
}

// An unjudged is a gateway's answer that waits for a barrier.
type unjudged struct {
	answer  *Answer
	reader  *reader
	barrier uint64 // the first that was sent after the answer was made
}

func (e *expiry) confirmed(barrier uint64, sentAt time.Duration, clock uint64) {
	if clock != 0 {
		e.barrier, e.sentAt, e.clock = barrier, sentAt, clock
	}
}

func (e *expiry) counted(now time.Duration, cluster *Cluster) {
	e.count, e.countedAt, e.dateOffset = cluster.ExpiryClock, now, int64(cluster.Date-cluster.ExpiryClock)
}

// latest returns the most that the cluster's clock can show now. Both clocks are rounded down, hence the 2.
func (e *expiry) latest(now time.Duration) uint64 {
	age := now - e.sentAt
	return e.clock + uint64((age + age/driftShare).Milliseconds()) + 2
}

// earliest returns the least that it can show.
func (e *expiry) earliest(now time.Duration) uint64 {
	return max(e.clock, e.count+uint64((now-e.countedAt).Milliseconds()))
}

// handOver gives an answer to its door, now or once it has been judged.
func (c *Core) handOver(r *reader, a *Answer) {
	e := &c.expiry
	switch {
	case !a.Extended:
	case !r.Gateway:
		c.judge(r, a, e.earliest(c.now))
	case c.applyForPermits(r, a):
		return
	case expiresWithin(a, e.clock, ^uint64(0)):
		e.waiting, c.proof.wanted = append(e.waiting, unjudged{a, r, c.proof.asked + 1}), true
		a.unjudged = true
		return
	default:
		c.judge(r, a, e.clock) // all that can expire has
	}
	a.client.sink.Deliver(a)
}

// judgeWaiting hands over the answers whose barrier has passed, and refuses those that have waited too long.
func (c *Core) judgeWaiting() {
	e := &c.expiry
	latest, slow := e.latest(c.now), c.now-e.sentAt > slowBarrier
	e.waiting = slices.DeleteFunc(e.waiting, func(u unjudged) bool {
		a := u.answer
		switch {
		case !a.unjudged:
			return true
		case c.replicas.CutOff || c.now-a.since >= longestJudging:
			c.giveUpJudging(u.reader, a)
		case e.barrier > u.barrier, e.barrier == u.barrier && (!slow || !expiresWithin(a, e.clock, latest)):
			c.judge(u.reader, a, latest)
		default:
			c.proof.wanted = c.proof.wanted || c.proof.asked < u.barrier || !c.proof.inFlight
			return false
		}
		a.release()
		return true
	})
}

// giveUpJudging turns an answer into a refusal.
func (c *Core) giveUpJudging(r *reader, a *Answer) {
	c.replaceRecords(a, make([]byte, wire.DeliveryHeadSize), 0)
	a.Delivery = wire.Delivery{ID: a.ID, Result: wire.RetryLater, Elsewhere: c.replicas.CutOff, Through: a.follows, Floor: a.Floor, Head: a.Head}
	if !r.ended {
		c.end(r)
	}
}

// withdraw drops a client's answer if its door has yet to get it.
func (c *Core) withdraw(client *Client) {
	if a := client.answer; a != nil && a.unjudged {
		c.free(a)
		a.unjudged, a.Buffer, a.parts = false, nil, nil
	}
}

// expiresWithin reports whether one of an answer's records expires after one time, and no later than another.
func expiresWithin(a *Answer, after, through uint64) (found bool) {
	eachRecord(a, func(r *wire.Record) { found = found || after < r.Expiry && r.Expiry <= through })
	return found
}

// eachRecord stops at a record that is cut short, and reports whether there was none.
func eachRecord(a *Answer, visit func(*wire.Record)) (whole bool) {
	var r wire.Record
	var err error
	for _, data := range a.Records() {
		for len(data) > 0 {
			if data, err = r.NextStamped(data); err != nil {
				return false
			}
			visit(&r)
		}
	}
	return true
}

// judge rewrites an answer for its reader, taking the cluster's time to be clock.
// A gateway's answer comes with a permit for each fleet command.
func (c *Core) judge(r *reader, a *Answer, clock uint64, permits ...wire.Permit) {
	if !r.Plain && len(permits) == 0 && !expiresWithin(a, 0, ^uint64(0)) {
		return
	}
	size := wire.DeliveryHeadSize + int(a.Count)*wire.JudgementSize + wire.DeliveryTailSize
	for _, data := range a.Records() {
		size += len(data)
	}
	frame, count := make([]byte, wire.DeliveryHeadSize, size), uint32(0)
	whole := eachRecord(a, func(record *wire.Record) {
		if record.Expiry != 0 {
			record.Judgement = wire.Judgement{Expires: max(1, int64(min(record.Expiry, 1<<62))+c.expiry.dateOffset), Binding: r.Gateway}
			if record.Expiry > clock {
				record.Life = wire.Milliseconds(record.Expiry-clock) + c.now - r.askedAt
			}
			record.Age(c.now - r.askedAt)
		}
		if len(permits) > 0 && record.IsFleetCommand() {
			if permits[0] != wire.PermitGranted {
				ended := cmp.Or(record.Expires, max(1, int64(clock)+c.expiry.dateOffset))
				record.Judgement, record.Payload = wire.Judgement{Expires: ended, Expired: true, Binding: true, Cancelled: permits[0] != wire.PermitExpired}, nil
			}
			permits = permits[1:]
		}
		if record.Withheld() && (r.Plain || r.NoNotices) {
			return
		}
		if r.Plain {
			record.Extras, record.Judgement = wire.Extras{}, wire.Judgement{}
		}
		frame, count = record.AppendStamped(frame), count+1
	})
	if !whole {
		c.giveUpJudging(r, a)
		return
	}
	c.replaceRecords(a, frame, count)
	a.Extended = !r.Plain
}

func (c *Core) replaceRecords(a *Answer, frame []byte, count uint32) {
	size := cap(frame) - wire.DeliveryHeadSize
	c.held += size - a.bytes
	a.Buffer, a.parts, a.bytes, a.Count = frame, nil, size, count
}
