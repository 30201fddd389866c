package mqttdoor

import (
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/accept"
	"corvale.example/harrowgate/internal/edge/groups"
	"corvale.example/harrowgate/internal/edge/hub"
	"corvale.example/harrowgate/internal/edge/mqttconn"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/mqtt"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	// lingerTime is how long a client's bytes are read and ignored after the last packet to it.
	// Closing at once would reset the connection and could destroy that packet.
	lingerTime = time.Second
	// A client has writeTimeout to take each piece of what is written to it.
	writeTimeout = time.Minute
	pieceSize    = 16 << 10
	// idleBuffer is what a connection reads into, unless its last read had at least that much.
	idleBuffer = 256
	// maxPause bounds how long a throttled client waits between two requests.
	maxPause = time.Second
)

// A client is one connection. The cores call it with their own locks held, so it takes none of those under mu.
type client struct {
	door     *Door
	home     *hub.Hub
	guest    *groups.Guest // nil unless it reads another group than its home
	identity edge.Identity
	tls      *tls.Conn
	socket   *accept.Socket
	conn     *edge.Conn // nil if the core refused it
	stopping atomic.Bool

	mu      sync.Mutex
	logic   *mqttconn.Conn
	mayRead sync.Cond
	due     bool // the logic has had an event since its last Poll
	driven  bool // some goroutine is in drive, or the logic is done
	served  int  // reads that brought records, since the last was asked for

	// These belong to drive.
	key     sessionKey
	session wire.SessionID
	readers map[uint32]*reads.Client
	timer   *time.Timer
	wake    time.Duration // when timer fires
}

// event runs something on the logic, and reports whether the caller must see to drive.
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
		go c.drive()
	}
}

func (c *client) abort(why *mqtt.Error) {
	c.post(func(now time.Duration) { c.logic.Abort(now, why) })
}

var busyBuffers = sync.Pool{New: func() any { return new([pieceSize]byte) }}

// read gives the logic the client's bytes until the socket ends, and closes it.
func (c *client) read() {
	c.post(func(time.Duration) {})
	var idle [idleBuffer]byte
	var busy *[pieceSize]byte
	for buffer := idle[:]; ; {
		c.mu.Lock()
		for !c.logic.WantsBytes() {
			c.mayRead.Wait()
		}
		c.mu.Unlock()
		n, err := c.tls.Read(buffer)
		if n > 0 {
			c.post(func(now time.Duration) { c.logic.Receive(now, buffer[:n]) })
		}
		switch {
		case err != nil:
			_ = c.socket.Close()
			c.post(c.logic.Closed)
			return
		case n >= idleBuffer && busy == nil:
			busy = busyBuffers.Get().(*[pieceSize]byte)
			buffer = busy[:]
		case n < idleBuffer && busy != nil:
			busyBuffers.Put(busy)
			buffer, busy = idle[:], nil
		}
	}
}

// drive does what the logic asks until that has no more.
func (c *client) drive() {
	for {
		c.mu.Lock()
		if !c.due {
			c.driven = false
			c.mu.Unlock()
			return
		}
		effects := c.logic.Poll(c.door.now())
		if effects.Connected {
			c.key, c.session = sessionKey{c.identity.Name, c.logic.Client()}, c.logic.Session()
		}
		c.due = false
		c.mayRead.Signal()
		c.mu.Unlock()

		pause := c.perform(&effects)
		if effects.Done {
			c.leave()
			return
		}
		c.setTimer(effects.Wake)
		time.Sleep(min(pause, maxPause))
	}
}

