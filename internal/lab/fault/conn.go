package fault

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// deadlineCheck is how often a held read or write looks at its deadline.
	deadlineCheck = 5 * time.Millisecond
	// sendBuffer is how much a cut connection takes before a write waits. Like a
	// socket's, it hides the cut from a sender that says little.
	sendBuffer = 256 << 10
)

// path is the two directions between this process and another.
type path struct{ out, in gate }

// conn is a connection whose directions can be cut. As with TCP over a dead
// route, nothing is dropped from the stream: bytes, and the close, arrive late.
type conn struct {
	net.Conn
	path *path

	readDeadline, writeDeadline atomic.Pointer[time.Time]

	held []byte // read from the socket as the path was cut

	mu         sync.Mutex
	unsent     []byte
	delivering gate // shut until the unsent bytes have gone

	closeOnce sync.Once
	closed    chan struct{}
}

func newConn(c net.Conn, p *path) *conn {
	return &conn{Conn: c, path: p, closed: make(chan struct{})}
}

// pass waits until g is open, the deadline has passed or c is closed.
func (c *conn) pass(g *gate, deadline *atomic.Pointer[time.Time]) error {
	for {
		if c.isClosed() {
			return net.ErrClosed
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
	if c.buffer(p) {
		return len(p), nil
	}
	for _, g := range []*gate{&c.path.out, &c.delivering} {
		if cut := c.pass(g, &c.writeDeadline); cut != nil {
			return 0, cut
		}
	}
	return c.Conn.Write(p)
}

// buffer keeps p for later, if it cannot go now and there is room.
func (c *conn) buffer(p []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	idle := c.delivering.shut() == nil
	if idle && c.path.out.shut() == nil || len(c.unsent)+len(p) > sendBuffer || c.isClosed() {
		return false
	}
	c.unsent = append(c.unsent, p...)
	if idle {
		c.delivering.set(true)
		go c.deliver()
	}
	return true
}

func (c *conn) deliver() {
	for {
		c.path.out.wait()
		c.mu.Lock()
		late := c.unsent
		c.unsent = nil
		c.delivering.set(len(late) > 0)
		c.mu.Unlock()
		if len(late) == 0 {
			return
		}
		// These bytes met their deadline when they were taken.
		err := c.Conn.SetWriteDeadline(time.Time{})
		if err == nil {
			_, err = c.Conn.Write(late)
		}
		if err != nil {
			_ = c.Conn.Close() // the next read or write reports it
		}
	}
}

func (c *conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// Close ends local reads and writes at once. The other end learns of it only
// when the path is whole.
func (c *conn) Close() (err error) {
	c.closeOnce.Do(func() {
		close(c.closed)
		if c.path.out.shut() == nil && c.delivering.shut() == nil {
			err = c.Conn.Close()
			return
		}
		err = c.Conn.SetDeadline(time.Now())
		go func() {
			c.path.out.wait()
			c.delivering.wait()
			_ = c.Conn.Close() // its owner has gone
		}()
	})
	return err
}

// SyscallConn is for setting the socket's options. Whatever else uses it escapes the faults.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return socketOf(c.Conn) }

// socketOf returns nil if a connection has no socket.
func socketOf(c net.Conn) (raw syscall.RawConn, err error) {
	if socket, ok := c.(syscall.Conn); ok {
		raw, err = socket.SyscallConn()
	}
	return raw, err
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
