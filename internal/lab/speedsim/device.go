package speedsim

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// A device is one gateway: the client's core, its schedule and its link.
type device struct {
	w        *world
	index    int
	schedule *scenario.Device
	group    *scenario.Group
	meter    *groupMeter

	core     *gateway.Core // nil while it has no power
	sealed   gateway.Sealed
	conns    []*clientConn // by edge
	wakeAt   time.Duration
	onWake   func()
	messages [2]uint64 // so far, by scenario.Direction

	// The first of its unfinished writes have been handed to the core, up to the group's depth.
	unfinished fifo[time.Duration] // when each fell due
	handed     int
	made       uint64 // writes that have been handed over or abandoned
}

func newDevice(w *world, schedule *scenario.Device) *device {
	group := schedule.ID.Group()
	d := &device{w: w, index: len(w.gateways), schedule: schedule, group: &w.scenario.Groups[group], meter: w.meter.groups[group]}
	d.onWake = func() {
		if w.now >= d.wakeAt {
			d.wakeAt = gateway.Never
			d.drive()
		}
	}
	w.at(at(schedule.Start), func() {
		d.powerOn(schedule.Start < w.scenario.Warmup)
		d.add(schedule.Backlog)
		d.scheduleTick()
	})
	for _, o := range schedule.Occurrences {
		if o.Action == scenario.Reset && o.End > schedule.Start {
			w.at(at(max(o.Begin, schedule.Start)), d.powerOff)
			w.at(at(o.End), func() { d.powerOn(false) })
		}
	}
	return d
}

// powerOn starts the client. One that starts during the warm-up is taken to have run before,
// so that a short run is not about first contacts.
func (d *device) powerOn(ranBefore bool) {
	w, e := d.w, d.w.edges[0]
	var saved gateway.Resting
	if ranBefore {
		saved = gateway.RestingHolder(e.core.Uplink.Commit())
		if w.knowTrips {
			saved = gateway.RestingSince(e.core.Uplink.Commit(), d.roundTrip()).Alone()
		}
	}
	core, err := gateway.Wake(gateway.Config{
		Window: d.window(), Lease: d.group.Lease, Priority: d.group.Command, Random: w.rand.Uint64, Edges: len(w.edges), Datagrams: !d.group.TLSOnly,
	}, clusterID, saved)
	if err != nil {
		w.failf("a gateway cannot start: %w", err)
	}
	d.core, d.sealed = core, gateway.Sealed{Core: core, Random: w.fill}
	d.conns, d.wakeAt = make([]*clientConn, len(w.edges)), gateway.Never
	if ranBefore && !d.group.TLSOnly {
		d.restoreTicket(e)
	}
	d.drive()
}

func (d *device) restoreTicket(from *edgeHost) {
	w, identity := d.w, d.identity()
	var keys seal.Keys
	w.fill(keys[:])
	greeting := wire.Greeting{Cluster: clusterID, Lease: from.core.Uplink.Lease(), Format: wire.LatestFormat}
	pass, err := seal.NewPass(w.unix(), &greeting, from.ticket(&identity, &keys), &keys, w.fill)
	if err != nil {
		w.failf("a gateway got no ticket: %w", err)
	}
	d.sealed.Restore(d.clock(), pass.Append(nil))
}

func (d *device) identity() edge.Identity {
	g := d.group
	return edge.Identity{
		Name: fmt.Sprintf("%s-%d", g.Name, d.schedule.ID.Index()), Role: edge.Gateway,
		Topics: []string{g.Prefix()}, Priority: g.Command, Speaks: wire.LatestFormat,
	}
}

// powerOff loses everything but the credential.
func (d *device) powerOff() {
	for edge := range d.conns {
		d.hangUp(edge)
	}
	d.meter.ready -= min(d.unfinished.len(), d.window())
	d.made += uint64(d.unfinished.len() - d.handed)
	d.core, d.unfinished, d.handed = nil, fifo[time.Duration]{}, 0
}

func (d *device) window() int { return min(d.group.Depth, wire.MaxWindow) }

func (d *device) scheduleTick() {
	if due, writes := d.schedule.NextTick(); writes > 0 {
		d.w.at(at(due), func() {
			d.add(writes)
			d.scheduleTick()
		})
	}
}

func (d *device) add(writes int) {
	if d.core == nil || writes == 0 {
		return
	}
	for range writes {
		if d.unfinished.len() < d.window() {
			d.meter.ready++
		}
		d.unfinished.push(d.w.now)
	}
	d.meter.offer(writes)
	d.drive()
}

