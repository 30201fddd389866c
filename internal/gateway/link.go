package gateway

import (
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

const (
	defaultLease = 30 * time.Second
	// With more than bulkQueue writes queued, a stream is worth its handshake.
	bulkQueue = 16 * wire.MaxWindow
)

// A Ticket describes the host's means to send datagrams.
type Ticket struct {
	route.Ticket
	Cluster [16]byte // and Lease, from the greeting under which it was got
	Lease   time.Duration
}

// Link returns the next thing to do about a connection, and its edge. The host
// calls it until it says [route.Stay].
func (c *Core) Link(now time.Duration) (route.Action, int) {
	c.tend(now)
	return c.route.Link(now)
}

// Opened reports that a dial has succeeded. A host need not call it.
func (c *Core) Opened(now time.Duration, edge int) { c.route.Opened(now, edge) }

// Knocked reports that a [route.Knock] has opened its connection.
func (c *Core) Knocked(now time.Duration) { c.route.Knocked(now) }

// Disconnected reports that a connection or a dial has failed.
func (c *Core) Disconnected(now time.Duration, edge int) { c.route.Disconnected(now, edge) }

// LinkUp reports that the network is back, and that the host has hung up every connection.
func (c *Core) LinkUp(now time.Duration) { c.route.LinkUp(now) }

// Halt reports that the host has hung up for good, so that nothing more is numbered.
func (c *Core) Halt(now time.Duration) {
	c.route.LinkUp(now)
	c.route.DropTicket()
}

// Reject finishes every write as Unsent, unless any has a number. A host that
// saves writes must not use it.
func (c *Core) Reject() {
	for c.state.Numbered == 0 && c.queue.len() > 0 {
		c.finished = append(c.finished, Finished{Write: c.queue.at(0).Write, Outcome: Outcome{Status: Unsent}})
		c.queue.pop()
	}
}

// Connected reports whether an edge has greeted the client, or it has a ticket.
func (c *Core) Connected() bool { return c.route.Connected() }

// Confirm asks for a frame from some edge, even with a ticket and nothing to send.
func (c *Core) Confirm(now time.Duration) { c.route.Confirm(now) }

// Struck reports, once, that an edge has failed since it last answered. A host that
// knows several addresses for it then takes the next.
func (c *Core) Struck(edge int) bool { return c.route.Struck(edge) }

// Memory returns what to pass as Config.Memory after a reboot.
func (c *Core) Memory() route.Memory { return c.route.Memory() }

// SetTicket reports that the host can send datagrams. A ticket of another
// cluster than the state's is ignored.
func (c *Core) SetTicket(now time.Duration, t Ticket) {
	if t.Cluster != c.state.Cluster {
		return
	}
	// The old ticket may have been dead, and a reply under its keys could no longer be read.
	if c.route.AwaitsDatagram() && !c.visit.paused {
		c.repeat(now)
	}
	c.setLease(t.Lease)
	c.route.SetTicket(now, t.Ticket)
}

// DropTicket reports that the ticket's cluster must not be written to again.
func (c *Core) DropTicket() { c.route.DropTicket() }

// DoubtTicket reports an unsealed hint that the ticket is dead.
func (c *Core) DoubtTicket(now time.Duration) { c.route.DoubtTicket(now) }

// Resend reports that an edge did not take a datagram, for a reason that has been put right.
func (c *Core) Resend(now time.Duration, edge int) {
	if !c.visit.paused && c.route.Correct(edge) {
		c.repeat(now)
	}
}

// Unreachable reports that a datagram to an edge could not be sent, or bounced.
func (c *Core) Unreachable(now time.Duration, edge int) {
	if c.route.Unreachable(now, edge) {
		c.repeat(now)
	}
}

// repeat has whatever is unanswered sent again.
func (c *Core) repeat(now time.Duration) {
	c.visit.retry(now)
	c.goodbye, c.clock.ping = request{}, request{}
}

// tend tells the router what there is to send, and what is overdue.
func (c *Core) tend(now time.Duration) {
	c.route.Advance(now)
	c.route.Update(now, c.need())
	writesLate := !c.visit.retrying && now >= c.resendAt()
	if writesLate {
		c.stats.Retransmits++
	}
	if writesLate || now >= c.askAgainAt() || c.goodbye.sends > 0 && now >= c.goodbyeAt() {
		c.route.Overdue(now)
		c.route.Update(now, c.need()) // what fits a datagram may have changed
		c.repeat(now)
	}
}

func (c *Core) need() route.Need {
	a := &c.state.Attempt
	n := route.Need{Awaiting: c.awaiting() || c.clock.ping.sends > 0 || c.open != 0 && c.goodbye.sends > 0, Bytes: c.visit.bytes}
	if limit := c.route.MaxRequest(); limit > 0 {
		for i := range min(max(a.Numbered, 1), c.queue.len()) {
			n.Largest = max(n.Largest, submitOverhead+c.queue.at(i).Size())
		}
		n.Bulk = c.queue.len() > bulkQueue || a.Numbered < c.queue.len() && submitOverhead+c.queue.at(a.Numbered).Size() > limit
	}
	return n
}

// probe appends the router's own frames, each for its own path.
func (c *Core) probe(now time.Duration, e *Effects) {
	add := func(i int, path route.Path, frames []byte) {
		e.Sends[i], e.Frames = Send{path, frames[len(e.Frames):]}, frames
		c.stats.FramesSent++
	}
	ping := wire.Ping{Token: uint64(now)}
	if path, ok := c.route.Ping(now); ok {
		add(1, path, ping.Append(e.Frames))
	}
	if path, ok := c.route.AskTicket(now); ok {
		add(2, path, wire.AppendEmpty(e.Frames, wire.TypeAskTicket))
	}
	if path, ok := c.route.Probe(now); ok {
		add(3, path, ping.Append(e.Frames))
	}
}

func (c *Core) greeted(now time.Duration, edge int, g *wire.Greeting) {
	if !c.route.Dialling(edge) {
		return
	}
	c.stats.Connects++
	if !c.route.Greeted(now, edge, g.Format >= wire.Format2) {
		return
	}
	c.setLease(time.Duration(g.Lease) * time.Millisecond)
	c.format, c.extras = g.Format, supportUnknown
	if g.Format >= wire.Format5 {
		c.extras = supported
	}
	if g.Format >= wire.Format3 {
		c.route.WantPieces(now)
	}
	if g.Cluster != c.state.Cluster {
		c.changeCluster(now, g)
		c.clock = clock{}
		c.route.DropTicket()
	}
	c.sawCommit(g.Commit)
	if !c.path.Datagram {
		c.standing = standing{} // the cluster may have been restored since the last connection
		c.DoubtClock()
	}
}

func (c *Core) setLease(lease time.Duration) {
	if lease > 0 {
		c.lease = lease
	}
}

func (c *Core) sawCommit(commit wire.Commit) { c.state.Commit = max(c.state.Commit, commit) }
