package reads

import (
	"iter"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// LongBacklog is how long the wake-ups that wait may take before senders are put off.
	LongBacklog = 1500 * time.Millisecond
	// Of the time for which the feed has been behind, up to mostFeedLag counts as backlog. A feed that is down must stop no sender.
	mostFeedLag = LongBacklog / 4
	// A wake-up is needless once another edge has woken its gateway, and then takes no time. So a slow edge's queue moves as fast
	// as the others'. The share of such wake-ups is a mean of about the last shareOver, and counts up to mostNeedless.
	shareOver, mostNeedless = 512, 0.9
	// Beyond maxFlows, further ones share noFlow, as do the wake-ups that no record has caused.
	maxFlows = 1 << 14
	noFlow   = 0
)

// A Backlog describes the wake-ups that wait at an edge.
type Backlog struct {
	Takes time.Duration // to send them all
	Rate  float64       // at which they leave the queue, a second
	// Watching says that the edge has listeners, so commands that pass will show here.
	Watching bool
	// Flows has how many wait in each flow, unless all together take under an eighth of LongBacklog.
	Flows map[uint64]int
}

// PutsOff reports whether the backlog is long, and has wake-ups for a credential's writes.
func (b *Backlog) PutsOff(credential []byte) bool {
	return b.Takes >= LongBacklog && b.Flows[FlowOf(credential, nil)] > 0
}

// Wait returns the most that a further wake-up of a flow would wait, as long as no other flow begins.
func (b *Backlog) Wait(flow uint64) time.Duration {
	return min(b.Takes, time.Duration(float64(b.Flows[flow]*len(b.Flows))/b.Rate*float64(time.Second)))
}

// FlowOf names the wake-ups that wait in one line: those of the fleet command with these headers, or with none a credential's other writes.
func FlowOf(credential []byte, command wire.Headers) uint64 {
	return xxh3.Hash(credential) ^ xxh3.Hash(command)
}

func flowOf(r *wire.Record) uint64 {
	if r.IsFleetCommand() {
		return FlowOf(r.Credential, r.Headers)
	}
	return FlowOf(r.Credential, nil)
}

// A sleeping is a listener or a reader that may be owed a wake-up. It can be in several flows, and the first to reach it wakes it.
type sleeping interface {
	// wakeIfOwed reports whether it was.
	wakeIfOwed(*Core) bool
}

// A wakeQueue is fair among flows. They take turns, and one that has just begun goes first.
// So one urgent command waits for no broadcast, however many senders that has.
type wakeQueue struct {
	flows      map[uint64]*wakeFlow
	fresh, old fifo[*wakeFlow]
	count      int
	round      round   // the latest in which a flow has had a turn
	needless   float64 // see shareOver
}

type wakeFlow struct {
	key     uint64
	round   round // of its last turn
	waiting fifo[sleeping]
}

// In a round each flow has one turn. They are numbered from 1, and begin again whenever the queue is empty.
type round uint32

// add queues a wake-up, and sets due to the round in which it leaves. If due is not 0 it is queued already, and
// is added again only to a flow in which it leaves twice as soon. So it is in at most a few flows.
func (q *wakeQueue) add(key uint64, s sleeping, due *round) {
	f := q.flows[key]
	if f == nil && len(q.flows) >= maxFlows {
		key, f = noFlow, q.flows[noFlow]
	}
	switch {
	case f == nil:
		if f = (&wakeFlow{key: key, round: q.round}); q.flows == nil {
			q.flows = map[uint64]*wakeFlow{}
		}
		q.flows[key] = f
		q.fresh.push(f)
	case *due != 0 && len(f.waiting) > 0 && 2*len(f.waiting) >= int(int32(*due-q.round)):
		return
	}
	f.waiting.push(s)
	*due = max(1, f.round+round(len(f.waiting)))
	q.count++
}

func (q *wakeQueue) length(key uint64) int {
	if f := q.flows[key]; f != nil {
		return len(f.waiting)
	}
	return 0
}

