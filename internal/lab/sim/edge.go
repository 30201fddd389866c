package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

var clusterID = [16]byte{'s', 'i', 'm'}

// An edgeHost runs an edge's logic.
type edgeHost struct {
	w     *World
	proc  *process
	core  *edge.Core
	group wire.Group // that it takes the replicas to be
	links []*link
	// lostAt is what it had heard of when each link ended, until its next ping there.
	lostAt []wire.Commit
	conns  []*connection
	reads  *readSide
	// strandedWith, if set, is the only replica that it can reach.
	strandedWith *machine
	// blockedFrom, if set, is a replica to which its links work until they carry a batch.
	blockedFrom *machine
	// cutFrom, if set, is a replica to which it can make no new link.
	cutFrom *machine
	desk    desk
}

func newEdge(w *World) *edgeHost {
	e := &edgeHost{w: w, group: w.plan.Group}
	e.start()
	return e
}

func (e *edgeHost) start() {
	w := e.w
	e.proc, e.conns, e.links = w.spawn(), nil, make([]*link, w.plan.Replicas)
	e.lostAt = make([]wire.Commit, w.plan.Replicas)
	config := edge.Config{
		Cluster: clusterID, Replicas: w.plan.Replicas, Seed: w.rand.Uint64(), Group: e.group, Commands: []string{"commands/"},
		MaxPendingBytes: pick(w.rand, 0, 0, 4096), MaxBatchBytes: cmp.Or(w.plan.BatchBytes, pick(w.rand, 0, 256)),
	}
	config.AlwaysCopy = config.MaxBatchBytes != 0
	e.core = edge.New(config)
	e.openDesk()
	e.reads = newReadSide(e)
	e.proc.every(25*ms, func() {
		for i, l := range e.links {
			if l == nil {
				e.dial(i)
			}
		}
		e.core.Tick(e.proc.Now())
		e.reads.tick()
		e.flush()
	})
	e.proc.after(pingEvery, e.ping)
}

const pingEvery = 250 * ms

// ping also tells every replica the edge's count of the clock.
func (e *edgeHost) ping() {
	for i, l := range e.links {
		if l != nil && !l.broken && !l.jammed {
			l.ping(e.core.Uplink.Unfit(e.proc.Now(), i), e.heard(i))
			e.lostAt[i] = 0
			l.tellClock(e.core.Uplink.AppendClock(e.proc.Now(), nil))
		}
	}
	e.proc.after(pingEvery, e.ping)
}

// heard returns the commit number for a ping.
func (e *edgeHost) heard(replica int) wire.Commit {
	return min(e.core.Uplink.Heard(), cmp.Or(e.lostAt[replica], math.MaxUint64))
}

func (e *edgeHost) dial(i int) {
	e.links[i] = e.accept(i, func(f wire.Frame) {
		if f.Type() == wire.TypeCarry {
			e.passOn(f)
		} else if err := e.core.Uplink.Frame(e.proc.Now(), i, f); err != nil {
			e.w.failf("an edge refused a frame from replica %d: %v", i, err)
		}
		e.flush()
	}, func() {
		e.links[i], e.lostAt[i] = nil, cmp.Or(e.lostAt[i], e.core.Uplink.Heard())
		e.core.Uplink.Down(i)
		e.flush()
	})
}

func (e *edgeHost) flush() {
	defer e.sendReplies()
	for i, ok := e.core.Uplink.Due(); ok; i, ok = e.core.Uplink.Due() {
		if e.blockedFrom == e.w.machines[i] && !e.w.healed {
			e.links[i].jam()
		}
		e.w.eachFrame(e.core.Uplink.AppendOutbound(e.proc.Now(), nil, i), e.links[i].send)
	}
	e.sendCopies()
}

func (e *edgeHost) crash() {
	e.tally()
	e.proc.dead = true
	for _, l := range e.links {
		if l != nil {
			l.sever()
		}
	}
	e.reads.sever(func(reads.Link) bool { return true })
	for _, c := range e.conns {
		c.reset()
	}
}

func (e *edgeHost) tally() {
	e.reads.tally()
	e.tallyDesk()
	s := e.core.Stats(e.proc.Now())
	e.w.count("edge: batch resubmitted", s.Resubmitted)
	e.w.count("edge: early arrival held", s.Held)
	e.w.count("edge: registration queued", s.Queued)
	e.w.count("edge: waited in the backlog", s.Backlogged)
	e.w.count("edge: overloaded", s.Overloaded)
}

