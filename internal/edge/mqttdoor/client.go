package mqttdoor

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/acked"
	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/edge/polled"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/edge/refusals"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// lingerTime is how long a client's bytes are read and ignored after the last packet to it.
	// Closing at once would reset the connection and could destroy that packet.
	lingerTime = time.Second
	// smallWrite is the most that is written without waiting for the client to take it.
	smallWrite = 4 << 10
	// maxPause bounds how long a throttled client waits between two requests.
	maxPause = time.Second
)

// A client is one connection. The cores call it with their own locks held, so it takes none of those under mu.
type client struct {
	door     *Door
	home     *home
	guest    *groups.Guest // in the first group, if it follows commands
	seat     hub.Seat
	identity edge.Identity
	tls      *tls.Conn
	accepted *accept.Socket
	socket   *polled.Socket
	guard    *acked.Guard // nil until a command with an expiry is written
	conn     *edge.Conn   // nil if the core refused it
	ended    atomic.Bool  // its socket is closed
	closure
	coreRefusal atomic.Pointer[mqtt.Error] // the core's latest, which it has put into the refusals.Book itself
	// What its logic last said, for other connections of its credential.
	storing atomic.Bool
	watched atomic.Bool
	hash    atomic.Uint64
	// writeBegan is the time of the Poll whose packets are being written, or 0.
	writeBegan atomic.Int64

	web atomic.Pointer[webSocket] // nil unless it speaks through one

	mu     sync.Mutex
	spoke  bool // some bytes have come
	broken bool // its WebSocket has ended
	logic  *mqttconn.Conn
	unread bool // the poller waits until the logic wants bytes
	due    bool // the logic has had an event since its last Poll
	driven bool // some goroutine drives it, or the logic is done
	served int  // reads that brought records, since the last was asked for

	answers []answer // whose records the logic has yet to send
	done    bool     // the logic is

	// These belong to the goroutine that drives it.
	sent    []answer // whose last records are in the present write
	key     sessionKey
	session wire.SessionID
	readers map[uint32]reader
	guests  map[int]*groups.Guest // a consumer's, by group
	timer   *time.Timer
	wake    time.Duration // when timer fires
}

// event runs something on the logic, and reports whether the caller must have the client driven.
func (c *client) event(run func(now time.Duration)) (start bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	run(c.door.now())
	start = !c.driven
	c.due, c.driven = true, true
	return start
}

// post is event for a caller that must not wait.
func (c *client) post(run func(now time.Duration)) {
	if c.event(run) {
		go drive(c)
	}
}

func (c *client) abort(why *mqtt.Error) {
	c.post(func(now time.Duration) { c.logic.Abort(now, why) })
}

// poke has the logic look at the time.
func (c *client) poke() { c.post(func(time.Duration) {}) }

// Socket implements polled.Client.
func (c *client) Socket() *polled.Socket { return c.socket }

// Class implements polled.Client.
func (c *client) Class() polled.Class {
	if c.identity.Priority {
		return polled.Priority
	}
	return polled.Ordinary
}

// TurnEnded implements polled.Client.
func (c *client) TurnEnded() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unread = true
	c.readOn()
}

// readOn is called with c locked.
func (c *client) readOn() {
	if c.unread && c.logic.WantsBytes() {
		c.unread = false
		c.home.poller.Release(c)
	}
}

// End closes the socket. It may be called more than once.
func (c *client) End() {
	if c.closing.Swap(true) {
		return
	}
	c.home.poller.Remove(c)
	c.closeSocket()
	c.ended.Store(true)
	c.poke()
	c.door.workers.Done()
}

// poll reports false if nothing is due, and the caller then drives the client no more.
func (c *client) poll(effects *mqttconn.Effects) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.due {
		c.driven = false
		return false
	}
	now := c.door.now()
	if c.ended.Load() {
		c.logic.Closed(now)
	}
	*effects, c.due = c.logic.Poll(now), false
	c.storing.Store(c.logic.Storing())
	c.noteSent(effects.Done)
	if len(effects.Write) > 0 {
		c.writeBegan.Store(int64(now))
	}
	if effects.Connected {
		c.hash.Store(c.logic.Client())
		c.key, c.session = sessionKey{c.identity.Name, c.identity.Role, c.logic.Client()}, c.logic.Session()
	}
	c.readOn()
	return true
}

