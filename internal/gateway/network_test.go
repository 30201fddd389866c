package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	heldAfter     = 50 * time.Millisecond
	fakeMaxFrame  = 1050
	fakeTicketFor = 48 * time.Hour
	datagramConn  = -1

	// A handshake costs an edge as much as so many packets.
	handshakePackets = 30
	// An edge with this much work waiting drops packets, having paid for their arrival.
	socketHolds = 100 * time.Millisecond
)

// work returns how long it will be until the edge has done what waits and this.
func (e *fakeEdge) work(now time.Duration, packets int) time.Duration {
	e.busyUntil = min(max(e.busyUntil, now)+time.Duration(packets)*e.cost, now+3*socketHolds)
	return e.busyUntil - now
}

// A carrier is what a device's link does beside delaying and losing frames.
type carrier struct {
	blocksUDP    bool
	deadTicket   bool          // edges that are not mute answer its datagrams with the hint
	datagramLoss float64       // of requests
	refusals     int           // so many more datagrams are refused for their mark
	maxDatagram  int           // if set, larger ones are lost
	byteTime     time.Duration // of what a stream uploads
	reports      bool          // the edge reports the progress of an upload
	uploadedAt   map[int]time.Duration
	datagramsOut int
	assemblies   map[[2]uint64]*wire.Assembly // by edge and id
}

func (d *device) dial(edge int) {
	d.dials++
	d.conn, d.conns[edge] = d.dials, d.dials
	if d.uploadedAt == nil {
		d.uploadedAt = map[int]time.Duration{}
	}
	conn, e, fallsBack := d.conn, &d.edges[edge], d.core.FallsBack()
	d.after(d.edgeDelay+2*e.delay+d.between(d.rttMin, d.rttMax)*5/2, func() {
		if conn != d.conns[edge] || e.dead || e.work(d.now, 2) > socketHolds {
			return
		}
		if fallsBack && e.dropping {
			delete(d.conns, edge)
			d.core.TurnedAway(d.now, edge)
			d.step()
			return
		}
		e.work(d.now, handshakePackets)
		d.handshakes++
		d.core.Opened(d.now, edge)
		if e.refuses {
			delete(d.conns, edge)
			d.core.Disconnected(d.now, edge)
		}
		if d.step(); e.refuses {
			return
		}
		d.greet(edge, conn, 0)
	})
}

// greet greets a connection, or has it wait until the edge can.
func (d *device) greet(edge, conn int, waited time.Duration) {
	const poll = 500 * time.Millisecond
	d.cluster.Now = d.now
	switch {
	case conn != d.conns[edge]:
	case d.edges[edge].waits:
		if waited%wire.WaitRepeat == 0 {
			d.answer(edge, conn, 0, (&wire.Wait{Reason: "no primary"}).Append(nil))
		}
		d.after(poll, func() { d.greet(edge, conn, waited+poll) })
	case d.greeting != nil:
		d.answer(edge, conn, 0, d.greeting)
	default:
		d.answer(edge, conn, 0, d.cluster.Greeting())
	}
}

func (d *device) carry(conn int, p path, delay time.Duration, deliver func()) {
	if conn == d.deadConn || d.random.Float64() < p.loss {
		return
	}
	for again := true; again; again = d.random.Float64() < p.duplicate {
		delay := delay + d.between(d.rttMin, d.rttMax)/2
		if d.random.Float64() < p.late {
			delay += d.between(0, 2*time.Second)
		}
		d.after(delay, deliver)
	}
}

// send sends a frame to the first edge.
func (d *device) send(frame wire.Frame) { d.sendOn(route.Path{}, frame) }

func (d *device) sendOn(to route.Path, frame wire.Frame) {
	d.sent = append(d.sent, frame)
	conn, sentAt := d.conns[to.Edge], d.now
	var upload time.Duration
	switch {
	case to.Datagram && len(frame) > fakeMaxFrame, !to.Datagram && conn == 0:
		d.t.Fatalf("%s sent %d bytes on %+v, with the connections %v", d.name, len(frame), to, d.conns)
	case to.Datagram:
		if conn, d.datagramsOut = datagramConn, d.datagramsOut+1; d.blocksUDP || d.datagramLoss > 0 && d.random.Float64() < d.datagramLoss ||
			d.maxDatagram > 0 && len(frame) > d.maxDatagram {
			return
		}
	case d.byteTime > 0:
		upload = d.upload(to.Edge, conn, len(frame))
	}
	isSubmit := frame.Type() == wire.TypeSubmit || frame.Type() == wire.TypePiece
	turnedBack := func(hint bool) {
		if isSubmit {
			d.core.TurnedBack(d.now, sentAt, hint)
		}
		isSubmit = false
	}
	d.carry(conn, d.out, upload, func() {
		if d.edges[to.Edge].work(d.now, 1) > socketHolds {
			return
		}
		if e := d.edges[to.Edge]; to.Datagram && (d.deadTicket || e.keyless) {
			if !e.mute {
				d.carry(conn, d.in, 0, func() { turnedBack(true); d.core.DoubtTicket(d.now); d.step() })
			}
			return
		}
		if to.Datagram && d.refusals > 0 {
			d.refusals--
			d.carry(conn, d.in, 0, func() { turnedBack(false); d.core.Resend(d.now, to.Edge); d.step() })
		} else if e := d.edges[to.Edge]; e.refuses && to.Datagram && frame.Type() == wire.TypeSubmit {
			d.answer(to.Edge, conn, sentAt, wire.AppendEmpty(nil, wire.TypeCutOff))
		} else if !e.dead && !e.mute && (upload == 0 || conn == d.conns[to.Edge]) {
			d.serve(to.Edge, conn, sentAt, frame)
		}
	})
}

