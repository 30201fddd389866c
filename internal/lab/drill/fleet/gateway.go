package fleet

import (
	"crypto/tls"
	"fmt"
	"sync"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// gateway is one device. It has no goroutine: the clock plays its schedule, and the client's
// callbacks finish its writes.
type gateway struct {
	shard  *Shard
	device *scenario.Device
	group  *scenario.Group
	tls    *tls.Config
	link   *link.Link
	play   func() // of a whole client: step and rearm, made once
	light  *light // nil for a whole client
	body   *body  // with light: where it lies
	index  uint32 // with light: among the swarm's sleepers

	// stepping is held while the schedule plays. Callbacks never take it, so the client can be killed under it.
	stepping   sync.Mutex
	tick       due
	beforeTick scenario.Place // of the device
	changes    []change
	changed    int           // how many have been taken from changes
	off, down  int           // how many occurrences keep it so
	outbox     client.Outbox // changed only while there is no client
	spareLinks []*link.Link  // of throwaway clients
	stopHolder func()        // set while a holder is on

	mu       sync.Mutex
	client   publisher // nil while it is off
	waiting  []due     // the unfinished writes, oldest first
	made     uint64
	handed   uint64      // to the client
	tally    audit.Tally // whose Writes counts the finished ones
	lastAck  time.Duration
	cameBack time.Duration
	returned struct {
		unanswered bool   // it has had no acknowledgement since it came back
		backlog    uint64 // made at the time, or 0 once those have finished
	}
}

// due is some writes that fall due together.
type due struct {
	at    time.Duration
	count int
}

func newGateway(shard *Shard, d *scenario.Device) *gateway {
	watch := newTap(shard, d).see
	if shard.s.Groups[d.ID.Group()].Holder { // it checks its own lease, which only keep-alives renew
		watch = func([]byte) {}
	}
	return new(gateway).become(shard, d, link.New(shard.s, &shard.clock, d.ID, watch))
}

func (g *gateway) become(shard *Shard, d *scenario.Device, l *link.Link) *gateway {
	*g = gateway{shard: shard, device: d, group: &shard.s.Groups[d.ID.Group()], link: l, off: 1, waiting: g.waiting[:0]}
	g.tally.ID = d.ID
	g.changes = changesOf(d, shard.s.Duration)
	g.nextTick()
	return g
}

func (g *gateway) nextTick() {
	g.beforeTick = g.device.Place()
	at, count := g.device.NextTick()
	g.tick = due{scenario.Seconds(at), count}
}

// next is the time of the next tick or change.
func (g *gateway) next() time.Duration { return nextOf(g.tick.at, g.changes) }

func nextOf(tick time.Duration, changes []change) time.Duration {
	if len(changes) > 0 {
		return min(tick, changes[0].at)
	}
	return tick
}

// start has the clock play a whole client's schedule.
func (g *gateway) start() {
	g.play = func() {
		if g.step() {
			g.rearm()
		}
	}
	g.rearm()
}

func (g *gateway) rearm() {
	if next := g.next(); next == record.Forever {
		g.shard.scheduled.Add(-1)
	} else {
		g.shard.clock.At(next, g.play)
	}
}

// step plays what is due, and reports whether the run goes on.
func (g *gateway) step() bool {
	g.stepping.Lock()
	defer g.stepping.Unlock()
	if g.shard.ctx.Err() != nil {
		return false
	}
	now := g.shard.now()
	g.shard.meter.behind(now - g.next())
	for g.next() <= now {
		if len(g.changes) > 0 && g.changes[0].at <= g.tick.at {
			g.apply(g.changes[0])
			g.changes, g.changed = g.changes[1:], g.changed+1
		} else {
			g.add(g.tick)
			g.nextTick()
		}
	}
	return true
}

// addRest makes every write that is still to come, for a gateway without power at the end of the run.
func (g *gateway) addRest() {
	for _, c := range g.changes {
		if c.occurrence == nil {
			g.add(due{c.at, g.device.Backlog})
		}
	}
	for ; g.tick.count > 0; g.nextTick() {
		g.add(g.tick)
	}
}

func (g *gateway) add(d due) {
	if d.count == 0 {
		return
	}
	g.shard.unfinished.Add(int64(d.count))
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting, g.made = append(g.waiting, d), g.made+uint64(d.count)
	g.handOver()
}

// maxHanded keeps the client's queue from filling, which would block the gateway. It is far
// above the client's window, so a greater depth would send nothing sooner.
const maxHanded = 128

// A draft is room for a write on its way to the client.
type draft struct{ topic, payload []byte }

var drafts = sync.Pool{New: func() any { return new(draft) }}

// handOver gives the client the oldest waiting writes, up to the group's depth.
func (g *gateway) handOver() {
	s, id, w := g.shard.s, g.device.ID, drafts.Get().(*draft)
	defer drafts.Put(w)
	for g.client != nil && g.handed < g.made && g.handed-g.tally.Writes < uint64(min(g.group.Depth, maxHanded)) {
		n := g.handed
		w.topic, w.payload = g.group.AppendTopic(w.topic[:0], s.Topic(id, n)), s.Payload(w.payload, id, n)
		if err := g.client.publish(n, w.topic, w.payload); err != nil {
			g.shard.fail(fmt.Errorf("write %d of %s: %w", n, s.Name(id), err))
			return
		}
		g.handed++
	}
}

// oldest takes the oldest unfinished write out of the queue, and returns its due time.
func (g *gateway) oldest() time.Duration {
	g.shard.unfinished.Add(-1)
	head := &g.waiting[0]
	at := head.at
	head.count--
	if head.count == 0 && len(g.waiting) == 1 {
		g.waiting = g.waiting[:0]
	} else if head.count == 0 {
		g.waiting = g.waiting[1:]
	}
	return at
}

// ended is the client's callback, which comes in the order of the writes. A write that got its reply has no outcome.
func (g *gateway) ended(n uint64, outcome record.Outcome, reply audit.Reply) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.client == nil && g.outbox == nil {
		return // the last words of a killed client, which a device without power does not hear
	}
	if n != g.tally.Writes || n >= g.handed {
		g.shard.fail(fmt.Errorf("the client of %s finished write %d when write %d was next", g.shard.s.Name(g.device.ID), n, g.tally.Writes))
		return
	}
	switch outcome {
	case "":
		g.tally.Replied(n, reply)
		g.acknowledged()
	case record.ReplyLost:
		g.tally.Ended(n, outcome)
		g.acknowledged()
	default:
		g.giveUp(outcome)
	}
	g.handOver()
}

