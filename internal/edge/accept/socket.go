package accept

import (
	"io"
	"net"
	"sync/atomic"
)

// A Socket is the TCP connection under a client's TLS connection. It counts
// against the acceptor's limit until it is closed.
type Socket struct {
	*net.TCPConn
	acceptor *Acceptor
	closed   atomic.Bool
	// transport is the handshake, then the TCP connection or what a door put in its place.
	transport io.ReadWriter
	closer    io.Closer
}

func (a *Acceptor) newSocket(tcp *net.TCPConn) *Socket {
	a.sockets.Add(1)
	return &Socket{TCPConn: tcp, acceptor: a, transport: tcp, closer: tcp}
}

// Divert makes TLS use t in place of the TCP connection, which t takes over. It
// must come before the socket is shared.
func (s *Socket) Divert(t io.ReadWriteCloser) { s.transport, s.closer = t, t }

func (s *Socket) Read(p []byte) (int, error) { return s.transport.Read(p) }

func (s *Socket) Write(p []byte) (int, error) { return s.transport.Write(p) }

// Close may be repeated.
func (s *Socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	defer s.acceptor.sockets.Add(-1)
	return s.closer.Close()
}
