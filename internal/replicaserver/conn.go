package replicaserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"corvale.example/harrowgate/internal/pki"
)

const (
	handshakeTimeout = 2 * time.Second
	// writeTimeout is how long the other end may leave a write unread.
	writeTimeout = 10 * time.Second

	recordSize = 16 << 10  // the most that one TLS record holds
	socketSize = 256 << 10 // the most that one system call moves
)

// A conn is an authenticated connection. It has one reader and one sender.
type conn struct {
	tls    *tls.Conn
	socket *socket
	peer   pki.Identity
	plain  *bufio.Writer // gathers small parts into one record
}

// secure runs the handshake on raw; side is tls.Client or tls.Server. It closes
// raw if that fails.
func secure(ctx context.Context, raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	c := &conn{socket: &socket{Conn: raw}}
	c.tls = side(c.socket, config)
	err := c.tls.HandshakeContext(ctx)
	if err == nil {
		c.peer, err = pki.PeerIdentity(c.tls.ConnectionState())
	}
	if err != nil {
		c.close()
		return nil, err
	}
	c.plain = bufio.NewWriterSize(c.tls, recordSize)
	return c, nil
}

func (c *conn) Read(b []byte) (int, error) { return c.tls.Read(b) }

// send writes the parts with as few system calls as their size allows.
func (c *conn) send(parts ...[]byte) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	c.socket.cork()
	for _, p := range parts {
		if _, err := c.plain.Write(p); err != nil {
			return err
		}
	}
	if err := c.plain.Flush(); err != nil {
		return err
	}
	return c.socket.uncork()
}

// close closes the socket itself, since TLS's goodbye could wait for a stalled peer.
func (c *conn) close() { _ = c.socket.Close() }

// A socket lies under TLS, which would make a system call for every record.
type socket struct {
	net.Conn
	in *bufio.Reader // nil until readAhead

	mu     sync.Mutex // TLS also writes from its reader, to send an alert
	corked bool
	out    []byte
}

// readAhead spends memory on a connection that brings many bytes.
func (s *socket) readAhead() {
	if s.in == nil {
		s.in = bufio.NewReaderSize(s.Conn, socketSize)
	}
}

func (s *socket) Read(b []byte) (int, error) {
	if s.in != nil {
		return s.in.Read(b)
	}
	return s.Conn.Read(b)
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = append(s.out, b...)
	if s.corked && len(s.out) < socketSize {
		return len(b), nil
	}
	return len(b), s.flush()
}

func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = false
	return s.flush()
}

func (s *socket) flush() error {
	if len(s.out) == 0 {
		return nil
	}
	_, err := s.Conn.Write(s.out)
	s.out = s.out[:0]
	return err
}

// duplex writes out to c while read runs, and returns the first failure of either.
func duplex(c *conn, out *outbox, read func() error) error {
	done, written := make(chan struct{}), make(chan error, 1)
	go func() {
		written <- out.drain(c, done)
		c.close()
	}()
	err := read()
	select {
	case err = <-written:
	default:
		close(done)
		c.close()
		<-written
	}
	return err
}
