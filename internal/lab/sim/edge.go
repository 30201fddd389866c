package sim

import (
	"cmp"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/reads"
	"corvale.example/harrowgate/internal/edge/uplink"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

var clusterID = [16]byte{'s', 'i', 'm'}

// An edgeHost runs an edge's logic.
type edgeHost struct {
	w              *World
	proc           *process
	core           *edge.Core
	group          wire.Group // that it takes the replicas to be
	*linkSet                  // to the current lineup,
	standby        *linkSet   // and to the next
	lineups, saved uplink.Lineups
	conns          []*connection
	reads          *readSide
	// strandedWith, if set, is the only replica that it can reach.
	strandedWith *machine
	// blockedFrom, if set, is a replica to which its links work until they carry a batch.
	blockedFrom *machine
	// cutFrom, if set, is a replica to which it can make no new link.
	cutFrom *machine
	// onlyBackups keeps it from making a link to any replica but the backups of a primary.
	onlyBackups bool
	// pathFault, if set, loses packets on its ways to the replicas.
	pathFault *pathFault
	desk      desk
	family    *family
}

func newEdge(w *World) *edgeHost {
	e := &edgeHost{w: w, group: w.plan.Group}
	e.start()
	return e
}

func (e *edgeHost) start() {
	e.startFamily()
	e.startIn(e.w.spawn())
}

func (e *edgeHost) startIn(proc *process) {
	w := e.w
	e.proc, e.conns, e.linkSet, e.standby = proc, nil, nil, nil
	config := edge.Config{
		Cluster: clusterID, Replicas: len(w.machinesOf(e.saved.Current.Number)), Lineups: e.saved, Seed: w.rand.Uint64(), Group: e.group, Commands: []string{"commands/"},
		MaxPendingBytes: pick(w.rand, 0, 0, 4096), MaxBatchBytes: cmp.Or(w.plan.BatchBytes, pick(w.rand, 0, 256)),
	}
	config.AlwaysCopy = config.MaxBatchBytes != 0
	e.core = edge.New(config)
	e.followLineups()
	e.openDesk()
	e.reads = newReadSide(e)
	e.proc.every(25*ms, func() {
		if e.proc != proc {
			return // its split has been called off
		}
		e.dialAll()
		e.core.Tick(e.proc.Now())
		e.reads.tick()
		e.flush()
	})
	e.proc.after(pingEvery, e.ping)
}

func (e *edgeHost) flush() {
	for _, member := range e.family.hosts {
		member.flushCore()
	}
}

func (e *edgeHost) flushCore() {
	defer e.sendReplies()
	for i, ok := e.core.Uplink.Due(); ok; i, ok = e.core.Uplink.Due() {
		if e.blockedFrom == e.w.machinesOf(e.number)[i] && !e.w.healed {
			e.links[i].jam()
		}
		e.w.eachFrame(e.core.Uplink.AppendOutbound(e.proc.Now(), nil, i), e.links[i].send)
	}
	e.sendCopies()
}

func (e *edgeHost) crash() {
	e.tally()
	e.proc.dead = true
	for _, member := range e.family.hosts {
		member.severAll()
	}
}

func (e *edgeHost) severAll() {
	e.sever()
	e.standby.sever()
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
	guest    *edge.Conn // in the first group, once a split has moved its gateway
	toEdge   pipe       // for a client whose frames must keep their order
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
	holed    bool      // it has lost a frame, after which a real stream would bring no other
}

// connect dials any edge.
func (w *World) connect(client *process, id edge.Identity, receive func(wire.Frame), closed func()) *connection {
	return w.connectTo(pick(w.rand, w.edges...), client, id, receive, closed)
}

func (w *World) connectTo(e *edgeHost, client *process, id edge.Identity, receive func(wire.Frame), closed func()) *connection {
	e = e.door(&id)
	c := &connection{w: w, edge: e, server: e.proc, client: client, receive: receive, closed: closed, name: id.Name, identity: id}
	for _, host := range slices.Compact([]*edgeHost{e, c.hostRead()}) { // in a real edge, the two crash together
		if host.proc.dead {
			c.reset()
			return c
		}
		host.conns = append(slices.DeleteFunc(host.conns, func(c *connection) bool { return c.ended }), c)
	}
	c.server.after(w.upTo(w.plan.Clients.Delay), func() { c.greet(0) })
	return c
}

// greet greets or refuses the connection, or keeps it waiting as the edge's door does.
func (c *connection) greet(remindAt time.Duration) {
	core, now := c.edge.homeOf(&c.identity), c.server.Now()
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
	if c.identity.Role == edge.Consumer && c.name != billingCredential {
		c.conn.ReadGroup(c.edge.group.Index) // a stream would bring its choice first
	}
	c.Answer(core.Greeting(c.conn))
}

// send passes a frame to the edge.
func (c *connection) send(f wire.Frame) {
	c.holed = c.w.transmit(&c.w.plan.Clients, c.server, func() { c.arrive(f) }) || c.holed
}

func (c *connection) arrive(f wire.Frame) {
	if c.conn != nil && !c.ended {
		out := follow(c.server.Now(), c.conn).Frame(c.server.Now(), c.conn, f, c)
		if out.Chosen && !c.conn.ReadsAtHome() {
			c.reset() // as a door does if the group is newer than the connection
		}
		if out.Elsewhere {
			c.askAsGuest(f)
		}
		c.read(out)
		if out.Ticket {
			c.giveTicket()
		}
		c.edge.flush()
	}
}

// hangUp ends the connection at the client. The edge learns of it late, or not at all.
func (c *connection) hangUp() {
	c.hungUp = true
	if c.w.chance(0.7) {
		c.server.after(c.w.upTo(c.w.plan.Clients.Lateness), func() {
			if c.conn != nil && !c.ended {
				c.ended = true
				c.conn.Core().Closed(c.server.Now(), c.conn)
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
	// Later frames depend on these, and a stream cannot lose one without ending.
	if f.Type() == wire.TypeGroups && !c.w.healed && c.w.chance(c.w.plan.Clients.Loss) {
		c.server.after(0, func() { c.conn.Core().Closed(c.server.Now(), c.conn) })
		c.reset()
	} else if f.Type() == wire.TypeGreeting || f.Type() == wire.TypeWait || f.Type() == wire.TypeGroups {
		c.client.after(0, deliver)
		return
	}
	c.w.oracle.answered(c.name, f)
	c.holed = c.w.transmit(&c.w.plan.Clients, c.client, deliver) || c.holed
}

// Close implements edge.Closer.
func (c *connection) Close(reason *wire.Error) {
	toldGroups := reason != nil && reason.Code == wire.CodeForbidden && c.name == billingCredential
	if reason != nil && !toldGroups && reason.Code != wire.CodeBusy && (reason.Code != wire.CodeRevoked || c.identity.Issued >= c.w.oracle.revokedBefore(c.name)) {
		c.w.failf("an edge closed the connection of %s: %v", c.name, reason)
	}
	c.reset()
}
