package fleet

import (
	"iter"
	"sort"
	"sync/atomic"
	"time"

	core "corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
)

const (
	// maxAwake is how many gateways a shard has awake at most. Each takes about 13 kB with its garbage, and
	// against a cluster that has stalled all would be. Others wait their turn, with their clocks running.
	maxAwake = 125_000
	// wakesPerTurn lets a shard that is behind read its sockets between wakings.
	wakesPerTurn = 256
)

// A sleeper is a gateway that has no unfinished write. The scenario gives the rest of it.
type sleeper struct {
	resting core.Resting
	place   scenario.Place
	link    link.Position
	changes uint32 // how many of changesOf have happened
	whole   bool   // the place is empty, since a whole client plays this gateway
	// As in record.Device.
	writes, replies, marks, lastCommit uint64
}

// A swarm is the gateways of a warm run that are not whole clients. Each is a gateway with a
// light client while it is awake, and a sleeper otherwise. It runs on the clock's goroutine.
type swarm struct {
	shard    *Shard
	mint     *mint
	x        *exchange
	epoch    time.Duration // for x
	streams  int           // the most connections at once
	sleepers []sleeper     // group by group
	firsts   []int         // by group: the index of its first sleeper
	// What few sleepers have, by index.
	tickets    map[uint32][]byte
	exceptions map[uint32][]record.Exception

	wheel     *wheel
	awake     map[uint32]*gateway
	spare     []*body
	mostAwake int
	due       []uint32     // sleepers whose time has come, oldest first
	heldUp    int          // how many of those are counted in counts.WokenLate
	scheduled atomic.Int64 // gateways that are in wheel or due
	again     func()       // turn, made once
	stopped   bool
	counts    record.Warm
}

func newSwarm(shard *Shard, m *mint, streams int) *swarm {
	s, index, of := shard.s, shard.meter.result.Index, shard.meter.result.Of
	w := &swarm{
		shard: shard, mint: m, streams: streams, mostAwake: maxAwake,
		tickets: map[uint32][]byte{}, exceptions: map[uint32][]record.Exception{}, awake: map[uint32]*gateway{},
	}
	total := 0
	for i := range s.Groups {
		w.firsts, total = append(w.firsts, total), total+(s.Groups[i].Count-index+of-1)/of
	}
	w.sleepers, w.wheel, w.again = make([]sleeper, total), newWheel(total), w.turn
	for i := range w.sleepers {
		z, id := &w.sleepers[i], w.idOf(uint32(i))
		if z.whole = s.Whole(id.Group(), id.Index()); z.whole {
			continue
		}
		w.counts.Gateways++
		d := s.Gateway(id.Group(), id.Index())
		z.place, z.resting = d.Place(), core.RestingSince(m.greetings[shard.logOf(id)].Commit, scenario.Seconds(s.RoundTrip(id, 0)))
		changes := changesOf(d, s.Duration)
		if len(changes) > 0 && changes[0].occurrence == nil && d.Backlog == 0 {
			z.changes = 1 // it can sleep through its start
		}
		tick, _ := d.NextTick()
		w.schedule(uint32(i), nextOf(scenario.Seconds(tick), changes[z.changes:]))
	}
	return w
}

func (w *swarm) idOf(i uint32) scenario.ID {
	result := &w.shard.meter.result
	group := sort.SearchInts(w.firsts, int(i)+1) - 1
	return scenario.NewID(group, 0, result.Index+(int(i)-w.firsts[group])*result.Of)
}

// all yields the swarm's gateways, awake or not.
func (w *swarm) all() iter.Seq2[uint32, *sleeper] {
	return func(yield func(uint32, *sleeper) bool) {
		for i := range w.sleepers {
			if z := &w.sleepers[i]; !z.whole && !yield(uint32(i), z) {
				return
			}
		}
	}
}

func (w *swarm) schedule(i uint32, at time.Duration) {
	if at != record.Forever {
		w.scheduled.Add(1)
		w.wheel.set(i, at)
	}
}

// start plays the swarm on the shard's clock.
func (w *swarm) start() (err error) {
	if w.x, err = newExchange(w.shard, w.mint, &w.shard.clock, w.shard.sockets, nil); err == nil {
		w.x.epoch, w.x.spareStreams = w.epoch, w.streams
		w.shard.clock.At(0, w.again)
	}
	return err
}

