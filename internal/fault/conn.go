package fault

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// deadlineCheck is how often a held read or write looks at its deadline.
const deadlineCheck = 5 * time.Millisecond

// path is the two directions between this process and another.
type path struct{ out, in gate }

// conn is a connection whose directions can be cut. As with TCP over a dead
// route, nothing is dropped from the stream: bytes, and the close, arrive late.
type conn struct {
	net.Conn
	path *path

	readDeadline, writeDeadline atomic.Pointer[time.Time]

	held      []byte // read from the socket as the path was cut
	closeOnce sync.Once
	closed    chan struct{}
}

func newConn(c net.Conn, p *path) *conn {
	return &conn{Conn: c, path: p, closed: make(chan struct{})}
}

// pass waits until g is open, the deadline has passed or c is closed.
func (c *conn) pass(g *gate, deadline *atomic.Pointer[time.Time]) error {
	for {
		select {
		case <-c.closed:
			return net.ErrClosed
		default:
		}
		opening := g.shut()
		if opening == nil {
			return nil
		}
		if d := deadline.Load(); d != nil && !d.IsZero() && time.Now().After(*d) {
			return os.ErrDeadlineExceeded
		}
		select {
		case <-opening:
		case <-c.closed:
		case <-time.After(deadlineCheck):
		}
	}
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.held) == 0 {
		n, err := c.Conn.Read(p)
		if cut := c.pass(&c.path.in, &c.readDeadline); cut != nil {
			c.held = append(c.held, p[:n]...)
			return 0, cut
		}
		return n, err
	}
	if cut := c.pass(&c.path.in, &c.readDeadline); cut != nil {
		return 0, cut
	}
	n := copy(p, c.held)
	c.held = c.held[n:]
	return n, nil
}

func (c *conn) Write(p []byte) (int, error) {
	if cut := c.pass(&c.path.out, &c.writeDeadline); cut != nil {
		return 0, cut
	}
	return c.Conn.Write(p)
}

// Close ends local reads and writes at once. The other end learns of it only
// when the path is whole.
func (c *conn) Close() (err error) {
	c.closeOnce.Do(func() {
		close(c.closed)
		if c.path.out.shut() == nil {
			err = c.Conn.Close()
			return
		}
		err = c.Conn.SetDeadline(time.Now())
		go func() {
			c.path.out.wait()
			_ = c.Conn.Close() // its owner has gone
		}()
	})
	return err
}

func (c *conn) SetDeadline(t time.Time) error {
	c.readDeadline.Store(&t)
	c.writeDeadline.Store(&t)
	return c.Conn.SetDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Store(&t)
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writeDeadline.Store(&t)
	return c.Conn.SetWriteDeadline(t)
}
