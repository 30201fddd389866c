package sim

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/broker"
)

// This file is a control room that sends, watches and cancels fleet commands, and the valves that listen for them.
// Their oracle is in ordersoracle.go.

const (
	valveCount    = 4
	mostOrders    = 12
	valvePosition = "orders"
)

// A controlRoom repeats each request until it is answered, on one connection after another.
type controlRoom struct {
	permits int // requests for them in the log

	w                  *World
	dice               *rand.Rand
	valves             []*valve
	orders             []*order
	copies             map[wire.Commit]*recipient // as the log has them
	clock              uint64                     // the last reading of the expiry clock
	conn               *connection
	dialledAt, heardAt time.Duration
	token              uint64
	requests           []*wire.FleetRequest // unanswered
	stopped            bool
	badLinks           bool          // the valves', though all else has healed
	lastHeldUp         time.Duration // by when every registration that a link has held up goes on
}

// An order is one fleet command. Its payload is its id.
type order struct {
	id         string
	expiry     uint64
	recipients []*recipient
	cancelled  bool          // the control room has asked for that
	closed     bool          // the log has a cancellation
	expiredAt  time.Duration // by when the log had passed its expiry, or 0
}

// A recipient is what is known of one order at one valve.
type recipient struct {
	logTime time.Duration
	exposed bool // a retention limit has let its record go unread
	order   *order
	valve   *valve
	commit  wire.Commit // of its record, or 0
	had     bool        // the valve has had the payload
	arrived bool        // the payload has reached its client, which may then find that it has expired
	permits int         // how often the log has been asked for one
	told    wire.Fate   // the last fate other than pending that the control room has heard
}

func (w *World) addControlRoom(seed uint64) *controlRoom {
	c := &controlRoom{w: w, dice: rand.New(rand.NewPCG(seed, 0x6f72_6465_7273)), copies: map[wire.Commit]*recipient{}}
	for i := range valveCount {
		name := fmt.Sprint("valve", i)
		c.valves = append(c.valves, &valve{room: c, identity: edge.Identity{
			Name: name, Role: edge.Gateway, Follow: []string{"commands/" + name + "/"}, Speaks: pick(c.dice, wire.Format4, wire.Format5, wire.Format5),
		}})
	}
	var holds []broker.Follower
	for _, v := range c.valves {
		holds = append(holds, broker.Follower{Name: v.identity.Name, Issued: 1, Prefixes: v.identity.Follow})
	}
	w.settingUp = true
	w.commit(broker.AppendFollow(nil, math.MaxUint64, broker.RegisterMark{}, holds))
	w.settingUp = false
	c.valves[0].identity.Follow = []string{"commands/"} // and so meets the others' commands
	w.controlRoom = c
	w.self.every(100*ms, c.repeat)
	return c
}

// work sends and cancels commands at random. The last valve stays offline until the end.
func (c *controlRoom) work() {
	w := c.w
	for _, v := range c.valves[:valveCount-1] {
		if w.plan.ClockRate > 0 && v.identity.Speaks >= wire.Format5 && wire.GroupOf(v.identity.Name, w.plan.Group.Count) == 0 { // each simulated group has its own ticket keys
			v.way = pick(c.dice, 0, listen.ByTCP, listen.ByTCP, listen.ByUDP, listen.ByWrites)
		}
		w.self.after(pick(c.dice, 0, 0, time.Second), v.start)
	}
	w.self.every(250*ms, func() {
		switch {
		case w.healed && w.plan.Strays > 0: // its unread commands may be what fills a small disk
			c.valves[valveCount-1].start()
		case w.healed:
		case c.clock == 0:
			if len(c.requests) == 0 {
				c.ask(&wire.FleetRequest{Op: wire.FleetStatus, ID: []byte("none")})
			}
		case len(c.orders) < mostOrders && len(c.requests) < 8:
			o := c.send(pick(c.dice, 0, 300*ms, 500*ms, time.Second, 3*time.Second, longLife))
			if c.dice.IntN(2) == 0 {
				w.self.after(pick(c.dice, 0, 5*ms, 30*ms, 150*ms, time.Second), func() { c.cancel(o) })
			}
			c.list(pick(c.dice, c.orders...))
		}
	})
}

// send sends a command to every valve, in two parts.
func (c *controlRoom) send(life time.Duration) *order {
	o := &order{id: fmt.Sprint("order", len(c.orders))}
	if life != 0 {
		o.expiry = c.clock + uint64(life.Milliseconds())
	}
	for half := range slices.Chunk(c.valves, valveCount/2) {
		p := wire.FleetPart{
			Total: valveCount, First: uint32(len(o.recipients)), Count: uint16(len(half)), Expiry: o.expiry,
			Topic: wire.Template{Before: []byte("commands/"), After: []byte("/shed")}, Payload: []byte(o.id),
		}
		for _, v := range half {
			o.recipients, p.Names = append(o.recipients, &recipient{order: o, valve: v}), wire.AppendText(p.Names, v.identity.Name)
		}
		for _, delay := range []time.Duration{0, pick(c.dice, 10*ms, 700*ms)} { // the second is a sender that has crashed
			c.w.self.after(delay, func() { c.ask(&wire.FleetRequest{Op: wire.FleetSend, ID: []byte(o.id), Part: p}) })
		}
	}
	c.orders = append(c.orders, o)
	return o
}

const everyFate = 1<<wire.FateCount - 1

func (c *controlRoom) cancel(o *order) {
	o.cancelled = true
	c.ask(&wire.FleetRequest{Op: wire.FleetCancel, ID: []byte(o.id), List: everyFate})
}