func (w *swarm) turn() {
	if w.stopped || w.shard.ctx.Err() != nil {
		return
	}
	now := w.shard.now()
	w.wheel.take(now, func(i uint32) {
		if g := w.awake[i]; g != nil {
			w.play(g)
		} else if w.shard.s.Groups[w.idOf(i).Group()].Command && len(w.awake) < w.mostAwake {
			w.rouse(i) // or a command's latency would be that of the drill's own queue of meters
		} else {
			w.due = append(w.due, i)
		}
	})
	for range min(len(w.due), wakesPerTurn) {
		if len(w.awake) >= w.mostAwake {
			w.counts.WokenLate, w.heldUp = w.counts.WokenLate+len(w.due)-w.heldUp, len(w.due)
			break
		}
		w.rouse(w.due[0])
		w.due, w.heldUp = w.due[1:], max(0, w.heldUp-1)
	}
	w.shard.clock.At(now+1, w.again)
}

// rouse wakes a sleeper whose time has come, and plays it.
func (w *swarm) rouse(i uint32) {
	g := w.wake(i)
	w.counts.MostAwake = max(w.counts.MostAwake, len(w.awake))
	if g.off == 0 {
		g.startClient()
	}
	w.play(g)
}

func (w *swarm) play(g *gateway) {
	g.step()
	w.schedule(g.index, g.next())
	w.scheduled.Add(-1)
	g.light.pump()
}

// wake returns a gateway as it was when it fell asleep, but with its client not yet started.
func (w *swarm) wake(i uint32) *gateway {
	z, id := &w.sleepers[i], w.idOf(i)
	d := w.shard.s.Gateway(id.Group(), id.Index())
	d.Resume(z.place, z.writes)
	b := w.takeBody()
	b.tap.become(w.shard, d)
	g := b.gateway.become(w.shard, d, b.link.Become(w.shard.s, &w.shard.clock, id, b.see))
	g.index, g.tally.Device, g.made, g.handed = i, w.device(i), z.writes, z.writes
	g.skipChanges(int(z.changes))
	g.link.Resume(z.link)
	g.body, g.light = b, b.light.become(w.x, id, g.link, flash{resting: z.resting, ticket: w.tickets[i]}, g)
	w.awake[i] = g
	return g
}

func (w *swarm) device(i uint32) record.Device {
	z := &w.sleepers[i]
	return record.Device{ID: w.idOf(i), Writes: z.writes, Replies: z.replies, Marks: z.marks, LastCommit: z.lastCommit, Exceptions: w.exceptions[i]}
}

// idle implements lightUser, and lets the gateway fall asleep if it can.
func (g *gateway) idle() {
	if len(g.waiting) == 0 && g.light.rest(g.next()) {
		g.shard.swarm.sleep(g)
	}
}

func (w *swarm) sleep(g *gateway) {
	t, f := &g.tally, &g.light.flash
	w.sleepers[g.index] = sleeper{
		resting: f.resting, place: g.beforeTick, link: g.link.Position(), changes: uint32(g.changed),
		writes: t.Writes, replies: t.Replies, marks: t.Marks, lastCommit: t.LastCommit,
	}
	if f.ticket != nil {
		w.tickets[g.index] = f.ticket
	}
	if len(t.Exceptions) > 0 {
		w.exceptions[g.index] = t.Exceptions
	}
	w.shard.meter.addTraffic(g.link.Close())
	delete(w.awake, g.index)
	w.giveBody(g.body)
}

// stop ends the swarm's part in the run. Whatever a gateway has not finished, or
// was never woken to begin, is pending.
func (w *swarm) stop() {
	w.stopped, w.x.spareStreams = true, -w.streams // so that no hanging up starts a dial
	w.counts.DialsNotMade = w.x.dialsNotMade
	end := func(g *gateway) {
		g.powerOff()
		g.addRest()
		g.giveUpAll(record.Pending)
		w.sleep(g)
	}
	// One that was woken as the run ended has played nothing, and is back in the wheel for the next Grain.
	w.wheel.take(max(w.shard.now(), scenario.Seconds(w.shard.s.Duration))+link.Grain, func(i uint32) { w.due = append(w.due, i) })
	for _, i := range w.due {
		if w.awake[i] == nil {
			end(w.wake(i))
		}
	}
	for _, g := range w.awake {
		end(g)
	}
	w.x.close()
}

// appendDevices appends the tallies of the gateways that wrote.
func (w *swarm) appendDevices(devices record.DeviceList) record.DeviceList {
	devices = append(make(record.DeviceList, 0, len(devices)+w.counts.Gateways), devices...)
	for i, z := range w.all() {
		if z.writes > 0 {
			devices = append(devices, w.device(i))
		}
	}
	return devices
}
