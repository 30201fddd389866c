package fleet

import (
	"context"
	"slices"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/steady"
	core "corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/lab/drill/audit"
	"corvale.example/harrowgate/internal/lab/drill/link"
	"corvale.example/harrowgate/internal/lab/drill/record"
	"corvale.example/harrowgate/internal/lab/scenario"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// maxEchoes is how many of its latest requests a light client takes replies to, as a seal.Sender does.
	maxEchoes = 64
	// longestAlarm keeps the clock from holding calls for the days that a ticket lasts.
	longestAlarm = time.Minute
)

// A light client hosts the real client's core, as client.Client does, but has no goroutine, lock,
// timer or socket of its own. It makes a certificate and a connection only if its core asks to dial.
type light struct {
	x      *exchange
	id     scenario.ID
	config core.Config
	link   *link.Link
	user   lightUser
	flash  flash
	lightRoom

	// The rest is set while it has power.
	sealed  core.Sealed
	port    client.DatagramConn
	toLink  func(datagram []byte) // takes the port's replies from the shared socket
	echoes  []uint64
	streams []*stream
	dialer  client.Transport // made at the first dial
	alarm   time.Duration    // the earliest that is set, or 0
}

// lightRoom is the memory that a light client passes on to the next.
type lightRoom struct {
	core   core.Core
	sender seal.Sender // for the minted ticket
	write  []byte      // the topic and payload of a write that found the core empty
	memory []byte      // all of the body that it lies in, if any
	// The methods receiveDatagram and ring, made once.
	onDatagram func([]byte)
	onAlarm    func()
}

// A lightUser is told how a light client's writes end.
type lightUser interface {
	// ended has no outcome for a write that got its reply. It may publish more.
	ended(n uint64, outcome record.Outcome, reply audit.Reply)
	// idle says that the client has done all that it can for now. It may end the client.
	idle()
}

// flash is what a light client has while its core is not running.
type flash struct {
	resting core.Resting
	outbox  *lightOutbox // in place of resting, if it lost power while it had work
	// ticket is nil while it has the minted one. It is empty, and not nil, if it has none.
	ticket []byte
}

type lightOutbox struct {
	state   core.State
	memory  route.Memory
	voucher []byte
	writes  []core.Write
}

// become makes a light client that is zero, or has halted, into another.
func (l *light) become(x *exchange, id scenario.ID, over *link.Link, f flash, user lightUser) *light {
	g := &x.shard.s.Groups[id.Group()]
	l.x, l.id, l.link, l.flash, l.user = x, id, over, f, user
	l.config = core.Config{
		Window: min(g.Depth, wire.MaxWindow), Lease: g.Lease, Priority: g.Command, Random: x.random, Edges: len(x.shard.edges), Datagrams: true,
	}
	if l.onAlarm == nil {
		l.onDatagram, l.onAlarm = l.receiveDatagram, l.ring
	}
	over.Attach((*lightTransport)(l))
	return l
}

// boot starts the core from what is in flash.
func (l *light) boot() (err error) {
	x, f := l.x, &l.flash
	l.sealed = core.Sealed{Random: x.fill, Issued: x.mint.issued()}
	if o := f.outbox; o != nil {
		config := l.config
		config.Memory, f.outbox = o.memory, nil
		if l.sealed.Core, err = core.New(config, o.state, o.writes); err == nil {
			l.sealed.Core.RestoreVoucher(o.voucher, steady.Start{Wall: x.now().Now}, func() bool { return true })
		}
	} else {
		l.sealed.Core, err = l.core.Become(l.config, x.mint.greetings[0].Cluster, f.resting)
	}
	if err == nil {
		err = l.takeTicket()
	}
	if err != nil {
		return err
	}
	if sender := l.sealed.Sender(); sender != nil {
		l.link.SetTap(sender.Tap())
	}
	l.port, err = l.link.OpenDatagrams("", l.onDatagram)
	return err
}

func (l *light) takeTicket() error {
	if l.flash.ticket != nil {
		l.sealed.Restore(l.x.now(), l.flash.ticket)
		return nil
	}
	pass, err := l.x.mint.pass(l.id)
	if err == nil {
		l.sender.Become(pass, l.config.Edges, l.x.fill)
		l.sealed.Use(l.x.now(), &l.sender)
	}
	return err
}

// rest stops the core if it has nothing to do before a time of the clock, and reports whether flash now holds all that there is.
func (l *light) rest(until time.Duration) bool {
	if l.sealed.Core == nil {
		return l.flash.outbox == nil
	}
	resting, ok := l.sealed.Core.Rest(min(until, core.Never-l.x.epoch) + l.x.epoch)
	if ok {
		l.flash.resting = resting
		l.halt()
	}
	return ok
}

// kill cuts the power. What a client with an outbox would have saved stays in flash.
func (l *light) kill() {
	l.link.Silence()
	if c := l.sealed.Core; c != nil && !l.rest(core.Never) {
		l.flash.outbox = &lightOutbox{state: c.State(), memory: c.Memory(), voucher: c.AppendVoucher(nil, steady.Start{}, l.x.now().Now)}
		for _, f := range c.Abandon() {
			l.flash.outbox.writes = append(l.flash.outbox.writes, f.Write)
		}
		l.halt()
	}
}

// forget leaves a client that has no power with nothing but its credential.
func (l *light) forget() { l.flash = flash{ticket: []byte{}} }

