package speedsim

import (
	"net/netip"
	"slices"
	"time"

	"corvale.example/harrowgate/internal/edge"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	fullEdges = 10 // at scale 1
	pingEvery = 250 * ms
	// An edge has processors to spare, so a client's request costs it only requestCost.
	requestCost = time.Microsecond
	// A frozen edge's socket holds maxUnreadDatagrams.
	maxUnreadDatagrams = 4096
)

// An edgeHost runs one edge, and does for it what its doors and package links do.
type edgeHost struct {
	*machine
	core    *edge.Core
	desk    *datagrams.Desk
	links   []*link       // nil while not connected
	resting bool          // the link to the primary is being left alone, so that batches grow
	wakeAt  time.Duration // the end of the last rest that the uplink asked for
	reads   *readSide
	narrow  *narrowInterface // nil if the interface takes all replies

	pendingBytes int // see Options

	// These are scratch space.
	arrival datagrams.Arrival
	parcel  datagrams.Parcel
}

// newEdgeHost gives so many edges together the links of fullEdges machines, however few they are.
func newEdgeHost(w *world, edges int) *edgeHost {
	e := &edgeHost{machine: newMachine(w, len(w.edges))}
	e.link *= max(1, fullEdges/float64(edges))
	return e
}

func (e *edgeHost) start() {
	w, p := e.w, e.spawn()
	e.core = edge.New(edge.Config{Cluster: clusterID, Replicas: len(w.replicas), Seed: w.rand.Uint64(), MaxPendingBytes: e.pendingBytes})
	e.desk = datagrams.NewDesk(e.core, w.fill, func() {})
	e.links, e.resting, e.reads = make([]*link, len(w.replicas)), false, newReadSide(e)
	p.every(edge.TickInterval, func() {
		if e.narrow != nil {
			e.narrow.tick()
		}
		e.core.Tick(w.now)
		e.desk.Tick(w.now, w.unix())
		e.reads.tick()
		if e.flush(); e.narrow != nil {
			e.narrow.probe()
		}
	})
	p.every(redialEvery, func() {
		for i, l := range e.links {
			if l == nil {
				e.dial(i)
			}
		}
	})
	p.every(pingEvery, func() {
		for _, l := range e.links {
			e.ping(l)
		}
	})
}

func (e *edgeHost) dial(i int) {
	w, p := e.w, e.process
	l := w.replicas[i].accept(p, func(f wire.Frame) {
		if err := e.core.Uplink.Frame(w.now, i, f); err != nil {
			w.failf("an edge refused a frame from replica %d: %w", i, err)
		}
		e.flush()
	}, func() {
		e.links[i] = nil
		e.core.Uplink.Down(i)
		e.flush()
	})
	e.links[i] = l
	if l != nil {
		e.ping(l)
	}
}

func (e *edgeHost) ping(l *link) {
	if l != nil {
		heard := e.core.Uplink.Heard()
		l.up.send(wire.HeaderSize+8, func() { l.node.Ping(l.edge, heard) })
	}
}

// flush ends every event. It sends the replies that are staged, and the batches that the
// link to the primary has room for.
func (e *edgeHost) flush() {
	w, uplink := e.w, e.core.Uplink
	e.desk.Take(&e.parcel)
	for i := range e.parcel.Len() {
		reply, route := e.parcel.Append(nil, i, w.unix(), w.fill)
		if l := (datagrams.Letter{Datagram: reply, Route: route, Claim: e.parcel.Claim(i)}); e.narrow != nil {
			e.narrow.send(l)
		} else {
			e.carryReply(l)
		}
	}
	for i, due := uplink.Due(); due && !e.resting && e.links[i] != nil; i, due = uplink.Due() {
		l := e.links[i]
		if l.up.backlog() > 0 {
			e.rest(ms)
			break
		}
		if rest := uplink.Rest(w.now, i); rest > 0 {
			e.wakeIn(rest, i)
			break
		}
		l.send(uplink.AppendOutbound(w.now, nil, i))
		e.rest(writeTime)
	}
	for i, l := range e.links {
		if uplink.CopiesDue()&(1<<i) != 0 && l != nil && l.up.backlog() == 0 {
			l.send(slices.Concat(uplink.TakeCopies(nil, i)...))
		}
	}
}

func (e *edgeHost) carryReply(l datagrams.Letter) {
	e.w.gateways[deviceAt(l.Route.Gateway)].carryReply(l.Datagram)
}