// perform does all but the submit, after which the core has asked for this pause.
// It reports whether the caller still drives the client.
func (c *client) perform(effects *mqttconn.Effects, pause time.Duration) bool {
	for _, note := range effects.Notes {
		c.log(note)
	}
	c.door.misses.count(effects)
	for i := range effects.Positions {
		pause += c.position(&effects.Positions[i], effects.Groups)
	}
	for i := range effects.Fetches {
		pause += c.fetch(&effects.Fetches[i], effects.Groups)
	}
	for i := range effects.Queries {
		c.query(&effects.Queries[i], effects.Groups)
	}
	for _, id := range effects.Stopped {
		if r, found := c.readers[id]; found {
			r.relay.Close(r.Client)
			delete(c.readers, id)
		}
	}
	if effects.Watched != 0 {
		c.watched.Store(effects.Watched > 0)
		c.home.keeper.Count(effects.Watched)
	}
	if effects.Connected {
		c.door.takeOver(c)
	}
	if pause > 0 || effects.Expires != 0 || len(effects.Write) > smallWrite || len(effects.Write) > 0 && c.socket.Backlogged() {
		go c.finishSlowly(*effects, min(pause, maxPause))
		return false
	}
	return c.finish(effects, c.writePackets(effects))
}

// log names each credential that has lost something or been refused. A link's or the cluster's trouble may
// end a whole fleet's connections at once, so that is only sampled.
func (c *client) log(note mqttconn.Note) {
	c.door.refusals.count(note)
	message, args := fmt.Sprintf("MQTT: %s (reason %#02x)", note.What, note.Why.Reason), []any{"credential", c.identity.Name, "why", note.Why.Text}
	passing := slices.Contains([]mqtt.Reason{mqtt.Unavailable, mqtt.Busy, mqtt.ShuttingDown, mqtt.Silent, mqtt.TakenOver}, note.Why.Reason)
	if note.Why.Reason.Failed() && !passing && !note.ByClient && note.Why != c.coreRefusal.Load() {
		c.home.hub.Refusals.Note(c.identity.Name, c.identity.From, refusals.Refusal{Door: refusals.MQTT, Topic: note.Topic, Reason: note.Why.Text})
	}
	if !note.Loss && passing {
		c.home.hub.Sparse.Warn(message, args...)
	} else {
		c.home.hub.Sparse.WarnAbout(c.identity.Name, message, args...)
	}
}

// finishSlowly waits until the client has taken what is written, and for a pause.
func (c *client) finishSlowly(effects mqttconn.Effects, pause time.Duration) {
	if c.finish(&effects, c.writeSlowly(&effects)) {
		time.Sleep(pause)
		drive(c)
	}
}

func (c *client) writeSlowly(effects *mqttconn.Effects) error {
	if effects.Expires != 0 {
		if c.guard == nil {
			c.guard = &acked.Guard{Socket: c.socket, Close: c.End}
		}
		written := c.guard.Watch(time.Now().Add(effects.Expires - c.door.now()))
		defer written()
	}
	return c.socket.WriteLarge(len(effects.Write), func() error { return c.writePackets(effects) })
}

func (c *client) writePackets(effects *mqttconn.Effects) error {
	if err := c.write(effects.Write[:effects.Break]); err != nil {
		return err
	}
	return c.write(effects.Write[effects.Break:])
}

