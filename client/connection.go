package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"corvale.example/harrowgate/internal/gateway/route"
	"corvale.example/harrowgate/internal/proto/wire"
)

var errSilent = errors.New("no answer in time")

// A connection is one dial of a Client, and its [Receiver]. What it reports
// once it has ended is ignored.
type connection struct {
	client  *Client
	edge    int
	cancel  context.CancelFunc // of the dial; nil once that is over
	sender  Conn               // nil until then
	heard   bool               // it has brought a frame
	cluster [16]byte           // of its greeting
	ended   bool
}

// Frame implements [Receiver].
func (n *connection) Frame(frame []byte) {
	c := n.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.ended {
		return
	}
	n.heard = true
	if wire.Frame(frame).Type() == wire.TypeDropped && !isOwn(c.edges.transport) {
		return
	}
	if wire.Frame(frame).Type() == wire.TypeGreeting && !n.greeted(frame) {
		c.pumpHere(true)
		return
	}
	err := c.core.Receive(c.now(), n.edge, frame)
	switch {
	case err != nil:
		c.connectionFailed(n, err)
	case wire.Frame(frame).Type() == wire.TypeTicket:
		n.takeTicket(frame)
	case wire.Frame(frame).Type() == wire.TypeWait:
		c.edges.toldToWait(n.edge, frame)
	case c.core.Connected():
		c.tellConsumers(frame, n.edge, true)
		c.edges.succeeded()
	}
	if !c.core.HasFinished() {
		c.changed.broadcast() // otherwise reporting does it
	}
	c.pumpHere(true)
}

// Closed implements [Receiver].
func (n *connection) Closed(err error) {
	c := n.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if !n.ended {
		c.connectionFailed(n, err)
		c.pumpHere(true)
	}
}

func (n *connection) dial(ctx context.Context, transport Transport, addr string) {
	sender, err := transport.Dial(ctx, addr, n)
	if err != nil {
		n.Closed(err)
		return
	}
	c := n.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.ended {
		go closeConn(sender)
		return
	}
	n.cancel()
	n.sender, n.cancel = sender, nil
	c.core.Opened(c.now(), n.edge)
	c.pumpHere(true)
}

// connectionTo returns the client's connection to an edge, or nil.
func (c *Client) connectionTo(edge int) *connection {
	for _, n := range c.conns {
		if n.edge == edge {
			return n
		}
	}
	return nil
}

// tendConnections hangs up and dials as the core says.
func (c *Client) tendConnections(now time.Duration) {
	for c.cause == nil {
		switch action, edge := c.core.Link(now); action {
		case route.Stay:
			return
		case route.HangUp:
			c.hangUp(c.connectionTo(edge))
			c.edgeFailed(edge, errSilent)
		case route.Release:
			c.hangUp(c.connectionTo(edge))
		case route.Knock:
			if transport, ok := c.edges.transport.(knocker); ok {
				go c.knock(transport, c.edges.addrs[edge])
			}
		case route.Dial:
			c.credential.learnTime(c.datagrams.Sender())
			ctx, cancel := context.WithCancel(context.WithValue(c.edges.succession.within(context.Background()), fallbackKey{}, c.core.FallsBack()))
			n := &connection{client: c, edge: edge, cancel: cancel}
			c.conns = append(c.conns, n)
			go n.dial(ctx, c.edges.transport, c.edges.addrs[edge])
		}
	}
}

// greetedEarly reports that a connection has been greeted before its Dial has
// returned, so that it cannot be sent on yet. Its return pumps again.
func (c *Client) greetedEarly() bool {
	return slices.ContainsFunc(c.conns, func(n *connection) bool { return n.heard && n.sender == nil })
}

func (c *Client) connectionFailed(n *connection, err error) {
	if n.ended {
		return
	}
	if err == nil {
		err = errors.New("the connection was closed")
	}
	c.hangUp(n)
	if turnedAway(err) {
		c.core.TurnedAway(c.now(), n.edge)
		err = fmt.Errorf("it has more handshakes than time for them: %w", err)
	} else {
		c.core.Disconnected(c.now(), n.edge)
	}
	c.edgeFailed(n.edge, err)
}

// turnedAway reports whether a handshake ended with the alert by which a busy edge refuses a hello.
func turnedAway(err error) bool {
	op, ok := errors.AsType[*net.OpError](err) // how crypto/tls reports the peer's alert
	return ok && op.Op == "remote error" && strings.HasSuffix(op.Err.Error(), "internal error")
}

// edgeFailed stops the client only if an edge has barred its credential. While
// the edges merely do not accept it, it goes on trying, and fails the writes
// that no outbox keeps.
func (c *Client) edgeFailed(edge int, err error) {
	switch rejection := c.edges.failedAt(edge, err); {
	case rejection == nil:
	case barred(err):
		c.stop(rejection)
	case c.outbox == nil:
		c.core.Reject()
		c.rejection = rejection
		c.kick()
	}
	c.changed.broadcast()
}

func (c *Client) hangUp(n *connection) {
	n.ended = true
	if n.sender == nil {
		n.cancel()
	} else {
		go closeConn(n.sender)
	}
	c.conns = slices.DeleteFunc(c.conns, func(other *connection) bool { return other == n })
}

func (c *Client) hangUpAll() {
	for len(c.conns) > 0 {
		c.hangUp(c.conns[0])
	}
}

// closeConn drops the error: nothing more is expected of the connection.
func closeConn(conn Conn) { _ = conn.Close() }

// send sends whole frames. The caller holds the lock, which send lets go.
func (n *connection) send(frames []byte) {
	c := n.client
	if n.ended {
		return
	}
	c.mu.Unlock()
	var err error
	for len(frames) > 0 && err == nil {
		var frame wire.Frame
		if frame, frames, err = wire.Split(frames, wire.MaxClientFrame); err == nil {
			err = n.sender.Send(frame)
		}
	}
	c.mu.Lock()
	if err != nil {
		c.connectionFailed(n, err)
	}
}

// toldToWait notes the reason in a Wait frame.
func (e *edges) toldToWait(edge int, frame wire.Frame) {
	delete(e.mismatches, edge)
	e.trouble = fmt.Errorf("edge %s is waiting for the cluster: %q", e.addrs[edge], frame.Body())
}