// writeTime is the least time between two writes to a link. At scale 1 an edge is seen to
// make about 1,850 a second.
const writeTime = 500 * time.Microsecond

// rested ends a rest that the uplink asked for, unless a later one has replaced it.
func (e *edgeHost) rested(replica int) {
	if rest := e.core.Uplink.Rest(e.w.now, replica); rest == 0 {
		e.flush()
	} else if e.wakeAt != e.w.now+rest {
		e.wakeIn(rest, replica)
	}
}

func (e *edgeHost) wakeIn(rest time.Duration, replica int) {
	e.wakeAt = e.w.now + rest
	e.process.later(rest, func() { e.rested(replica) })
}

func (e *edgeHost) rest(d time.Duration) {
	e.resting = true
	e.process.later(d, func() {
		e.resting = false
		e.flush()
	})
}

func (e *edgeHost) ticket(identity *edge.Identity, keys *seal.Keys) *wire.Ticket {
	return e.desk.Ticket(e.w.ring, e.w.unix(), identity, e.w.unix()+seal.Period, keys)
}

// addressOf gives each gateway an address, from its place in the fleet.
func addressOf(device int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(device >> 16), byte(device >> 8), byte(device)}), 1)
}

func deviceAt(address netip.AddrPort) int {
	b := address.Addr().As4()
	return int(b[1])<<16 | int(b[2])<<8 | int(b[3])
}

// takeDatagram decrypts the datagram in place.
func (e *edgeHost) takeDatagram(from int, datagram []byte) {
	w := e.w
	if e.process.tasks.len() >= maxUnreadDatagrams {
		return
	}
	e.process.enter(requestCost, func() {
		e.arrival.Open(w.ring, w.unix(), datagrams.Route{Gateway: addressOf(from)}, datagram)
		e.desk.Receive(w.now, w.unix(), &e.arrival)
		e.flush()
	})
}

// A clientConn is the edge's end of a client's TLS connection. Its handshake takes time on
// the client's link, and none of the edge's.
type clientConn struct {
	edge     *edgeHost
	server   *process
	identity edge.Identity
	keys     seal.Keys // as its TLS would export them
	conn     *edge.Conn
	ended    bool

	reply  func(wire.Frame) // carries a frame to the client
	closed func()           // tells the client
	read   func(edge.Outcome)

	unread     fifo[wire.Frame]
	restsUntil time.Duration
}

// open ends the handshake.
func (c *clientConn) open(e *edgeHost) {
	c.edge, c.server = e, e.process
	if c.server.dead {
		c.Close(nil)
		return
	}
	e.w.fill(c.keys[:])
	c.server.enter(requestCost, func() {
		var refusal *wire.Error
		if c.ended {
			return
		}
		c.conn, refusal = e.core.Open(e.w.now, c.identity, edge.StreamTerms, c)
		if refusal != nil {
			c.Close(refusal)
			return
		}
		c.Answer(e.core.Greeting(c.conn))
	})
}

// take receives a frame from the client.
func (c *clientConn) take(f wire.Frame) {
	if c.server.dead {
		c.Close(nil)
		return
	}
	c.unread.push(f)
	c.server.enter(requestCost, c.readFrames)
}

func (c *clientConn) readFrames() {
	e, w := c.edge, c.edge.w
	for c.unread.len() > 0 && w.now >= c.restsUntil && !c.ended {
		out := e.core.Frame(w.now, c.conn, c.unread.pop(), c)
		if out.Ticket {
			c.Answer(e.ticket(&c.identity, &c.keys))
		}
		if out.Read != nil {
			c.read(out)
		}
		if rest := max(out.Pause, out.Rest); rest > 0 {
			c.restsUntil = w.now + rest
			c.server.later(rest, c.readFrames)
		}
	}
	e.flush()
}

// hangUp follows the client's close.
func (c *clientConn) hangUp() {
	open := c.conn != nil && !c.ended
	c.ended = true
	if open {
		c.server.enter(requestCost, func() { c.edge.core.Closed(c.edge.w.now, c.conn) })
	}
}

// Answer implements edge.Asker.
func (c *clientConn) Answer(m wire.Message) { c.reply(m.Append(nil)) }

// Close implements edge.Closer.
func (c *clientConn) Close(*wire.Error) {
	if !c.ended {
		c.ended = true
		c.closed()
	}
}
