// Package gather lies under TLS on the connections between servers. It joins
// records into one system call, and lets a goroutine that must never wait send
// for itself, which is quicker and cheaper than waking another.
package gather

import (
	"net"
	"sync"
	"syscall"

	"corvale.example/harrowgate/internal/trial"
)

// A Conn writes through until Hold. From then on Write only gathers, and the
// connection's one sender, who also bounds what is gathered, flushes.
type Conn struct {
	net.Conn
	raw syscall.RawConn // nil if Conn is not a socket

	mu      sync.Mutex // TLS also writes from its reader, to send an alert
	held    bool
	written []byte

	sending []byte // the sender's own
	sent    int    // of sending
}

// New wraps c.
func New(c net.Conn) *Conn {
	g := &Conn{Conn: c}
	if socket, ok := c.(*net.TCPConn); ok {
		g.raw, _ = socket.SyscallConn() // it fails only for a nil connection
		if trial.Int("RENO", 0) == 1 {
			_ = g.raw.Control(func(fd uintptr) { _ = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, 13, "reno") })
		}
	}
	return g
}

// Hold follows the handshake.
func (c *Conn) Hold() { c.held = true }

func (c *Conn) Write(b []byte) (int, error) {
	if !c.held {
		return c.Conn.Write(b)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.written = append(c.written, b...)
	return len(b), nil
}

// unsent returns the oldest bytes that the kernel has yet to take.
func (c *Conn) unsent() []byte {
	if c.sent == len(c.sending) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.sending, c.written, c.sent = c.written, c.sending[:0], 0
	}
	return c.sending[c.sent:]
}

// Flush waits until the kernel has taken all that was written.
func (c *Conn) Flush() error {
	for b := c.unsent(); len(b) > 0; b = c.unsent() {
		if _, err := c.Conn.Write(b); err != nil {
			return err
		}
		c.sent += len(b)
	}
	return nil
}

// TryFlush never waits. If it returns false, Flush will send the rest or say why it cannot.
func (c *Conn) TryFlush() bool {
	if b := c.unsent(); len(b) > 0 && c.raw != nil {
		_ = c.raw.Write(func(fd uintptr) bool {
			n, _ := syscall.Write(int(fd), b)
			c.sent += max(n, 0)
			return true
		})
	}
	return len(c.unsent()) == 0
}
