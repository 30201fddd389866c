package sim

import (
	"fmt"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

// topics are what gateways write to. They have no right to the last.
var topics = []string{"a/0", "a/1", "b/0", "b/1", "x/0"}

// A device is a gateway with a durable outbox.
type device struct {
	w      *World
	id     int
	cred   *credential
	rights []string
	window int
	leases bool // it never yields
	gone   bool
	dials  int
	jumped time.Duration // its monotonic clock, in all
	issued uint64        // its certificate

	timepiece
	timetable  gateway.Timetable
	savedTimes []byte    // the timetable, as saved
	numbered   uint64    // the writes that this run has found or added
	asksAfter  []*device // its predecessors, while it asks for its last tag
	fenced     bool      // a successor has been told that

	saved   gateway.State
	voucher []byte          // saved
	outbox  []gateway.Write // saved, oldest first; Due and ExpiresAt are what the timetable has it store
	added   []gateway.Write // not saved yet
	// undo takes back the last save, if that was revocable. A file outbox writes
	// such a save to one page only, so damage may do the same.
	undo func()

	rest restWatch

	radio
	proc   *process
	core   *gateway.Core
	conns  []*connection // by edge
	memory route.Memory  // saved
	wake   time.Duration // when the next timer fires
	old    []wire.Frame  // some frames that it has sent
}

func (w *World) addDevice(cred *credential) *device {
	d := &device{w: w, id: len(w.devices), cred: cred, rights: []string{"a/", "b/"}, window: pick(w.rand, 1, 2, 4, 16), leases: w.chance(w.plan.Leasing)}
	d.issued = uint64(w.wall().UnixNano())
	w.devices = append(w.devices, d)
	d.boot()
	return d
}

func (d *device) boot() {
	w := d.w
	d.proc, d.conns, d.added, d.wake = w.spawn(), make([]*connection, len(w.edges)), nil, gateway.Never
	if d.undo != nil && w.chance(0.3) {
		d.undo()
		w.count("client: save undone", 1)
	}
	d.undo, d.asksAfter, d.outbox = nil, nil, slices.Clone(d.outbox)
	d.startClocks()
	var err error
	d.core, err = gateway.New(gateway.Config{Window: d.window, Lease: d.leases, Priority: d.cred.priority, Random: w.rand.Uint64, Edges: len(w.edges), Memory: d.memory, Datagrams: w.plan.ClockRate > 0}, d.saved, d.restoreDeadlines())
	if err != nil {
		w.failf("device %d cannot start from its outbox: %v", d.id, err)
	}
	d.core.RestoreVoucher(d.voucher, d.steady.Start(), func() bool { return d.id%4 != 3 })
	d.rest = restWatch{attempt: d.saved.Attempt, cold: d.rest.cold}
	d.bootRadio(d.issued)
	if w.plan.WriteEvery > 0 {
		d.proc.after(w.upTo(w.plan.WriteEvery), d.tick)
	}
	d.proc.after(0, d.drive)
}

func (d *device) tick() {
	if d.w.healed {
		return
	}
	if d.core.Pending() < 24 {
		for range pick(d.w.rand, 1, 1, 1, 2, 5, 18) {
			d.write(d.w.topic())
		}
	}
	if d.w.chance(d.w.plan.Silence) {
		d.w.self.after(d.w.upTo(d.w.plan.Clients.Delay), func() { d.w.pause(d.proc) })
	}
	d.proc.after(d.w.upTo(2*d.w.plan.WriteEvery), d.tick)
}

func (d *device) write(topic string) *write {
	wr := d.w.oracle.newWrite(d, topic)
	d.drawExtras(wr)
	return d.queue(wr, d.drawMarks(wr))
}

// queue hands over a write that must run within a time, unless that is 0.
func (d *device) queue(wr *write, within time.Duration) *write {
	queued := gateway.Write{Write: wr.Write, Ref: wr}
	stored := queued
	d.numbered++
	if within > 0 {
		wr.due, stored.Due = d.w.now+within, d.timetable.Stored(d.now()+within)
		wr.queued = d.w.now
		d.timetable.Added(d.numbered)
		d.timetable.Schedule(&queued, d.numbered, stored.Due)
	}
	d.scheduleExpiry(wr, &queued, &stored)
	d.added = append(d.added, stored)
	d.core.Add(queued)
	d.proc.after(0, d.drive)
	return wr
}

// powerOff cuts the power with no goodbye.
func (d *device) powerOff() {
	d.proc.dead = true
	for edge := range d.conns {
		d.hangUp(edge)
	}
	s := d.core.Stats()
	d.w.count("client: session lost", s.SessionsLost)
	d.w.count("client: retransmit", s.Retransmits)
}

func (d *device) hangUp(edge int) {
	if d.conns[edge] != nil {
		d.conns[edge].hangUp()
		d.conns[edge] = nil
	}
}

// drive is the host's duty after every event, as package gateway describes it.
func (d *device) drive() {
	now := d.now()
	for again := true; again; again = d.core.HasFinished() {
		for _, f := range d.core.Finished(nil) {
			d.w.oracle.finished(f.Ref.(*write), f.Outcome)
		}
		for action, edge := d.core.Link(now); action != route.Stay; action, edge = d.core.Link(now) {
			if action == route.Knock {
				if !d.w.edges[edge].proc.dead {
					d.core.Knocked(now)
				}
				continue
			}
			d.hangUp(edge)
			if action == route.Dial {
				d.dial(edge)
			}
		}
		d.perform(d.core.Poll(now, nil))
	}
	d.checkTag()
	// The core's time may jump, as after a suspend, so timers are compared in the world's.
	wait := max(min(d.core.Deadline()-now, time.Hour), ms)
	if at := d.w.now + wait; at < d.wake {
		d.wake = at
		d.proc.after(wait, func() {
			if d.wake == at {
				d.wake = gateway.Never
				d.drive()
			}
		})
	}
}

func (d *device) perform(effects gateway.Effects) {
	if effects.Save {
		saved, outbox, times, voucher, next := d.saved, d.outbox, d.savedTimes, d.voucher, d.core.State()
		d.undo = nil
		if len(d.added) == 0 && !effects.GivesUp && !next.StakesMoreThan(&saved) {
			d.undo = func() { d.saved, d.outbox, d.savedTimes, d.voucher = saved, outbox, times, voucher }
		}
		for _, queued := range d.added {
			queued.Ref.(*write).saved = true
		}
		d.outbox, d.added = append(d.outbox, d.added...)[effects.Remove:], nil
		d.savedTimes = d.timetable.AppendSaved(nil, d.core, d.now(), effects.Remove, effects.GivesUp)
		d.voucher = d.core.AppendVoucher(nil, d.steady.Start(), d.now())
		d.saved, d.memory, d.ticket = d.core.State(), d.core.Memory(), d.sealed.AppendSaved(nil)
	}
	d.watchRest()
	for path, f := range effects.Each {
		if path.Datagram {
			d.sendDatagram(path.Edge, f)
		} else {
			d.conns[path.Edge].send(f)
		}
		if f.Type() == wire.TypePiece {
			continue // it cannot go on a connection
		}
		if len(d.old) < 16 {
			d.old = append(d.old, f)
		} else {
			d.old[d.w.rand.IntN(len(d.old))] = f
		}
	}
}

func (d *device) dial(to int) {
	d.dials++
	if slices.ContainsFunc(d.conns, func(c *connection) bool { return c != nil }) {
		d.w.count("client: tried another edge", 1)
	}
	id := edge.Identity{Name: d.cred.name, Role: edge.Gateway, Topics: d.rights, Priority: d.cred.priority, Speaks: wire.LatestFormat, Issued: d.issued}
	d.conns[to] = d.w.connectTo(d.w.edges[to], d.proc, id, func(f wire.Frame) {
		if err := d.core.Receive(d.now(), to, f); err != nil {
			d.w.failf("device %d refused a frame: %v", d.id, err)
		}
		if f.Type() == wire.TypeTicket {
			d.sealed.TakeTicket(d.clock(), to, f, &d.conns[to].keys)
		}
		d.drive()
	}, func() {
		d.conns[to] = nil
		d.core.Disconnected(d.now(), to)
		d.drive()
	})
}

func (d *device) lacking() string {
	if d.gone || !d.proc.dead && d.core.Pending() == 0 {
		return ""
	}
	a := d.core.State().Attempt
	return fmt.Sprintf("device %d (%s) has %d writes pending after request %d of session %d; %+v",
		d.id, d.cred.name, d.core.Pending(), a.Done, a.Session, d.core.Stats())
}