// upload returns how long it takes until a frame has left, behind those before it.
func (d *device) upload(edge, conn, size int) time.Duration {
	start := max(d.now, d.uploadedAt[conn]) - d.now
	for done := 16 << 10; d.reports && done < size; done += 16 << 10 {
		d.after(start+time.Duration(done)*d.byteTime, func() {
			if !d.edges[edge].dead {
				d.answer(edge, conn, 0, new(wire.Pong).Append(nil))
			}
		})
	}
	took := start + time.Duration(size)*d.byteTime
	d.uploadedAt[conn] = d.now + took
	return took
}

func (d *device) serve(edge, conn int, sentAt time.Duration, frame wire.Frame) {
	switch frame.Type() {
	case wire.TypeAskTicket:
		d.answer(edge, conn, sentAt, new(wire.Ticket).Append(nil))
		return
	case wire.TypePiece:
		if whole := d.assemble(edge, frame); whole != nil {
			d.serve(edge, conn, sentAt, whole)
		}
		return
	case wire.TypePing:
		d.answer(edge, conn, sentAt, d.cluster.Handle(d.now, d.name, frame))
		return
	default:
	}
	dropped := (d.dropSubmits || d.edges[edge].stalls) && frame.Type() == wire.TypeSubmit
	if conn == datagramConn && (dropped || d.commitTime > heldAfter) {
		d.after(heldAfter, func() { d.answer(edge, conn, sentAt, wire.AppendEmpty(nil, wire.TypeHeld)) })
	}
	if dropped {
		return
	}
	if m := new(wire.Submit); d.writeCost > 0 && frame.Type() == wire.TypeSubmit && m.Decode(frame.Body()) == nil {
		if d.primaryBusyUntil > d.now+socketHolds {
			d.answer(edge, conn, sentAt, (&wire.Answer{Result: wire.RetryLater, Session: m.Session, Nonce: m.Nonce, RetryAfter: 100}).Append(nil))
			return
		}
		d.primaryBusyUntil = max(d.primaryBusyUntil, d.now) + time.Duration(len(m.Writes))*d.writeCost
	}
	d.submits++
	if m := new(wire.Submit); frame.Type() == wire.TypeSubmit && m.Decode(frame.Body()) == nil && len(m.Writes) > 0 {
		d.windows++
	}
	answer := d.cluster.Handle(d.now, d.name, frame)
	if answer == nil {
		return
	}
	if d.tamper != nil {
		var a wire.Answer
		_ = a.Decode(answer.Body())
		d.tamper(&a)
		answer = a.Append(nil)
	}
	if d.commitTime == 0 {
		d.answer(edge, conn, sentAt, answer)
	} else {
		d.after(d.commitTime, func() { d.answer(edge, conn, sentAt, answer) })
	}
}

func (d *device) assemble(edge int, frame wire.Frame) wire.Frame {
	var p wire.Piece
	if err := p.Decode(frame.Body()); err != nil {
		d.t.Fatal(err)
	}
	if d.assemblies == nil {
		d.assemblies = map[[2]uint64]*wire.Assembly{}
	}
	key := [2]uint64{uint64(edge), p.ID}
	if d.assemblies[key] == nil {
		d.assemblies[key] = new(wire.NewAssembly(&p))
	}
	if !d.assemblies[key].Add(&p) {
		return nil
	}
	whole, err := d.assemblies[key].Submit()
	if err != nil {
		d.t.Fatal(err)
	}
	return whole
}

func (d *device) answer(edge, conn int, sentAt time.Duration, frame wire.Frame) {
	e, core := d.edges[edge], d.core
	if cost := 2; e.cost > 0 {
		if conn != datagramConn {
			cost++ // TCP acknowledges it
		}
		e.delay += d.edges[edge].work(d.now, cost)
	}
	if e.loss > 0 && d.random.Float64() < e.loss {
		return
	}
	d.carry(conn, d.in, e.delay, func() {
		var err error
		switch {
		case conn == datagramConn && core == d.core:
			err = d.core.ReceiveDatagram(d.now, edge, sentAt, frame)
		case conn != d.conns[edge]:
			return
		case frame.Type() == wire.TypeTicket:
			d.ticket = Ticket{Cluster: d.cluster.ID, Ticket: route.Ticket{
				Renew: d.now + fakeTicketFor/2, End: d.now + fakeTicketFor, MaxFrame: fakeMaxFrame, Pieces: true,
			}}
			d.deadTicket = false
			d.core.SetTicket(d.now, d.ticket)
		default:
			err = d.core.Receive(d.now, edge, frame)
		}
		if err != nil {
			d.t.Fatal(err)
		}
		d.step()
	})
}