func (l *light) halt() {
	if l.flash.ticket != nil || l.sealed.Sender() == nil {
		l.flash.ticket = l.sealed.AppendSaved([]byte{})
	}
	for _, echo := range l.echoes {
		delete(l.x.senders, echo)
	}
	l.hangUpAll()
	_ = l.port.Close() // the shared socket stays open
	stats := l.sealed.Core.Stats()
	if l.x.clock == &l.x.shard.clock { // what happens before the run is not measured
		l.x.shard.meter.addTraffic(record.Traffic{
			Registrations: stats.Registrations, Refusals: stats.Refusals, SessionsLost: stats.SessionsLost, Retransmits: stats.Retransmits,
		})
	}
	l.sealed, l.echoes, l.alarm = core.Sealed{}, l.echoes[:0], 0
}

// publish only queues the write. The caller then pumps, unless it was called by pump.
func (l *light) publish(n uint64, topic, payload []byte) error {
	var both []byte
	if l.sealed.Core.Pending() == 0 && len(payload) <= seal.MaxDatagram {
		l.write = append(append(l.write[:0], topic...), payload...)
		both = l.write
	} else {
		both = slices.Concat(topic, payload)
	}
	w := wire.Write{Topic: both[:len(topic):len(topic)], Payload: both[len(topic):], Tag: n, Checksum: wire.Checksum(topic, payload)}
	l.sealed.Core.Add(core.Write{Write: w})
	return nil
}

// LinkUp is that of client.Client. The caller then pumps.
func (l *light) LinkUp() {
	l.hangUpAll()
	l.sealed.Core.LinkUp(l.x.now().Now)
}

// pump does what the core asks until it asks nothing, in the order that package gateway sets.
func (l *light) pump() {
	x := l.x
	for c := l.sealed.Core; c != nil; {
		x.finished = c.Finished(x.finished)
		for i := range x.finished {
			f := &x.finished[i]
			l.user.ended(f.Tag, outcomeOf(f.Status), audit.Reply{Commit: uint64(f.Commit), Offset: f.Offset, Session: uint64(f.Session), Request: uint64(f.Request)})
		}
		now := x.now()
		l.tendStreams(now.Now)
		effects := c.Poll(now.Now, x.frames[:0])
		x.frames = effects.Frames
		for path, frame := range effects.Each {
			l.send(now, path, frame)
		}
		if !c.HasFinished() {
			break
		}
	}
	l.user.idle()
	if c := l.sealed.Core; c != nil {
		l.setAlarm(min(c.Deadline(), x.now().Now+longestAlarm))
	}
}

func outcomeOf(status core.Status) record.Outcome {
	switch status {
	case core.Acknowledged:
		return ""
	case core.ReplyLost:
		return record.ReplyLost
	case core.Refused, core.Unsent:
		return record.Rejected
	default:
		return record.Unknown
	}
}

func (l *light) send(now seal.Clock, path route.Path, frame wire.Frame) {
	if !path.Datagram {
		if s := l.streamTo(path.Edge); s != nil && s.conn != nil {
			_ = s.conn.Send(frame) // a link reports a failure by closing
		}
		return
	}
	x := l.x
	l.link.Show(frame)
	x.bytes = l.sealed.Sender().Seal(x.bytes[:0], now, path.Edge, frame)
	if len(l.echoes) == maxEchoes {
		delete(x.senders, l.echoes[0])
		l.echoes = slices.Delete(l.echoes, 0, 1)
	}
	echo := seal.EchoOf(x.bytes)
	l.echoes, x.senders[echo] = append(l.echoes, echo), l
	_ = l.port.SendTo(x.shard.edges[path.Edge], x.bytes) // a link loses what it cannot send
}

func (l *light) receiveDatagram(datagram []byte) {
	l.fetch()
	frame := l.sealed.Receive(l.x.now(), datagram)
	if shard := l.x.shard; frame != nil && frame.Type() == wire.TypeAnswer && l.x.clock == &shard.clock && shard.crowd != nil {
		shard.crowd.wrote(l.id, frame)
	}
	l.pump()
}

// setAlarm leaves an earlier alarm alone: ringing early does no harm.
func (l *light) setAlarm(at time.Duration) {
	at = max(at, 1)
	if l.alarm != 0 && l.alarm <= at {
		return
	}
	l.alarm = at
	l.x.clock.At(at-l.x.epoch, l.onAlarm)
}

// ring is also called for alarms that have been replaced.
func (l *light) ring() {
	if l.alarm != 0 && l.alarm <= l.x.now().Now {
		l.alarm = 0
		l.pump()
	}
}

// lightTransport is what lies beyond a light client's link: a client.DatagramTransport, and its one client.DatagramConn.
type lightTransport light

func (t *lightTransport) Dial(ctx context.Context, addr string, r client.Receiver) (client.Conn, error) {
	return t.dialer.Dial(ctx, addr, r)
}

func (t *lightTransport) OpenDatagrams(_ string, receive func([]byte)) (client.DatagramConn, error) {
	t.toLink = receive
	return t, nil
}

func (t *lightTransport) SendTo(addr string, datagram []byte) error {
	_, err := t.x.sockets[scenario.Mix(uint64(t.id))%sharedSockets].WriteToUDPAddrPort(datagram, t.x.addrs[addr])
	return err
}

func (*lightTransport) Close() error { return nil }