func (g *gateway) acknowledged() {
	now, at := g.shard.now(), g.oldest()
	ready := max(at, g.cameBack)
	g.shard.meter.write(g.device.ID.Group(), at, now, ready, max(ready, g.lastAck))
	g.lastAck = now
	g.measureReturn(now - g.cameBack)
}

// giveUp ends the oldest unfinished write without an acknowledgement.
func (g *gateway) giveUp(outcome record.Outcome) {
	g.tally.Ended(g.tally.Writes, outcome)
	if at := g.oldest(); outcome == record.Abandoned {
		g.returned.unanswered, g.returned.backlog = false, 0
	} else {
		g.shard.meter.failed(g.device.ID.Group(), at, outcome == record.Pending)
		g.measureReturn(record.Forever)
	}
}

func (g *gateway) giveUpAll(outcome record.Outcome) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.waiting) > 0 {
		g.giveUp(outcome)
	}
	g.handed = g.made
}

// measureReturn measures a gateway's return, given how long after it a write has just ended.
func (g *gateway) measureReturn(took time.Duration) {
	r := &g.returned
	first, last := r.unanswered, r.backlog > 0 && (g.tally.Writes >= r.backlog || took == record.Forever)
	if first || last {
		g.shard.meter.returned(g.device.ID.Group(), took, first, last)
	}
	r.unanswered = false
	if last {
		r.backlog = 0
	}
}

// stop ends the gateway's part in the run.
func (g *gateway) stop() {
	g.stepping.Lock()
	defer g.stepping.Unlock()
	g.powerOff()
	g.giveUpAll(record.Pending)
}
