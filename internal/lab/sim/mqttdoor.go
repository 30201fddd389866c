package sim

import (
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/edge/mqttlease"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/edge/upload"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

// An mqttLink is a TCP connection to an edge's MQTT door, with the door's side of it. Its
// bytes keep their order. They may stall for long, and still arrive after the client has gone.
type mqttLink struct {
	w        *World
	edge     *edgeHost
	server   *process
	client   *mqttClient
	up, down pipe
	left     bool // the client has

	door    *mqttDoor
	logic   *mqttconn.Conn
	conn    *edge.Conn
	unread  [][]byte // has arrived, and the logic wants no more yet; nil stands for the end
	readers map[uint32]*reads.Client
	wake    time.Duration
	done    bool

	unreleased mqttUnreleased
}

// An mqttDoor has the connections of one run of an edge.
type mqttDoor struct {
	links     []*mqttLink
	primaries uint64
	lease     uint64
	keeper    *mqttlease.Keeper
}

// mqttDoor returns the door of the edge's present run, which opens at its first use.
func (e *edgeHost) mqttDoor() *mqttDoor {
	if d, open := e.core.Uplink.Summoner.(*mqttDoor); open {
		return d
	}
	d := &mqttDoor{lease: e.w.rand.Uint64() | 1}
	e.core.Uplink.Summoner, d.keeper = d, mqttlease.New(mqttlease.Config{
		Lease: d.lease, Lapsed: d.lapsed, Refused: func(name string) { e.w.failf("the will of %s was refused", name) },
	})
	e.proc.every(50*ms, func() {
		for _, member := range e.family.hosts {
			d.keeper.Tick(e.proc.Now(), member.core)
		}
		e.flush()
	})
	return d
}

func (d *mqttDoor) lapsed(group *edge.Core, below wire.SessionID) {
	for _, l := range d.links {
		if l.edge.homeOf(&l.client.identity) == group {
			l.logic.Lapsed(l.server.Now(), below)
			l.server.after(0, l.drive)
		}
	}
}

func (l *mqttLink) reportEnd() {
	if ended := l.logic.Unreported(); ended != nil {
		l.door.keeper.Report(l.edge.core, ended, l.logic.Session() != 0)
	}
}

// Summon implements uplink.Summoner.
func (d *mqttDoor) Summon(connections []wire.SessionID) {
	for _, l := range d.links {
		if !l.done && slices.Contains(connections, l.logic.Session()) {
			l.w.count("mqtt: connection summoned", 1)
			l.logic.Summoned(l.server.Now())
			l.server.after(0, l.drive)
		}
	}
}

// SummonsMissed implements uplink.Summoner.
func (d *mqttDoor) SummonsMissed() { d.primaries++ }

// dialMQTT calls the client's opened once the handshake has been answered, or its closed.
func (w *World) dialMQTT(client *mqttClient) *mqttLink {
	return w.dialMQTTAt(pick(w.rand, w.edges...), client)
}

func (w *World) dialMQTTAt(e *edgeHost, client *mqttClient) *mqttLink {
	l := &mqttLink{w: w, edge: e, server: e.proc, client: client, readers: map[uint32]*reads.Client{}, wake: mqttconn.Never}
	l.toEdge(func() {
		since := e.homeOf(&client.identity).Uplink.Commit()
		l.toClient(func() {
			l.toEdge(func() { l.admit(since) })
			client.opened()
		})
	})
	return l
}

func (l *mqttLink) delay() time.Duration {
	wx := &l.w.plan.Clients
	if !l.w.healed && l.w.chance(0.01+wx.Late) {
		return l.w.while()
	}
	return l.w.upTo(wx.Delay)
}

func (l *mqttLink) toEdge(f func()) { l.up.put(l.server, l.delay(), f) }

func (l *mqttLink) toClient(f func()) {
	l.down.put(l.w.self, l.delay(), func() {
		if !l.left {
			f()
		}
	})
}

func (l *mqttLink) admit(since wire.Commit) {
	core, id, now := l.edge.core, &l.client.identity, l.server.Now()
	l.door = l.edge.mqttDoor()
	l.door.links = append(slices.DeleteFunc(l.door.links, func(other *mqttLink) bool { return other.done }), l)
	config := mqttconn.Config{
		Name: id.Name, Gateway: id.Role == edge.Gateway, IsCommand: core.IsCommand, Since: since, Lease: l.door.lease, Nonce: wire.Nonce{1}, Room: &mqttconn.Room{Uploads: new(upload.Room)},
		MayWrite:    func(topic []byte) bool { return core.MayWrite(id, topic) },
		MayRead:     func(prefix []byte) bool { return core.MayRead(id, prefix) },
		ReadsFull:   core.Uplink.Full,
		ExpiryClock: func(now time.Duration) uint64 { return l.edge.homeOf(id).Uplink.ExpiryClock(now) },
		Primaries:   func() uint64 { return l.door.primaries }, Waits: func(uint64) bool { return false },
	}
	wire.AppendU64(config.Nonce[:1], l.w.rand.Uint64())
	l.conn, _ = l.edge.homeOf(id).Open(now, *id, edge.MQTTTerms, l)
	if l.conn == nil {
		config.Refusal = mqtt.Errorf(mqtt.Unavailable, "the edge is not ready")
	}
	l.logic = mqttconn.New(now, config)
	l.drive()
}

// send passes bytes to the edge, or with nil the news that the socket has closed.
func (l *mqttLink) send(data []byte) {
	l.toEdge(func() {
		l.unread = append(l.unread, data)
		l.drive()
	})
}

// leave ends the connection at the client. The edge learns of it late, or not at all.
func (l *mqttLink) leave() {
	l.left = true
	if l.w.healed || l.w.chance(0.5) {
		l.send(nil)
	}
}

func (l *mqttLink) drive() {
	for first := true; l.logic != nil && !l.done && (first || len(l.unread) > 0 && l.logic.WantsBytes()); first = false {
		now := l.server.Now()
		switch {
		case len(l.unread) == 0 || !l.logic.WantsBytes():
		case l.unread[0] == nil:
			l.logic.Closed(now)
			l.unread = nil
		default:
			l.logic.Receive(now, l.unread[0])
			l.unread = l.unread[1:]
		}
		l.perform(now, new(l.logic.Poll(now)))
	}
	l.edge.flush()
}

func (l *mqttLink) perform(now time.Duration, effects *mqttconn.Effects) {
	core, side, id := l.edge.core, l.edge.reads.core, &l.client.identity
	for _, note := range effects.Notes {
		l.w.logf("MQTT of %s: %s: %v", id.Name, note.What, note.Why)
		l.w.count("mqtt: "+note.What, 1)
		if strings.HasPrefix(note.What, "refused") || note.Why.Reason == mqtt.ProtocolError || note.Why.Reason == mqtt.Malformed {
			l.w.failf("an edge told %s: %v", id.Name, note.Why)
		}
	}
	var r edge.Request
	if effects.Submit != nil {
		r.SetMQTT(id, effects.Submit)
		follow(now, l.conn).Receive(now, l.conn, &r, l)
	}
	for i := range effects.Positions {
		_ = r.SetPosition(id, &effects.Positions[i].Position) // the logic has checked its rights
		follow(now, l.conn).Receive(now, l.conn, &r, l)
	}
	for i := range effects.Fetches {
		m := &effects.Fetches[i]
		_ = r.SetFetch(id, &m.Fetch)
		if l.readers[m.Reader] == nil {
			l.readers[m.Reader] = l.edge.reads.newClient(l, false)
		}
		if read := follow(now, l.conn).Receive(now, l.conn, &r, l).Read; read != nil {
			side.Ask(now, l.readers[m.Reader], read)
		}
	}
	for _, q := range effects.Queries {
		core.Errand(now, &wire.Command{Kind: wire.KindMQTTRetained, Body: q.Append(nil)}, func(m wire.Message) {
			a, _ := m.(*wire.Answer)
			l.logic.Queried(l.server.Now(), q.ID, a, core.Uplink.ExpiryClock(l.server.Now()))
			l.server.after(0, l.drive)
		})
	}
	for _, reader := range effects.Stopped {
		if client := l.readers[reader]; client != nil {
			side.Close(now, client)
		}
	}
	if packets := effects.Write; len(packets) > 0 {
		l.client.checkHandedOver(packets, &l.unreleased)
		l.toClient(func() { l.client.receive(packets) })
	}
	if effects.HangUp {
		l.toClient(l.client.closed)
	}
	l.done = effects.Done
	if l.done && l.conn != nil {
		l.conn.Core().Closed(now, l.conn)
	}
	l.door.keeper.Count(effects.Watched)
	l.reportEnd()
	if wake := effects.Wake; wake < l.wake {
		l.wake = wake
		l.server.after(wake-now, func() {
			l.wake = mqttconn.Never
			l.drive()
		})
	}
}

// Answer implements edge.Asker.
func (l *mqttLink) Answer(m wire.Message) {
	switch m := m.(type) {
	case *wire.Answer:
		l.logic.Answered(l.server.Now(), m)
		l.reportEnd()
	case *wire.Positioned:
		l.logic.Positioned(l.server.Now(), m)
	case *wire.Delivery: // a refusal
		l.logic.Delivered(l.server.Now(), m)
	}
	l.server.after(0, l.drive)
}

// Close implements edge.Closer.
func (l *mqttLink) Close(reason *wire.Error) {
	l.logic.Abort(l.server.Now(), mqtt.Errorf(mqtt.Busy, "%s", reason.Text))
	l.server.after(0, l.drive)
}

// Deliver implements reads.Sink.
func (l *mqttLink) Deliver(a *reads.Answer) {
	l.server.after(0, func() {
		l.logic.Delivered(l.server.Now(), &a.Delivery, slices.Concat(a.Records()...))
		l.edge.reads.core.Taken(l.server.Now(), a)
		l.drive()
	})
}

// Drop implements reads.Sink.
func (l *mqttLink) Drop() { l.Close(&wire.Error{Text: reads.WhyDropped}) }

// Acked implements reads.Sink. A simulated answer arrives all at once.
func (*mqttLink) Acked() uint64 { return 0 }