func (c *controlRoom) list(o *order) {
	c.ask(&wire.FleetRequest{Op: wire.FleetStatus, ID: []byte(o.id), List: everyFate})
}

func (c *controlRoom) ask(m *wire.FleetRequest) {
	c.token++
	m.Token, c.requests = c.token, append(c.requests, m)
	if c.conn != nil && c.heardAt != 0 && !c.stopped {
		c.conn.send(m.Append(nil))
	}
}

// repeat goes to a new connection if requests have had no answer for a while.
func (c *controlRoom) repeat() {
	w := c.w
	if len(c.requests) == 0 || c.stopped || c.conn != nil && w.now < max(c.heardAt, c.dialledAt)+time.Second {
		return
	}
	if c.conn != nil {
		c.conn.hangUp()
	}
	identity := edge.Identity{Name: "control", Role: edge.Gateway, Topics: []string{"commands/"}, Priority: true, Speaks: wire.Format5}
	if w.plan.Group.Several() {
		identity.Name += wire.GroupSuffix + "0"
	}
	c.heardAt, c.dialledAt = 0, w.now
	c.conn = w.connect(w.self, identity, c.receive, func() { c.conn = nil })
}

func (c *controlRoom) receive(frame wire.Frame) {
	if frame.Type() == wire.TypeGreeting && c.conn != nil {
		c.heardAt = c.w.now
		for _, m := range c.requests {
			c.conn.send(m.Append(nil))
		}
	}
	var a wire.FleetAnswer
	if frame.Type() != wire.TypeFleetAnswer || a.Decode(frame.Body()) != nil || a.Result == wire.RetryLater {
		return
	}
	if at := slices.IndexFunc(c.requests, func(m *wire.FleetRequest) bool { return m.Token == a.Token }); at >= 0 {
		m := c.requests[at]
		c.requests, c.heardAt, c.clock = slices.Delete(c.requests, at, at+1), c.w.now, max(c.clock, a.Clock)
		c.checkAnswer(m, &a)
	}
}

// A valve reads its commands under a named position, on the client's real logic.
type valve struct {
	room     *controlRoom
	identity edge.Identity
	started  bool
	slow     bool // it confirms nothing for now

	bedside
	proc       *process
	core       *consumer.Core
	conns      [consumer.Connections]*connection
	busyUntil  time.Duration
	place      wire.Place // after the last batch
	owes       bool       // a batch has had a record since it last began to confirm
	confirming *consumer.Operation
}

func (v *valve) start() {
	w, dice := v.room.w, v.room.dice
	if v.proc != nil && !v.proc.dead || v.room.stopped {
		return
	}
	v.proc, v.started, v.place, v.owes, v.confirming = w.spawn(), true, wire.Place{}, false, nil
	config := consumer.Config{
		Prefix: v.identity.Follow[0], Name: valvePosition, KeepAlive: pick(dice, 300*ms, 3*time.Second),
		Edges: len(w.edges), Rejected: errors.New("rejected"), Random: dice.Uint64, SkipReleased: true,
	}
	v.prepareToSleep(&config)
	v.core = consumer.New(config)
	v.core.Start()
	v.proc.every(20*ms, func() {
		switch roll := dice.Float64(); {
		case w.healed || w.plan.FaultEvery == 0:
		case roll < 0.01:
			v.stop()
			w.self.after(pick(dice, 0, 400*ms, 1500*ms), v.start)
			return
		case roll < 0.03:
			v.busyUntil = w.now + pick(dice, 100*ms, 600*ms)
		case roll < 0.06:
			v.slow = !v.slow
		}
		v.tendSleep()
		v.drive()
	})
}

func (v *valve) stop() {
	v.proc.dead = true
	for track := range v.conns {
		v.hangUp(track)
	}
}

func (v *valve) hangUp(track int) {
	if v.conns[track] != nil {
		v.conns[track].hangUp()
		v.conns[track] = nil
	}
}

func (v *valve) drive() {
	w, now := v.room.w, v.proc.Now()
	for w.now >= v.busyUntil {
		batch, ok, err := v.core.Take(now)
		if err != nil {
			w.failf("%s was told: %v", v.identity.Name, err)
		}
		if !ok {
			break
		}
		v.check(&batch, batch.SinceFetch(now))
		v.place, v.owes = batch.Place(), v.owes || v.passesOrder(&batch)
	}
	if v.owes && (!v.slow || w.healed) && (v.confirming == nil || v.confirming.Done) {
		v.confirming, v.owes = &consumer.Operation{Op: wire.PositionAdvance}, false
		v.confirming.SetPlace(v.place)
		v.core.Operate(v.confirming)
	}
	effects, _ := v.core.Poll(now)
	for track, e := range effects {
		if e.HangUp != nil {
			v.hangUp(track)
		}
		if e.Dial {
			v.dial(track)
		}
		for _, a := range e.Sealed {
			v.act(a)
		}
		for _, frame := range e.Frames {
			v.conns[track].send(frame)
		}
	}
}

// passesOrder reports whether a batch has a record, or passes one. A client of format 4 gets no notice of a command that is withheld.
func (v *valve) passesOrder(b *consumer.Batch) bool {
	for commit, r := range v.room.copies {
		if b.After < commit && commit <= b.Through && strings.HasPrefix(r.topic(), v.identity.Follow[0]) {
			return true
		}
	}
	return false
}

func (v *valve) dial(track int) {
	v.conns[track] = v.room.w.connect(v.proc, v.identity, func(frame wire.Frame) {
		v.arrived(frame)
		v.core.Receive(v.proc.Now(), track, frame)
		v.takeTicket(frame, v.conns[track])
		v.drive()
	}, func() {
		v.conns[track] = nil
		v.core.Closed(v.proc.Now(), track)
	})
}
