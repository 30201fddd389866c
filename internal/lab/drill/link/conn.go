package link

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/lab/scenario"
)

// maxInline is how much is sure to fit in a socket's buffers, and so not to hold up the clock.
const maxInline = 16 << 10

// maxBacklog is how much may wait for one socket. The link drops further requests, and the client repeats them.
const maxBacklog = 16 << 20

// conn is one connection: a client.Conn to the client, and a client.Receiver to the socket.
type conn struct {
	link    *Link
	unheard atomic.Int64 // bytes written since the edge last sent anything

	// The rest is guarded by link.mu.
	socket    client.Conn     // nil until the dial has returned
	receiver  client.Receiver // nil once the client is cut off or has hung up
	underWay  int             // requests
	unwritten int             // bytes of those that have crossed the link
	backlog   [][]byte        // the ones that wait behind the one that is being written
	hungUp    bool            // close the socket once none is under way
	closed    bool
	lastReply time.Duration // when the latest reply under way arrives
}

func (c *conn) open(ctx context.Context, inner client.Transport, addr string) (client.Conn, error) {
	socket, err := inner.Dial(ctx, addr, c)
	l := c.link
	l.mu.Lock()
	if err == nil {
		c.socket = socket
		l.traffic.Connections++
	} else {
		l.traffic.FailedDials++
	}
	closed := c.closed
	l.mu.Unlock()
	if err != nil || closed {
		c.closeSocket()
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Send implements client.Conn. A failed write is not reported here: the socket's reader sees it too.
func (c *conn) Send(frame []byte) error {
	c.link.mu.Lock()
	c.link.watch(frame)
	delays, copies := c.link.fate(scenario.Request, frame)
	if c.receiver == nil {
		copies = 0
	}
	c.underWay += copies
	c.link.mu.Unlock()
	c.link.deliver(delays[:copies], message{data: frame, to: (*connOut)(c)})
	return nil
}

// The destinations of a connection's requests and of its replies.
type (
	connOut conn
	connIn  conn
)

func (out *connOut) arrived(m *message) {
	c, frame := (*conn)(out), m.data
	c.link.mu.Lock()
	idle, full := c.unwritten == 0, c.unwritten+len(frame) > maxBacklog
	inline := c.unheard.Add(int64(len(frame))) <= maxInline && idle
	if full {
		c.underWay--
	} else {
		c.unwritten += len(frame)
		if !idle {
			c.backlog = append(c.backlog, bytes.Clone(frame))
		}
	}
	c.link.mu.Unlock()
	if inline {
		if next := c.write(frame); next != nil {
			go c.writeAll(next)
		}
	} else if idle {
		go c.writeAll(bytes.Clone(frame))
	}
}

// writeAll writes a request and then the backlog.
func (c *conn) writeAll(frame []byte) {
	for frame != nil {
		frame = c.write(frame)
	}
}

// write writes a request to the socket. It returns the next one, if any, which the caller must write too.
func (c *conn) write(frame []byte) (next []byte) {
	_ = c.socket.Send(frame)
	c.link.mu.Lock()
	c.unwritten -= len(frame)
	if len(c.backlog) > 0 {
		next, c.backlog[0] = c.backlog[0], nil
		c.backlog = c.backlog[1:]
	}
	c.underWay--
	last := c.hungUp && c.underWay == 0
	c.link.mu.Unlock()
	if last {
		c.closeSocket()
	}
	return next
}

// Frame implements client.Receiver.
func (c *conn) Frame(frame []byte) {
	c.unheard.Store(0)
	c.link.mu.Lock()
	c.link.watch(frame)
	delays, copies := c.link.fate(scenario.Reply, frame)
	if delay := max(delays[0], delays[1]); delay > 0 {
		c.lastReply = max(c.lastReply, c.link.clock.Now()+scenario.Seconds(delay))
	}
	c.link.mu.Unlock()
	c.link.deliver(delays[:copies], message{data: frame, to: (*connIn)(c)})
}

func (in *connIn) arrived(m *message) {
	if r := (*conn)(in).client(); r != nil {
		r.Frame(m.data)
	}
}

func (c *conn) client() client.Receiver {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	return c.receiver
}

// Closed implements client.Receiver. The news takes a message's time, and follows the replies under way.
func (c *conn) Closed(err error) {
	l := c.link
	l.mu.Lock()
	delay := max(c.lastReply-l.clock.Now(), scenario.Seconds(l.s.RoundTrip(l.id, l.messages[scenario.Request])/2))
	l.mu.Unlock()
	l.clock.After(delay+Grain, func() {
		if r := c.client(); r != nil {
			r.Closed(err)
		}
		c.closeSocket()
	})
}

// Close implements client.Conn.
func (c *conn) Close() error {
	c.hangUp()
	return nil
}

// hangUp ends the connection from the client's side, unless it is silenced: then the edge
// cannot hear of it. It returns the client's receiver, if that was still connected.
func (c *conn) hangUp() client.Receiver {
	c.link.mu.Lock()
	r, idle := c.receiver, c.underWay == 0
	c.receiver, c.hungUp = nil, c.hungUp || r != nil
	c.link.mu.Unlock()
	if r != nil && idle {
		c.closeSocket()
	}
	return r
}

func (c *conn) closeSocket() {
	l := c.link
	l.mu.Lock()
	socket := c.socket
	c.closed, l.conns = true, slices.DeleteFunc(l.conns, func(o *conn) bool { return o == c })
	l.mu.Unlock()
	if socket != nil {
		_ = socket.Close() // nothing more can be done with it
	}
}
