package client

import (
	"crypto/rand"
	"time"

	"corvale.example/harrowgate/internal/gateway"
	"corvale.example/harrowgate/internal/proto/seal"
	"corvale.example/harrowgate/internal/proto/wire"
)

// socketIdle is how long a socket is kept after its last datagram, which is as
// long as a reply to that would be believed.
const socketIdle = seal.Window * time.Second

// datagrams is a client's means to send them. Its methods, and the client's in
// this file, are called with the client's lock held unless they say otherwise.
type datagrams struct {
	gateway.Sealed
	transport DatagramTransport // nil if the client has no such thing
	socket    DatagramConn      // nil while it is not needed
	usedAt    time.Duration
}

func fillRandom(b []byte) { rand.Read(b) }

func (c *Client) clock() seal.Clock {
	now, wall := c.readClocks()
	return seal.Clock{Now: now, Unix: uint32(wall / time.Second)}
}

// restoreTicket follows the making of the core. A ticket writes under the name and with the rights
// of the certificate that got it, so none is taken up unless it is known when the client's was issued.
func (c *Client) restoreTicket(issued uint64) {
	d := &c.datagrams
	d.Core, d.Random, d.Issued = c.core, fillRandom, issued
	if d.transport != nil && issued != 0 {
		d.Restore(c.clock(), c.saved.ticket)
	}
}

// takeTicket takes a Ticket frame.
func (n *connection) takeTicket(frame wire.Frame) {
	if exporter, able := n.sender.(KeyExporter); able {
		if keys, err := exporter.ExportKeyingMaterial(seal.ExporterLabel, nil, seal.KeysSize); err == nil {
			n.client.datagrams.TakeTicket(n.client.clock(), n.edge, frame, (*seal.Keys)(keys))
		}
	}
}

// openDatagrams opens the client's socket.
func (c *Client) openDatagrams(addr string) (DatagramConn, error) {
	if t, own := c.datagrams.transport.(*UDPTransport); own && t.Listen == nil {
		return t.adopt(openSocket(func(datagram []byte) { c.receiveDatagram(datagram, true) }, true))
	}
	return c.datagrams.transport.OpenDatagrams(addr, func(datagram []byte) { c.receiveDatagram(datagram, false) })
}

// receiveDatagram is the socket's function, and so takes the lock itself. If its goroutine is
// shared with other clients, it leaves callbacks and connections, which may take long, to another.
func (c *Client) receiveDatagram(datagram []byte, shared bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cause != nil {
		return
	}
	if frame := c.datagrams.Receive(c.clock(), datagram); frame != nil {
		c.tellConsumers(frame, c.core.Memory().Edge-1, false)
		c.edges.succeeded()
	}
	if !c.core.HasFinished() {
		c.changed.broadcast() // otherwise reporting does it
	}
	// Callers that one reply wakes will write together, so they had better not be spread among processors with other clients' callers.
	if shared && (len(c.conns) > 0 || c.queued-c.callbacks > 1 && c.core.HasFinished()) {
		c.kick()
	} else {
		c.pumpHere(!shared)
	}
}

// sendDatagrams sends each frame in a datagram of its own, and lets go of the lock meanwhile.
func (c *Client) sendDatagrams(sender *seal.Sender, edge int, frames []byte) {
	d, addr := &c.datagrams, c.edges.addrs[edge]
	buf := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buf)
	if m, able := d.transport.(mover); able && c.core.Struck(edge) && m.moveOn(addr) {
		sender.Met(edge, 0) // the mark was another edge's
	}
	var err error
	for len(frames) > 0 && err == nil && c.cause == nil {
		if d.socket == nil {
			if d.socket, err = c.openDatagrams(addr); err != nil {
				break
			}
		}
		frame, rest, _ := wire.Split(frames, wire.MaxClientFrame) // the core made them
		socket, clock := d.socket, c.clock()
		*buf, d.usedAt = sender.Seal((*buf)[:0], clock, edge, frame), clock.Now
		c.mu.Unlock()
		err = socket.SendTo(addr, *buf)
		if c.mu.Lock(); err == nil {
			frames = rest
		}
	}
	if err != nil && isOwn(c.edges.transport) {
		c.core.Unsent(frames)
	}
	if err != nil {
		c.core.Unreachable(c.now(), edge)
	}
}

// deadline returns when to call tend.
func (d *datagrams) deadline() time.Duration {
	if d.socket == nil {
		return gateway.Never
	}
	return d.usedAt + socketIdle
}

// tend closes a socket that is idle, so that an idle client holds nothing.
func (d *datagrams) tend(now time.Duration) {
	if d.socket != nil && now >= d.deadline() {
		go func(socket DatagramConn) { _ = socket.Close() }(d.socket) // nothing more is expected of it
		d.socket = nil
	}
}