// perform returns how long the core wants the client to wait.
func (c *client) perform(effects *mqttconn.Effects) (pause time.Duration) {
	for _, note := range effects.Notes {
		c.home.Sparse.Warn(fmt.Sprintf("MQTT: %s (reason %#02x)", note.What, note.Why.Reason), "credential", c.identity.Name, "why", note.Why.Text)
	}
	var r edge.Request
	if effects.Submit != nil {
		r.SetMQTT(&c.identity, effects.Submit)
		pause += c.ask(&r).Pause
		r.Release()
	}
	for i := range effects.Positions {
		pause += c.position(&r, &effects.Positions[i])
	}
	for i := range effects.Fetches {
		pause += c.fetch(&r, &effects.Fetches[i])
	}
	for _, id := range effects.Stopped {
		if reader := c.readers[id]; reader != nil {
			c.door.groups[0].Relay.Close(reader)
			delete(c.readers, id)
		}
	}
	if effects.Connected {
		c.door.takeOver(c)
	}
	err := c.write(effects.Write)
	if effects.HangUp && err == nil {
		c.socket.Dismiss()
		_ = c.tls.CloseWrite() // the socket is closed next in any case
	}
	if effects.HangUp || err != nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTime))
	}
	return pause
}

func (c *client) write(packets []byte) error {
	for piece := range slices.Chunk(packets, pieceSize) {
		if !c.stopping.Load() {
			_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
		}
		if _, err := c.tls.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) ask(r *edge.Request) edge.Outcome {
	defer c.home.Unlock()
	return c.home.Core.Receive(c.home.Lock(), c.conn, r, c)
}

func (c *client) position(r *edge.Request, m *wire.Position) (pause time.Duration) {
	if err := r.SetPosition(&c.identity, m); err != nil {
		c.Close(edge.Reason(err))
		return 0
	}
	out := c.ask(r)
	if !out.Elsewhere {
		return out.Pause
	}
	pause, refusal := c.guest.Position(r, c)
	if refusal != nil {
		c.Close(refusal)
	}
	return pause
}

func (c *client) fetch(r *edge.Request, m *mqttconn.Fetch) (pause time.Duration) {
	if err := r.SetFetch(&c.identity, &m.Fetch); err != nil {
		c.Close(edge.Reason(err))
		return 0
	}
	c.mu.Lock()
	served := c.served
	c.served = 0
	c.mu.Unlock()
	now := c.home.Lock()
	c.home.Core.ReadsServed(c.conn, served)
	out := c.home.Core.Receive(now, c.conn, r, c)
	c.home.Unlock()
	if out.Read == nil {
		return out.Pause
	}
	if c.readers == nil {
		c.readers = map[uint32]*reads.Client{}
	}
	if c.readers[m.Reader] == nil {
		c.readers[m.Reader] = reads.NewClient(c)
	}
	out.Read.Bookmarked = false // the logic says for itself how it goes on
	c.door.groups[0].Relay.Ask(c.readers[m.Reader], out.Read)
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
		c.timer = time.AfterFunc(wake-now, func() { c.post(func(time.Duration) {}) })
	} else {
		c.timer.Reset(wake - now)
	}
}

// leave gives up all that the client has at the edge but its socket, which read closes.
func (c *client) leave() {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.guest.Leave()
	if c.conn != nil {
		c.home.Core.Closed(c.home.Lock(), c.conn)
		c.home.Unlock()
	}
	c.door.forget(c)
	c.door.workers.Done()
}

// Answer implements edge.Asker.
func (c *client) Answer(m wire.Message) {
	c.post(func(now time.Duration) {
		switch m := m.(type) {
		case *wire.Answer:
			c.logic.Answered(now, m)
		case *wire.Positioned:
			c.logic.Positioned(now, m)
		case *wire.Delivery:
			c.logic.Delivered(now, m)
		}
	})
}

// Close implements edge.Closer.
func (c *client) Close(reason *wire.Error) { c.abort(reasonOf(reason, mqtt.Busy)) }

// Deliver implements reads.Sink.
func (c *client) Deliver(a *reads.Answer) {
	c.home.Workers.Go(func() {
		c.post(func(now time.Duration) {
			c.served++
			c.logic.Delivered(now, &a.Delivery, a.Records()...)
		})
		c.door.groups[0].Relay.Taken(a)
	})
}

// Drop implements reads.Sink.
func (c *client) Drop() { c.abort(&mqtt.Error{Reason: mqtt.Busy, Text: reads.WhyDropped}) }