// next takes the wake-up whose turn it is. There must be one.
func (q *wakeQueue) next() sleeping {
	for {
		turns := &q.fresh
		if len(*turns) == 0 {
			turns = &q.old
		}
		// A flow ends only when its turn finds it empty. Or else many that kept ending would keep all others waiting.
		f := turns.pop()
		if len(f.waiting) == 0 {
			delete(q.flows, f.key)
			continue
		}
		s := f.waiting.pop()
		if f.round++; int32(f.round-q.round) > 0 {
			q.round = f.round
		}
		if q.old.push(f); q.count == 1 {
			*q = wakeQueue{}
		} else {
			q.count--
		}
		return s
	}
}

// sendWakeUps sends as many as the rates allow, from the two queues in turn.
func (c *Core) sendWakeUps() {
	for sent := true; sent; {
		c.dialsNext = !c.dialsNext
		sent = c.sendWakeUp(c.dialsNext) || c.sendWakeUp(!c.dialsNext)
	}
	c.dialsNext = !c.dialsNext // neither had its turn
}

// sendWakeUp reports whether a queue could have a turn.
func (c *Core) sendWakeUp(dials bool) bool {
	q := c.queueFor(dials)
	if line, from := c.reserveDue(); line != nil && !dials {
		if !c.wakeRate.allowsIfNeeded(c.now, q.count > 0 || ranks*c.uses[from] >= 1) {
			return false
		}
		c.wakeFromReserve(line, from)
		return true
	}
	if q.count == 0 || dials && !c.dialRate.allows(c.now) || !c.wakeRate.allows(c.now) {
		return false
	}
	needless := 1.0
	if q.next().wakeIfOwed(c) {
		c.wakeRate.credit, needless = c.wakeRate.credit-1, 0
		c.dialRate.credit -= float64(wire.Flag(dials, 1))
		c.passOver()
	}
	q.needless += (needless - q.needless) / shareOver
	return true
}

func (c *Core) queueFor(dials bool) *wakeQueue {
	if dials {
		return &c.dialQueue
	}
	return &c.wakeQueue
}

// Backlog describes the wake-ups that wait, but for those in dialQueue, which delay no others. The host gives it to the edge's own core after each Tick.
func (c *Core) Backlog() Backlog {
	b := Backlog{Rate: c.wakeRate.perSecond / (1 - min(c.wakeQueue.needless, mostNeedless))}
	// One of three equal edges comes first at a third of its gateways. One that does so half as often is left behind, and delays nobody.
	weight := min(max(0, 2*ranks*c.uses[fromQueue]-1), 1)
	needed := c.uses[fromOldest] * (1 + c.uses[fromOldest]) / 2 // half of the reserve is needed only where two edges fail
	waiting := func(queued, reserved int) float64 {
		return weight*float64(queued) + needed*float64(reserved)
	}
	b.Takes = time.Duration(waiting(c.wakeQueue.count, c.reserve.count) / b.Rate * float64(time.Second))
	if c.stems.watched.Len() > 0 { // what the feed has yet to bring waits too
		b.Takes += min(c.now-c.stems.currentAt, mostFeedLag)
		b.Watching = true
	}
	if b.Takes >= LongBacklog/8 {
		b.Flows = make(map[uint64]int, len(c.wakeQueue.flows))
		for _, keys := range []iter.Seq[uint64]{maps.Keys(c.wakeQueue.flows), maps.Keys(c.reserve.flows)} {
			for key := range keys {
				if count := int(waiting(c.wakeQueue.length(key), c.reserve.length(key))); count > 0 {
					b.Flows[key] = count
				}
			}
		}
	}
	return b
}

type fifo[T any] []T

func (f *fifo[T]) push(item T) { *f = push(*f, item) }

func (f *fifo[T]) popLast() (item T) {
	last := len(*f) - 1
	item, (*f)[last], *f = (*f)[last], item, (*f)[:last]
	return item
}

func (f *fifo[T]) pop() (item T) {
	item, (*f)[0], *f = (*f)[0], item, (*f)[1:]
	return item
}