func (w *World) eachFrame(frames []byte, f func(wire.Frame)) {
	for len(frames) > 0 {
		frame, rest, err := wire.Split(frames, wire.MaxFrame)
		if frame == nil {
			w.failf("broken frames: %v", err)
		}
		f(frame)
		frames = rest
	}
}

// A connection joins a client to an edge. Its messages are lost, repeated and
// reordered, and those under way still arrive after the client has gone.
type connection struct {
	w        *World
	edge     *edgeHost
	server   *process
	conn     *edge.Conn
	client   *process
	receive  func(wire.Frame)
	closed   func()
	name     string
	identity edge.Identity
	keys     seal.Keys // as its TLS would export them
	sink     *sink     // nil until it reads
	hungUp   bool      // by the client
	ended    bool      // by the edge
}

// connect dials any edge.
func (w *World) connect(client *process, id edge.Identity, receive func(wire.Frame), closed func()) *connection {
	return w.connectTo(pick(w.rand, w.edges...), client, id, receive, closed)
}

func (w *World) connectTo(e *edgeHost, client *process, id edge.Identity, receive func(wire.Frame), closed func()) *connection {
	e = e.door(&id)
	c := &connection{w: w, edge: e, server: e.proc, client: client, receive: receive, closed: closed, name: id.Name, identity: id}
	if e.proc.dead {
		c.reset()
		return c
	}
	e.conns = append(slices.DeleteFunc(e.conns, func(c *connection) bool { return c.ended }), c)
	c.server.after(w.upTo(w.plan.Clients.Delay), func() { c.greet(0) })
	return c
}

// greet greets or refuses the connection, or keeps it waiting as the edge's door does.
func (c *connection) greet(remindAt time.Duration) {
	core, now := c.edge.core, c.server.Now()
	if wait := core.Wait(now, &c.identity); wait != nil && c.w.plan.Waiting {
		if now >= remindAt {
			c.Answer(wait)
			remindAt = now + wire.WaitRepeat
		}
		if !c.hungUp {
			c.server.after(250*ms+c.w.upTo(500*ms), func() { c.greet(remindAt) })
		}
		return
	}
	if remindAt != 0 {
		c.w.count("edge: greeted a connection that had waited", 1)
	}
	var refusal *wire.Error
	c.conn, refusal = core.Open(now, c.identity, edge.StreamTerms, c)
	if refusal != nil {
		c.reset()
		return
	}
	if c.identity.Role == edge.Consumer {
		c.conn.ReadGroup(c.edge.group.Index) // a stream would bring its choice first
	}
	c.Answer(core.Greeting(c.conn))
}

// send passes a frame to the edge.
func (c *connection) send(f wire.Frame) {
	c.w.transmit(&c.w.plan.Clients, c.server, func() {
		if c.conn != nil && !c.ended {
			out := c.edge.core.Frame(c.server.Now(), c.conn, f, c)
			c.read(out)
			if out.Ticket {
				c.giveTicket()
			}
			c.edge.flush()
		}
	})
}

// hangUp ends the connection at the client. The edge learns of it late, or not at all.
func (c *connection) hangUp() {
	c.hungUp = true
	if c.w.chance(0.7) {
		c.server.after(c.w.upTo(c.w.plan.Clients.Lateness), func() {
			if c.conn != nil && !c.ended {
				c.ended = true
				c.edge.core.Closed(c.server.Now(), c.conn)
				c.edge.flush()
			}
		})
	}
}

// reset ends the connection at the edge, and tells the client.
func (c *connection) reset() {
	c.ended = true
	c.client.after(c.w.upTo(c.w.plan.Clients.Delay), func() {
		if !c.hungUp {
			c.hungUp = true
			c.closed()
		}
	})
}

// Answer implements edge.Asker.
func (c *connection) Answer(m wire.Message) {
	f := wire.Frame(m.Append(nil))
	deliver := func() {
		if !c.hungUp {
			c.receive(f)
		}
	}
	if f.Type() == wire.TypeGreeting || f.Type() == wire.TypeWait {
		c.client.after(0, deliver)
		return
	}
	c.w.oracle.answered(c.name, f)
	c.w.transmit(&c.w.plan.Clients, c.client, deliver)
}

// Close implements edge.Closer.
func (c *connection) Close(reason *wire.Error) {
	if reason != nil && reason.Code != wire.CodeBusy && (reason.Code != wire.CodeRevoked || c.identity.Issued >= c.w.oracle.revokedBefore(c.name)) {
		c.w.failf("an edge closed the connection of %s: %v", c.name, reason)
	}
	c.reset()
}
