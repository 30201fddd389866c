package client

import (
	"context"
	"errors"
	"time"

	"corvale.example/harrowgate/internal/gateway"
)

var errSilent = errors.New("no answer in time")

// A connection is one dial of a Client, and its [Receiver]. What it reports
// once it is no longer the client's current one is ignored.
type connection struct {
	client *Client
	cancel context.CancelFunc // of the dial; nil once that is over
	sender Conn               // nil until then
}

// Frame implements [Receiver].
func (n *connection) Frame(frame []byte) {
	c := n.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn != n {
		return
	}
	if err := c.core.Receive(c.now(), frame); err != nil {
		c.connectionFailed(n, err)
	} else if c.core.Connected() {
		c.edges.succeeded()
	}
	if !c.core.HasFinished() {
		c.broadcast() // otherwise reporting does it
	}
	c.pumpHere(true)
}

// Closed implements [Receiver].
func (n *connection) Closed(err error) {
	c := n.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == n {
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
	if c.conn != n {
		go closeConn(sender)
		return
	}
	n.cancel()
	n.sender, n.cancel = sender, nil
	c.core.Opened(c.now())
	c.pumpHere(true)
}

// tendConnection hangs up or dials if it is time to.
func (c *Client) tendConnection(now time.Duration) {
	if c.cause != nil {
		return
	}
	switch c.core.Link(now) {
	case gateway.Stay:
	case gateway.HangUp:
		c.connectionFailed(c.conn, errSilent)
	case gateway.Dial:
		ctx, cancel := context.WithCancel(context.Background())
		c.conn = &connection{client: c, cancel: cancel}
		go c.conn.dial(ctx, c.edges.transport, c.edges.next())
	}
}

func (c *Client) connectionFailed(n *connection, err error) {
	if c.conn != n {
		return
	}
	if err == nil {
		err = errors.New("the connection was closed")
	}
	c.hangUp()
	c.core.Disconnected(c.now())
	if err := c.edges.failed(err); err != nil {
		c.stop(err)
	}
	c.broadcast()
}

func (c *Client) hangUp() {
	switch n := c.conn; {
	case n == nil:
	case n.sender == nil:
		n.cancel()
	default:
		go closeConn(n.sender)
	}
	c.conn = nil
}

// closeConn drops the error: nothing more is expected of the connection.
func closeConn(conn Conn) { _ = conn.Close() }
