package sim

import (
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/gateway/consumer"
	"corvale.example/harrowgate/internal/gateway/listen"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// This file lets a valve sleep, and be woken. It never reads unasked, so one that
// is not woken for a command fails controlRoom.finish.

// A bedside is a valve's means to be woken.
type bedside struct {
	way   listen.Way // 0 if it stays on TLS
	lines [listen.Lines]*line
	taps  []*seal.Tap // for each ticket of this run
	sent  int         // datagrams, in this run
	// heldUp is how long the link holds up its registrations, in a story.
	heldUp time.Duration
	// reached has the runs of edges that its datagrams have reached.
	reached []*process
}

// A sending is a valve's datagram, with its number in the order in which the valve sent them.
type sending struct {
	valve    *valve
	number   int
	datagram []byte
}

// A line is a TCP connection that carries a valve's datagrams.
type line struct {
	valve    *valve
	number   int
	edge     *edgeHost
	server   *process
	up, down pipe
}

// prepareToSleep completes the configuration of a valve's next run.
func (v *valve) prepareToSleep(config *consumer.Config) {
	w := v.room.w
	if v.bedside = (bedside{way: v.way}); v.way != 0 {
		config.KeepAlive, config.Thrifty = longLife, !w.leadless
		config.Wake = listen.Config{Way: v.way, Epoch: w.unix() - uint32(v.proc.Now().Seconds()), Secret: w.fill, HasLines: true}
	}
}

// tendSleep lends the valve a ticket, as its gateway's publisher would, and tells it what that publisher and the kernel would.
func (v *valve) tendSleep() {
	w, dice := v.room.w, v.room.dice
	for number, l := range v.lines {
		if l != nil && (l.server.dead || v.room.linksAreBad() && dice.IntN(200) == 0) {
			v.lines[number] = nil
			v.core.LineClosed(v.proc.Now(), number)
		}
	}
	if v.way == 0 || dice.IntN(8) > 0 || w.oracle.reference.Format() < wire.Format5 {
		return
	}
	if pass := (seal.Pass{Cluster: clusterID}); len(v.taps) == 0 {
		w.fill(pass.Keys[:])
		holder := seal.Holder{Name: v.identity.Name, Follow: v.identity.Follow, Expires: firstSecond + seal.Period, Format5: true}
		if pass.Ticket, pass.End = w.air.ring.Issue(w.unix(), &holder, &pass.Keys, w.fill); pass.Ticket != nil {
			pass.Renew, v.taps = pass.End, append(v.taps, seal.NewTap(&pass.Keys))
			v.core.Lend(v.proc.Now(), &pass)
		}
	}
	// One that is woken by UDP would notice a restarted edge only after minutes, so it then writes too.
	forgotten := v.way == listen.ByUDP && w.healed && slices.ContainsFunc(v.reached, func(run *process) bool { return run.dead })
	if e := pick(dice, w.edges...); (v.way == listen.ByWrites || forgotten) && !e.proc.dead && !e.proc.paused {
		v.core.Wrote(e.reads.core.Board().Newest(v.identity.Follow, nil), slices.Index(w.edges, e), false)
	}
}

func (v *valve) takeTicket(frame wire.Frame, conn *connection) {
	if frame.Type() == wire.TypeTicket && conn != nil {
		v.taps = append(v.taps, seal.NewTap(&conn.keys))
		v.core.TakeTicket(v.proc.Now(), frame, &conn.keys)
	}
}

func (v *valve) act(a listen.Action) {
	w, run := v.room.w, v.proc
	switch e := w.edges[a.Edge]; {
	case a.Line == listen.UDP:
		sent, late := v.send(a.Send)
		w.self.after(late, func() {
			v.overUDP(e.proc, func() {
				e.serveValve(sent, datagrams.Route{}, func(reply []byte) { v.overUDP(run, func() { v.receiveDatagram(listen.UDP, reply) }) })
			})
		})
	case a.Close:
		v.lines[a.Line] = nil
	case a.Dial:
		v.lines[a.Line], a.Send = &line{valve: v, number: a.Line, edge: e, server: e.proc}, a.Send[1:]
		fallthrough
	default:
		l := v.lines[a.Line]
		datagram, _, _ := seal.SplitLine(a.Send)
		sent, late := v.send(datagram)
		l.up.put(l.server, late+w.upTo(w.plan.Clients.Delay), func() { // also once the valve has closed the line, as a kernel does
			if len(datagram) == 0 {
				l.Send(datagram)
			} else {
				l.edge.serveValve(sent, datagrams.Route{Line: l}, l.Send)
			}
		})
	}
}

// linksAreBad reports whether valves' lines break, and their registrations are held up.
func (c *controlRoom) linksAreBad() bool { return !c.w.healed && c.w.plan.FaultEvery > 0 || c.badLinks }

// send numbers a datagram, and returns how long the link holds it up. Some registrations are overtaken by the valve's next.
func (v *valve) send(datagram []byte) (_ sending, late time.Duration) {
	w, frame := v.room.w, tapped(v.taps, datagram)
	if frame != nil && (frame.Type() == wire.TypeListen || frame.Type() == wire.TypeAwait) {
		if late = v.heldUp; v.room.linksAreBad() && v.room.dice.IntN(3) == 0 {
			late = pick(v.room.dice, 30*ms, 300*ms, 1200*ms, 2500*ms)
		}
	}
	v.sent, v.room.lastHeldUp = v.sent+1, max(v.room.lastHeldUp, w.now+late)
	return sending{v, v.sent, datagram}, late
}

func (v *valve) overUDP(to *process, arrive func()) {
	if w := v.room.w; !w.air.blocked {
		w.transmit(&w.plan.Clients, to, arrive)
	}
}

// Send implements datagrams.Line.
func (l *line) Send(datagram []byte) {
	v, w := l.valve, l.valve.room.w
	l.down.put(v.proc, w.upTo(w.plan.Clients.Delay), func() {
		if v.lines[l.number] == l {
			v.receiveDatagram(l.number, datagram)
		}
	})
}

// Ended implements datagrams.Line.
func (l *line) Ended() bool { return l.valve.lines[l.number] != l }

func (v *valve) receiveDatagram(line int, datagram []byte) {
	for _, tap := range v.taps {
		var news wire.News
		switch frame := tap.Frame(datagram); {
		case frame == nil:
		case frame.Type() == wire.TypeNews && news.Decode(frame.Body()) == nil && news.Seen && !news.Registered:
			v.room.w.count("sleep: woken", 1)
		case frame.Type() == wire.TypeDelivery:
			v.room.w.count("sleep: read by datagram", 1)
			v.arrived(frame)
		}
	}
	v.core.ReceiveDatagram(v.proc.Now(), line, slices.Clone(datagram))
	v.drive()
}

// tapped returns the frame in a datagram of one of some tickets, or nil.
func tapped(taps []*seal.Tap, datagram []byte) wire.Frame {
	for _, tap := range taps {
		if frame := tap.Frame(datagram); frame != nil {
			return frame
		}
	}
	return nil
}

// serveValve takes a valve's datagram, whose replies are to go to reply.
func (e *edgeHost) serveValve(sent sending, route datagrams.Route, reply func([]byte)) {
	w, d, run, v, datagram := e.w, &e.desk, e.proc, sent.valve, sent.datagram
	if !slices.Contains(v.reached, run) {
		v.reached = append(v.reached, run)
	}
	if d.readers == nil {
		d.toValves = map[uint64]func([]byte){}
		d.readers = datagrams.NewReaders(e.reads.core, func() {
			run.after(w.upTo(ms), func() {
				var p datagrams.Parcel
				d.readers.Take(run.Now(), &p)
				e.send(&p)
			})
		}, func(t seal.Term) bool { return d.ring.Honours(w.unix(), t) })
	}
	echo, side, taps := seal.EchoOf(datagram), e.reads, v.taps
	d.toValves[echo] = func(datagram []byte) {
		side.replied(echo, tapped(taps, datagram))
		reply(datagram)
	}
	var a datagrams.Arrival
	a.Open(d.ring, w.unix(), route, slices.Clone(datagram))
	d.Receive(run.Now(), w.unix(), &a)
	for _, read := range d.TakeReads() {
		if frame := tapped(taps, datagram); frame != nil {
			side.startRead(sent, frame, read)
		}
	}
	e.flush()
}