func (d *device) handOver() {
	s, id := d.w.scenario, d.schedule.ID
	for ; d.handed < min(d.unfinished.len(), d.group.Depth); d.handed++ {
		topic, payload := d.group.AppendTopic(nil, s.Topic(id, d.made)), s.Payload(nil, id, d.made)
		d.core.Add(gateway.Write{Write: wire.Write{Checksum: wire.Checksum(topic, payload), Topic: topic, Payload: payload}})
		d.made++
	}
}

// drive is the host's duty after every event, as package gateway describes it.
func (d *device) drive() {
	if d.core == nil {
		return
	}
	w := d.w
	for again := true; again; again = d.core.HasFinished() {
		for i, f := range d.core.Finished(nil) {
			if d.unfinished.len() <= d.window() {
				d.meter.ready--
			}
			d.handed--
			d.meter.finish(d.unfinished.pop(), &f, i == 0)
		}
		d.handOver()
		for action, edge := d.core.Link(w.now); action != route.Stay; action, edge = d.core.Link(w.now) {
			d.hangUp(edge)
			if action == route.Dial {
				d.dial(edge)
			}
		}
		effects := d.core.Poll(w.now, nil)
		for path, f := range effects.Each {
			d.send(path, f)
		}
	}
	if deadline := d.core.Deadline(); deadline < d.wakeAt {
		d.wakeAt = max(deadline, w.now+ms)
		w.at(d.wakeAt, d.onWake)
	}
}

// carry sends a message over the device's link, which may lose, delay or repeat it.
func (d *device) carry(direction scenario.Direction, deliver func()) {
	delays, copies := d.w.scenario.Fate(d.schedule.ID, direction, d.messages[direction])
	d.messages[direction]++
	for _, delay := range delays[:copies] {
		d.w.after(scenario.Seconds(delay), deliver)
	}
}

func (d *device) clock() seal.Clock { return seal.Clock{Now: d.w.now, Unix: d.w.unix()} }

func (d *device) send(path route.Path, f wire.Frame) {
	if !path.Datagram {
		c := d.conns[path.Edge]
		d.carry(scenario.Request, func() { c.take(f) })
		return
	}
	datagram := d.sealed.Sender().Seal(nil, d.clock(), path.Edge, f)
	d.carry(scenario.Request, func() { d.w.edges[path.Edge].takeDatagram(d.index, d.own(datagram)) })
}

func (d *device) carryReply(datagram []byte) {
	d.carry(scenario.Reply, func() {
		if d.core != nil {
			d.sealed.Receive(d.clock(), d.own(datagram))
			d.drive()
		}
	})
}

// own returns bytes that may be decrypted in place.
func (d *device) own(datagram []byte) []byte {
	if d.group.Link.Duplicate > 0 {
		return slices.Clone(datagram)
	}
	return datagram
}

func (d *device) roundTrip() time.Duration {
	d.messages[scenario.Request]++
	return scenario.Seconds(d.w.scenario.RoundTrip(d.schedule.ID, d.messages[scenario.Request]))
}

func (d *device) dial(to int) {
	w, c := d.w, &clientConn{identity: d.identity()}
	c.reply = func(f wire.Frame) {
		receive := func() {
			if d.conns[to] == c {
				d.receive(to, f)
			}
		}
		if f.Type() == wire.TypeGreeting {
			w.after(d.roundTrip()/2, receive)
		} else {
			d.carry(scenario.Reply, receive)
		}
	}
	c.closed = func() {
		w.after(d.roundTrip()/2, func() {
			if d.conns[to] == c {
				d.conns[to] = nil
				d.core.Disconnected(w.now, to)
				d.drive()
			}
		})
	}
	d.conns[to] = c
	w.after(d.roundTrip()*5/2, func() { c.open(w.edges[to]) }) // TCP's handshake, then TLS's
}

func (d *device) receive(from int, f wire.Frame) {
	if err := d.core.Receive(d.w.now, from, f); err != nil {
		d.w.failf("a gateway refused a frame: %w", err)
	}
	if f.Type() == wire.TypeTicket {
		d.sealed.TakeTicket(d.clock(), from, f, &d.conns[from].keys)
	}
	d.drive()
}

func (d *device) hangUp(edge int) {
	if c := d.conns[edge]; c != nil {
		d.conns[edge] = nil
		d.w.after(d.roundTrip()/2, c.hangUp)
	}
}
