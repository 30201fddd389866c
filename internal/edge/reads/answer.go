package reads

import (
	"cmp"
	"container/list"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxHeld bounds the bytes of unanswered scans and of answers that clients
	// have yet to take. Scans may use only wire.MaxFetchRoom of it, so that they
	// never keep a reader at the end of the log waiting.
	maxHeld = 64 << 20
	// An answer of up to smallAnswer bytes needs no room: a client has one at a time.
	smallAnswer = 8 << 10
	// usualAnswer is the size of an answer while there is room.
	usualAnswer = 1 << 20
	// A gateway that reads by datagram asks another edge after a second. So once such a read has waited
	// standingQueue for room, the newest go first. In the order of arrival, every answer would come too late.
	standingQueue = 250 * time.Millisecond
)

// WhyDropped is the reason behind Sink.Drop.
const WhyDropped = "it does not read its records, and other readers need the memory"

// An Answer is a frame for a client.
type Answer struct {
	// Delivery is its head. Data is only the reason of wire.Damaged: see Records.
	wire.Delivery
	// Buffer, if set, is a frame that the host gave to Core.Frame. After Taken it is the host's again.
	Buffer []byte
	// UncertainThrough, unless 0, says that it passes some of a restored log's last entries, and where those end: see wire.Withheld.Uncertain.
	UncertainThrough wire.Commit

	parts   [][]byte // its records, if it has no Buffer
	client  *Client
	follows wire.Commit // where its client stood before it
	bytes   int
	since   time.Duration
	untaken *list.Element // nil once its client has been dropped
	slow    bool          // it is in the slow room
	acked   uint64        // Sink.Acked at the last look
	until   time.Duration // when it has stalled, unless more is acknowledged

	unjudged bool // its door has yet to get it: see expiry.go
}

// Records returns the answer's records, in runs that Record.NextStamped reads.
func (a *Answer) Records() [][]byte {
	if a.Buffer != nil {
		return [][]byte{a.Buffer[wire.DeliveryHeadSize:]}
	}
	return a.parts
}

// Small reports that the answer is no larger than what a client may have without room.
func (a *Answer) Small() bool { return a.bytes <= smallAnswer }

// Frame returns the frame to send. It may be called once, and needs no lock.
func (a *Answer) Frame() wire.Frame {
	frame := a.Buffer
	if frame == nil {
		frame = make([]byte, wire.DeliveryHeadSize, wire.DeliveryHeadSize+a.bytes+wire.DeliveryTailSize)
		for _, part := range a.parts {
			frame = append(frame, part...)
		}
		frame = append(frame, a.Data...)
		a.parts = nil // or a slow client would keep whole answers of the feed alive
	}
	return a.Seal(frame)
}

// answer sends a reader its records, if any, and where it now stands.
func (c *Core) answer(r *reader, a *Answer) {
	a.follows = r.told.After
	a.Result, a.Through, a.CaughtUp = wire.OK, r.After, c.caughtUp(r)
	if a.Count > 0 {
		r.Since = 0 // it only says where to begin
	}
	a.View, a.Accepted, r.passed, r.Onward = r.View, max(r.Accepted, r.passed), 0, false
	a.Released, a.Sure, r.released, r.sure = r.released, r.sure, false, false
	a.Foretold, r.lacks = a.Released && !r.lacks, false
	r.told, r.deadline, r.client.doubted = r.Place(), c.now, r.client.doubted && r.doubted
	r.client.left.move(a.follows, r.told, r.Prefix)
	c.deliver(r, a)
}

func (c *Core) refuse(r *reader, result wire.Result) {
	c.passRefusal(r, &wire.Delivery{Result: result})
}

// passRefusal gives a reader a replica's refusal, with the place from which it can go on.
func (c *Core) passRefusal(r *reader, m *wire.Delivery) {
	a := &Answer{}
	a.Foreign, a.View, a.Accepted, a.Sure = m.Foreign, m.View, m.Accepted, m.Sure
	a.Result, a.Through, a.Elsewhere = m.Result, r.told.After, m.Result == wire.RetryLater && (c.replicas.CutOff || c.outage.lasts(c.now))
	a.Archived = r.archived
	r.client.doubted = r.client.doubted || m.Result == wire.Truncated
	if m.Result == wire.Damaged {
		a.Data = m.Data
	} else if m.Result == wire.RetryLater && a.Archived && !r.Gateway {
		a.Data = []byte("the next records are in the archive, whose store is slow or away")
	}
	c.deliver(r, a)
}

func (c *Core) deliver(r *reader, a *Answer) {
	a.ID, a.Floor, a.Head = r.ID, r.floor, max(r.head, c.proof.commit)
	if r.Plain {
		a.View = 0 // so the frame has no tail
	}
	a.client, a.since, a.untaken = r.client, c.now, c.untaken.PushBack(a)
	c.held += a.bytes
	if !a.Small() {
		a.acked, a.until = a.client.sink.Acked(), c.now
	}
	r.client.answer = a
	r.ID++
	if !a.More() || r.Ahead == 0 || r.reachedUntil() {
		c.end(r)
	}
	if r.Once && c.revoked.overtook(&r.Request) {
		c.giveUpJudging(r, a) // its repeat shows whether its own certificate is meant
	}
	c.withhold(r, a)
	c.handOver(r, a)
}

// Taken reports that an answer has left the edge's memory, one way or another.
func (c *Core) Taken(now time.Duration, a *Answer) {
	defer c.begin(now)()
	c.free(a)
	if r := a.client.reader; r != nil {
		c.step(r)
	}
}

// free gives back an answer's room.
func (c *Core) free(a *Answer) {
	waits, bytes := &c.untaken, &c.held
	if a.slow {
		waits, bytes = &c.slow.answers, &c.slow.bytes
	}
	if a.untaken != nil {
		waits.Remove(a.untaken)
	} else if !a.slow {
		c.leaving -= a.bytes
	}
	*bytes -= a.bytes
	a.client.answer = nil
}

// answerBytes returns the size at which a reader's answer is full.
func (c *Core) answerBytes(r *reader) int {
	return int(min(cmp.Or(r.MaxBytes, usualAnswer), uint32(c.config.AnswerBytes)))
}

// share returns how large an answer may be, so that all who need room can have some.
func (c *Core) share() int {
	return max(2*smallAnswer, wire.MaxFetchRoom*2/3/(1+len(c.scans.asked)+c.untaken.Len()+len(c.queued)))
}

// enqueue has a reader wait for room.
func (c *Core) enqueue(r *reader) {
	if !r.queued {
		r.queued, c.queued = true, append(c.queued, r)
	}
}

// admitQueued lets readers go on while there is room for any of them.
func (c *Core) admitQueued() {
	for len(c.queued) > 0 && c.held+largestScan <= wire.MaxFetchRoom {
		r := c.queued[0]
		if last := len(c.queued) - 1; r.Once && !r.ended && c.now-r.askedAt > standingQueue {
			r, c.queued[last], c.queued = c.queued[last], nil, c.queued[:last]
		} else {
			c.queued[0], c.queued = nil, c.queued[1:]
		}
		r.queued, r.admitted = false, true
		c.step(r)
		r.admitted = false
	}
}