func (c *client) write(packets []byte) (err error) {
	if len(packets) == 0 {
		return nil
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if web := c.web.Load(); web != nil {
		err = web.write(packets)
	} else {
		_, err = c.tls.Write(packets)
	}
	if err != nil {
		c.writeFailed.Store(true)
	}
	return err
}

// receive is called with c locked.
func (c *client) receive(now time.Duration, data []byte) {
	if !c.spoke && beginsWebSocket(data) {
		c.web.Store(&webSocket{out: c.tls})
	}
	c.spoke = true
	web := c.web.Load()
	if web == nil {
		c.logic.Receive(now, data)
		return
	}
	if c.broken {
		return
	}
	packets, err := web.unwrap(data)
	if len(packets) > 0 { // a WebSocket's own pings do not count for the keep-alive
		c.logic.Receive(now, packets)
	}
	if c.broken = err != nil; !c.broken {
		return
	}
	c.logic.Closed(now)
	if !errors.Is(err, io.EOF) {
		c.log(mqttconn.Note{What: "closed a WebSocket", Why: mqtt.Errorf(mqtt.ProtocolError, "%v", err)})
	}
}

// finish follows the write, and reports false if the logic is done.
func (c *client) finish(effects *mqttconn.Effects, writeErr error) bool {
	c.releaseSent()
	if effects.HangUp && writeErr == nil {
		c.accepted.Dismiss()
		if web := c.web.Load(); web != nil {
			_ = web.close()
		}
		_ = c.tls.CloseWrite() // the socket is closed next in any case
	}
	if (effects.Done || writeErr != nil) && !c.ended.Load() {
		time.AfterFunc(lingerTime, c.End)
	}
	if effects.Done {
		c.leave()
	} else {
		c.setTimer(effects.Wake)
	}
	return !effects.Done
}

func (c *client) position(m *mqttconn.Position, groupCount int) (pause time.Duration) {
	r := new(edge.Request)
	if r.SetPosition(&c.identity, &m.Position) != nil {
		c.Answer(&wire.Positioned{ID: m.ID, Result: wire.Forbidden})
		return 0
	}
	h, now := c.seat.Lock()
	c.aim(m.Group, groupCount)
	out := h.Core.Receive(now, c.conn, r, c)
	h.Unlock()
	if !out.Elsewhere {
		return out.Pause
	}
	pause, refusal := c.guestIn(m.Group).Position(r, c)
	if refusal != nil {
		c.refusedAsGuest(refusal, &wire.Positioned{ID: m.ID, Result: wire.RetryLater})
	}
	return pause
}

func (c *client) fetch(m *mqttconn.Fetch, groupCount int) (pause time.Duration) {
	r := new(edge.Request)
	if err := r.SetFetch(&c.identity, &m.Fetch); err != nil {
		c.Close(edge.Reason(err))
		return 0
	}
	c.mu.Lock()
	served := c.served
	c.served = 0
	c.mu.Unlock()
	h, now := c.seat.Lock()
	h.Core.ReadsServed(c.conn, served)
	c.aim(m.Group, groupCount)
	out := h.Core.Receive(now, c.conn, r, c)
	h.Unlock()
	if out.Read == nil {
		return out.Pause
	}
	if m.Group != 0 {
		if refusal := c.guestIn(m.Group).Enter(); refusal != nil {
			c.refusedAsGuest(refusal, out.Read.Refusal(wire.RetryLater))
			return out.Pause
		}
	}
	if c.readers == nil {
		c.readers = map[uint32]reader{}
		c.accepted.Listens()
	}
	own, found := c.readers[m.Reader]
	if !found {
		own.relay = c.door.groups.Now().Set[m.Group].Relay
		own.Client = reads.NewClient(sink{c, m.Reader, own.relay})
		c.readers[m.Reader] = own
	}
	out.Read.MaxPacket = m.MaxPacket
	own.relay.Ask(own.Client, out.Read)
	return out.Pause
}

// setTimer leaves alone a timer that will fire too soon, since most deadlines only move later.
func (c *client) setTimer(wake time.Duration) {
	now := c.door.now()
	if wake == mqttconn.Never || c.wake > now && c.wake <= wake {
		return
	}
	c.wake = wake
	if c.timer == nil {
		c.timer = time.AfterFunc(wake-now, c.poke)
	} else {
		c.timer.Reset(wake - now)
	}
}

// leave gives up all that the client has at the edge but its socket.
func (c *client) leave() {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.guest.Leave()
	for _, guest := range c.guests {
		guest.Leave()
	}
	if c.conn != nil {
		c.mu.Lock()
		why := c.logic.WhyEnded()
		c.mu.Unlock()
		h, now := c.seat.Lock()
		c.seat.LeaveFor(now, why)
		c.mu.Lock()
		c.reportEnd()
		c.mu.Unlock()
		h.Unlock()
	}
	c.door.forget(c)
	c.door.workers.Done()
}

// Answer implements edge.Asker. A command is answered by the client's home, and the rest by any group.
func (c *client) Answer(m wire.Message) {
	switch m := m.(type) {
	case *wire.Answer:
		if c.event(func(now time.Duration) { c.logic.Answered(now, m); c.reportEnd() }) {
			h := c.seat.Hub()
			c.door.outlets[h.Core.Group().Index].stage(h, c)
		}
	case *wire.Positioned:
		c.post(func(now time.Duration) { c.logic.Positioned(now, m) })
	case *wire.Delivery:
		c.post(func(now time.Duration) { c.logic.Delivered(now, m) })
	}
}

// Close implements edge.Closer.
func (c *client) Close(reason *wire.Error) { c.abort(c.reasonOf(reason, mqtt.Busy)) }

var _ edge.Custodian = (*client)(nil)

// HasOnlyCopies implements edge.Custodian.
func (c *client) HasOnlyCopies() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.logic.HasUnconfirmed()
}

// core returns the one that serves the client, or that has yet to hand it over.
func (c *client) core() *edge.Core { return c.seat.Hub().Core }

// Moved implements edge.Mover.
func (c *client) Moved(to *edge.Core) {
	c.seat.Moved(to)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.logic.Moved()
}

func (c *client) mayRead(prefix []byte) bool {
	m := c.door.groups.Now().Map
	return c.core().MayRead(&c.identity, prefix) && (c.identity.Role != edge.Gateway || m.Version() == 0 || m.IsCommand(prefix))
}

func (c *client) isCommand(prefix []byte) bool {
	m := c.door.groups.Now().Map
	return c.core().IsCommand(prefix) || m.Version() > 0 && m.IsCommand(prefix)
}
