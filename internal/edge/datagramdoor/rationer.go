package datagramdoor

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"corvale.example/harrowgate/internal/base/steady"
	"corvale.example/harrowgate/internal/edge/ration"
)

// The interface counts as full while the replies of longQueue wait for the pacer.
const longQueue = 10 * time.Millisecond

// Links are an edge's links to the replicas, as a ration.Gauge needs them.
type Links interface {
	// Segments is ration.Machine.Links.
	Segments() map[string]ration.Packets
	// Probe sends something to each host.
	Probe()
}

// Dials returns how many the edge has answered so far, and the segments that their handshakes have delivered and repeated.
type Dials func() (count, delivered, repeated uint64)

// A rationer drives package ration for a door.
type rationer struct {
	ration ration.Ration
	// These are the gauges'.
	limit, dialLimit atomic.Int64
	dialsOverflowed  atomic.Bool

	sent, refusals atomic.Uint64    // as for ration.Gauge.Tick
	full           atomic.Uint64    // rises while replies wait for the interface
	watch          steady.Stopwatch // set before there is a limit

	// These belong to the door's ticks.
	links        Links
	dials        Dials
	gauges       ration.Gauges
	seenRefusals uint64
	answers      ration.Packets // of all desks
	claimants    ration.Claimants
	delay        time.Duration // the least of all uplinks, since the gauge last asked
	delayKnown   bool

	mu    sync.Mutex
	pacer ration.Pacer
}

func (r *rationer) start(links Links, dials Dials) {
	r.links, r.dials, r.watch = links, dials, steady.NewStopwatch()
	r.gauges = ration.NewGauges(r, func() (p ration.Packets) {
		_, p.Passed, p.Lost = dials()
		return p
	})
}

// tick takes the number of replies that wait for the interface, and how many of those are answers to writes.
func (r *rationer) tick(replies, answers int) {
	dials, _, _ := r.dials()
	now, refusals := r.watch.Elapsed(), r.refusals.Load()
	ofReplies, ofDials := r.gauges.Tick(now, r.sent.Load(), dials, refusals)
	if ofReplies {
		r.ration.Overflowed()
	}
	if ofDials {
		r.dialsOverflowed.Store(true)
	}
	limit := r.gauges.Replies.Limit()
	r.dialLimit.Store(int64(r.gauges.DialLimit()))
	r.limit.Store(int64(limit))
	r.ration.Refill(now, limit, answers)
	if refusals != r.seenRefusals || float64(replies) > limit*longQueue.Seconds() {
		r.full.Add(1)
	}
	r.seenRefusals = refusals
}

// pace returns how many of so many replies may leave now.
func (r *rationer) pace(replies int) int {
	limit := r.limit.Load()
	if limit == 0 {
		return replies
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pacer.Take(r.watch.Elapsed(), float64(limit), replies)
}

// count takes how many replies the kernel has taken, and whether the interface was then full.
func (r *rationer) count(taken int, full bool) {
	if r.sent.Add(uint64(taken)); full {
		r.refusals.Add(1)
	}
}

// Drivers implements ration.Machine. It returns nothing on other systems than Linux.
func (*rationer) Drivers() map[string]ration.Packets {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	interfaces, _ := self.NetDev() // a file that cannot be read gives none
	counts := make(map[string]ration.Packets, len(interfaces))
	for name, i := range interfaces {
		counts[name] = ration.Packets{Passed: i.TxPackets, Lost: i.TxDropped}
	}
	return counts
}

// Answers implements ration.Machine.
func (r *rationer) Answers() ration.Packets { return r.answers }

// Delay implements ration.Machine.
func (r *rationer) Delay() (delay time.Duration, known bool) {
	known, r.delayKnown = r.delayKnown, false
	return r.delay, known
}

func (r *rationer) noteDelay(delay time.Duration, known bool) {
	if known && (!r.delayKnown || delay < r.delay) {
		r.delay, r.delayKnown = delay, true
	}
}

// Links implements ration.Machine.
func (r *rationer) Links() map[string]ration.Packets {
	if r.links == nil {
		return nil
	}
	return r.links.Segments()
}

// DialLimit returns how many dials a second leave the servers' streams their room, or 0 for any number.
// It also reports whether the interface has lost many packets since the last call.
func (d *Door) DialLimit() (limit int64, overflowed bool) {
	return d.rationer.dialLimit.Load(), d.rationer.dialsOverflowed.Swap(false)
}

// tick gives every group's core the ration, and does the desks' ticks.
func (d *Door) tick() {
	r := &d.rationer
	r.tick(d.refused.waiting())
	all := r.claimants // of the last tick, since each group has a lock of its own
	r.claimants, r.answers = ration.Claimants{}, ration.Packets{}
	for _, c := range d.counters() {
		now := c.hub.Lock()
		c.hub.Core.SetRation(now, &r.ration, all)
		r.claimants.Add(c.hub.Core.Claimants())
		r.answers.Add(c.desk.Answers())
		r.noteDelay(c.hub.Core.Uplink.TakeDelay())
		c.desk.Tick(now, c.unix())
		c.notePatience(now)
		c.hub.Unlock()
	}
	if r.links != nil && r.gauges.Probes(r.watch.Elapsed()) {
		r.links.Probe()
	}
}
