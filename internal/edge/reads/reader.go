package reads

import (
	"container/heap"
	"math"
	"time"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// patience is how long after its wait a read may go without an answer. Then
	// it is told how far it has got, or else to retry.
	patience = 2 * time.Second
	// stallTime is how long an answer may wait for its client before what was
	// read ahead for that client is let go.
	stallTime = time.Second
	// retryPause follows a scan that failed.
	retryPause = 50 * time.Millisecond
	never      = time.Duration(math.MaxInt64)
)

// A reader is a request that has not had its last answer. Its ID is that of the
// next answer, and its After has been raised over all that needs no answer.
type reader struct {
	Request
	client     *Client
	allowed    uint64      // the highest ID that it may be sent
	told       wire.Place  // as its client knows it
	head       wire.Commit // where its latest source said that the log ends
	floor      wire.Commit // and where it begins
	sourced    bool        // it has had such a source
	released   bool        // its next answer says wire.Delivery.Released
	lacks      bool        // and not wire.Delivery.Foretold
	sure       bool        // and wire.Delivery.Sure
	doubted    bool        // its client is, or a replica has said truncated, so only a current replica may serve it
	askedAt    time.Duration
	deadline   time.Duration // the end of its wait
	stalled    time.Duration // since when it has waited for its client; never while it does not
	needsProof time.Duration // since when; never until then
	resume     time.Duration // it asks for no scan before then

	subscription *subscription
	place        int // in subscription.readers
	scanning

	due                    time.Duration
	round                  round // see wakeQueue.add
	timer                  int   // its place in Core.timers
	blocked, queued, ended bool
	owed                   bool // it waits in Core.wakeQueue, until its deadline at most
	lagging                bool // it is in Core.laggards
}

func newReader(now time.Duration, client *Client, request *Request) *reader {
	r := &reader{
		Request: *request, client: client, allowed: request.ID + uint64(request.Ahead), told: request.Place(),
		deadline: now + min(time.Duration(request.Wait)*time.Millisecond, MaxWait), stalled: never, needsProof: never,
	}
	r.doubted = client.doubted && r.Replica == 0
	r.Fresh = r.Fresh || r.doubted
	r.replica = -1
	if request.Ahead == wire.Unasked || r.allowed < request.ID {
		r.allowed = math.MaxUint64
	}
	return r
}

func (r *reader) reachedUntil() bool { return r.Until != 0 && r.After >= r.Until }

func (c *Core) stepAll(readers []*reader) {
	for _, r := range readers {
		c.step(r)
	}
}

// feedable reports whether the feed may serve the reader. A share is left to the replicas, which
// send only its records and know who holds it. So is the audit trail, which is not in the log, and the log before a split.
func (r *reader) feedable() bool {
	return r.Replica == 0 && r.ofOpenLog() && r.Share.Count == 0 && r.After >= r.SplitAt
}

// ofOpenLog reports whether it reads the log, with no end.
func (r *reader) ofOpenLog() bool { return r.Until == 0 && !wire.IsAudit(r.Prefix) }

// step does all that can be done for a reader now. It may be called at any time.
func (c *Core) step(r *reader) {
	for again := true; again && !r.ended; {
		r.due, again = c.advance(r)
	}
	if !r.ended {
		heap.Fix(&c.timers, r.timer)
	}
}

// advance takes one step. It returns whether another may follow at once, and
// otherwise when the reader is due if nothing happens to it.
func (c *Core) advance(r *reader) (due time.Duration, again bool) {
	if r.client.answer != nil || r.ID > r.allowed {
		return c.awaitClient(r), false
	}
	if r.owed = r.owed && c.now < r.deadline && !c.replicas.CutOff; r.owed {
		return r.deadline, false
	}
	if c.missedSplit(r) {
		c.refuse(r, wire.RetryLater)
		return 0, true
	}
	if int(r.Replica) > len(c.replicas.Replicas) && c.replicas.observed > r.askedAt { // an older picture may be from before a resize
		c.refuse(r, wire.Invalid)
		return 0, true
	}
	if r.stalled != never {
		r.stalled, r.deadline = never, max(r.deadline, c.now)
	}
	if len(r.pieces) > 0 && r.pieces[0].answered {
		c.takePiece(r)
		return 0, true
	}
	if r.reachedUntil() {
		c.answer(r, &Answer{})
		return 0, true
	}
	r.Fresh = r.Fresh && c.proof.number < r.client.barrier
	least, known := c.least(r)
	held := r.Fresh || !known
	fed := !held && !r.doubted && len(r.pieces) == 0 && c.subscribed(r)
	feedLags := fed && c.feed.head < least
	if fed && !feedLags && c.takeFromFeed(r) {
		return 0, true
	}

	atEnd, waited := r.sourced && r.After >= r.head && !r.queued, c.now >= r.deadline
	giveUp := r.deadline + patience
	switch {
	case waited && atEnd && c.caughtUp(r):
		c.answer(r, &Answer{})
		return 0, true
	case c.replicas.CutOff && (atEnd || held || feedLags || c.now < r.resume), c.now < r.resume && c.outage.lasts(c.now):
		c.refuse(r, wire.RetryLater)
		return 0, true
	case c.now >= giveUp && !atEnd && r.After > r.told.After:
		c.answer(r, &Answer{})
		return 0, true
	case c.now >= giveUp:
		c.refuse(r, wire.RetryLater)
		return 0, true
	case held:
		c.proof.wanted = true
		c.block(r)
		if alone := r.client.began + quorumWait; r.Replica != 0 && c.now < alone {
			return alone, false
		}
	case len(r.pieces) > 0 || r.queued:
	case fed && r.subscription.excerpt && c.feed.behind:
		c.laggards.add(r)
	case feedLags || fed && waited || atEnd && waited && !c.proved(r):
		c.block(r)
	case fed, atEnd && !waited && c.subscribe(r):
		// The feed wakes it.
	case c.now < r.resume:
		return min(r.resume, giveUp), false
	default:
		c.scan(r, atEnd && !waited && r.subscription == nil)
		if c.now < r.resume {
			return 0, true
		}
	}
	if waited {
		return giveUp, false
	}
	return r.deadline, false
}

// awaitClient lets go of what a reader holds, once its client is slow.
func (c *Core) awaitClient(r *reader) (due time.Duration) {
	r.stalled = min(r.stalled, c.now)
	if c.now-r.stalled < stallTime {
		return r.stalled + stallTime
	}
	c.dropPieces(r)
	c.unsubscribe(r)
	return never
}

// goBack undoes the progress that a reader's client has yet to hear of.
func (c *Core) goBack(r *reader) {
	c.dropPieces(r)
	r.SetPlace(r.told)
	r.head, r.sourced = 0, false
}

func (c *Core) end(r *reader) {
	c.dropPieces(r)
	c.unsubscribe(r)
	heap.Remove(&c.timers, r.timer)
	r.client.reader, r.ended = nil, true
}
