package accept

import (
	"container/list"
	"io"
	"net"
	"sync/atomic"

	"corvale.example/harrowgate/internal/edge/recall"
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
	ends      recall.Ends
	// GoHello says that its hello asked for certificate timestamps, as Go's TLS always does. OpenSSL's and Java's do not.
	GoHello bool

	// Guarded by acceptor.mu.
	holder  *holder
	place   *list.Element
	peer    any    // see Acceptor.Shook
	evict   func() // ends the connection to make room
	listens bool
}

// Divert makes TLS use t in place of the TCP connection, which t takes over. It
// must come before the socket is shared.
func (s *Socket) Divert(t io.ReadWriteCloser) { s.transport, s.closer = t, t }

// Keep is for a door that has taken the connection over, and uses the Socket only to have it counted. Until
// Charge, the socket is among the first to make room: evict is then called, and must close it.
func (s *Socket) Keep(connection io.Closer, evict func()) {
	s.acceptor.mu.Lock()
	s.TCPConn, s.transport, s.closer, s.evict = nil, nil, connection, evict
	s.acceptor.mu.Unlock()
	s.Dismiss()
}

// Charge counts the socket as a credential's. If the edge is full and that
// credential holds the most, evict may be called, and must close the socket.
func (s *Socket) Charge(credential string, evict func()) {
	a := s.acceptor
	a.mu.Lock()
	defer a.mu.Unlock()
	s.evict = evict
	if !s.closed.Load() {
		a.parties.move(s, a.parties.holderOf(party{credential: credential}))
	}
}

// Dismiss says, after Charge, that the socket stays open only so that its client
// can learn why it must go. Such sockets are the first to make room.
func (s *Socket) Dismiss() {
	a := s.acceptor
	a.mu.Lock()
	defer a.mu.Unlock()
	if !s.closed.Load() {
		a.parties.move(s, &a.parties.dismissed)
	}
}

// Listens says that the client may wait in silence, so that it must be told if the edge restarts. It may be repeated.
func (s *Socket) Listens() {
	a := s.acceptor
	a.mu.Lock()
	defer a.mu.Unlock()
	if !s.listens && !s.closed.Load() && a.Listeners != nil {
		s.listens = true
		a.Listeners.Connected(s.ends)
	}
}

func (s *Socket) Read(p []byte) (int, error) { return s.transport.Read(p) }

func (s *Socket) Write(p []byte) (int, error) { return s.transport.Write(p) }

// Close may be repeated.
func (s *Socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	a := s.acceptor
	a.mu.Lock()
	a.parties.move(s, nil)
	if s.listens {
		a.Listeners.Closed(s.ends)
	}
	a.mu.Unlock()
	defer a.sockets.Add(-1)
	return s.closer.Close()
}

// Peers returns what Shook gave for each connection that is open.
func (a *Acceptor) Peers() []any {
	peers := make([]any, 0, a.sockets.Load())
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, h := range a.parties.holders {
		for e := h.sockets.Front(); e != nil; e = e.Next() {
			if peer := e.Value.(*Socket).peer; peer != nil {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}
