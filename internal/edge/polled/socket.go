package polled

import (
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/spare"
	"corvale.example/harrowgate/internal/edge/accept"
)

const (
	// maxAnswerBacklog is how many bytes of answers a peer may leave unread,
	// beyond the kernel's buffers, before it is disconnected.
	maxAnswerBacklog = 16 << 10
	// maxPageBacklog is the most that AllowPage adds to that.
	maxPageBacklog = 4 << 20
	// writeTimeout is how long a peer may take none of a backlog.
	writeTimeout = 60 * time.Second
	// largeWrite is the least of a large write that goes to the kernel at once.
	largeWrite = 128 << 10
)

// backlogs holds the buffers of large writes.
var backlogs spare.Buffers

// ErrSlowReader is the error of a write beyond the limit of the backlog.
var ErrSlowReader = errors.New("the peer does not read its answers")

// A Socket is the TCP connection under a TLS connection. Its Write
// never blocks: what the kernel will not take waits in a bounded backlog
// that a goroutine of its own drains. So whoever has an answer can write it,
// and a stalled peer delays no other.
type Socket struct {
	tls     *tls.Conn
	polling polling
	raw     *rawSocket
	failed  func()
	closed  atomic.Bool

	mu        sync.Mutex
	backlog   []byte
	allowance int           // backlog permitted beyond maxAnswerBacklog, for records
	pages     int           // the same, for pages of a list
	drained   chan struct{} // non-nil while a backlog drains; closed when it is gone
	filled    chan struct{} // non-nil while a large write fills the backlog; signalled as it does
}

// Take takes over the socket of a connection whose handshake is done. failed is called
// if a backlog cannot be written, and closes the socket.
func Take(conn *tls.Conn, accepted *accept.Socket, failed func()) (*Socket, error) {
	raw, err := newRawSocket(accepted.TCPConn)
	if err != nil {
		return nil, err
	}
	s := &Socket{tls: conn, raw: raw, failed: failed}
	accepted.Divert(s)
	return s, nil
}

// Acknowledge has TCP acknowledge what has arrived, when no answer will do so.
func (s *Socket) Acknowledge() { s.raw.acknowledge() }

// Acked returns how many bytes the peer has acknowledged.
func (s *Socket) Acked() uint64 { return s.raw.acked() }

// Control implements acked.Socket.
func (s *Socket) Control(f func(fd uintptr)) error { return s.raw.Control(f) }

// Backlogged reports whether some of what was written still waits for the kernel.
func (s *Socket) Backlogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.drained != nil
}

func (s *Socket) Read(p []byte) (int, error) { return s.raw.read(p) }

func (s *Socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if s.drained == nil {
		n, err := s.raw.tryWrite(p)
		if err != nil || n == len(p) {
			return n, err
		}
		rest, s.drained = p[n:], make(chan struct{})
		go s.drain(nil)
	}
	if len(s.backlog)+len(rest) > maxAnswerBacklog+s.allowance+s.pages {
		return 0, ErrSlowReader
	}
	s.backlog = append(s.backlog, rest...)
	if len(s.backlog) >= largeWrite {
		nowait.Send(s.filled)
	}
	return len(p), nil
}

// drain ends when the backlog is empty or the socket is closed. If filled is not
// nil, it waits for more until that is closed.
func (s *Socket) drain(filled <-chan struct{}) {
	for {
		if filled != nil {
			if _, open := <-filled; !open {
				filled = nil
			}
		}
		s.mu.Lock()
		chunk := s.backlog
		if filled == nil && (len(chunk) == 0 || s.closed.Load()) {
			close(s.drained)
			s.backlog, s.drained = nil, nil
			s.mu.Unlock()
			return
		}
		s.mu.Unlock()

		if len(chunk) > 0 && s.raw.writeAll(chunk, writeTimeout) != nil {
			s.failed()
			_ = s.Close()
		}
		s.mu.Lock()
		s.backlog = s.backlog[len(chunk):]
		s.mu.Unlock()
	}
}

// AllowPage raises the backlog's limit for an answer of about size bytes, whose writer cannot wait as WriteLarge does.
func (s *Socket) AllowPage(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pages = min(s.pages+size+size/32, maxPageBacklog)
}

// WriteLarge lets write add about size bytes to the backlog, and then waits
// until the kernel has taken them. Handing bytes to the kernel takes as long as
// encrypting them, so for many bytes the backlog's goroutine does it meanwhile.
func (s *Socket) WriteLarge(size int, write func() error) error {
	size += size/32 + 1024 // TLS record headers and tags
	s.mu.Lock()
	s.allowance += size
	ahead := size >= 2*largeWrite && s.drained == nil
	if ahead {
		buffer := backlogs.Get()
		defer backlogs.Put(buffer)
		*buffer = spare.Grow(*buffer, size)
		s.backlog, s.drained, s.filled = *buffer, make(chan struct{}), make(chan struct{}, 1)
		go s.drain(s.filled)
	}
	s.mu.Unlock()

	err := write()

	s.mu.Lock()
	if ahead {
		close(s.filled)
		s.filled = nil
	}
	drained := s.drained
	s.mu.Unlock()
	if drained != nil && (err == nil || ahead) {
		<-drained
	}
	s.mu.Lock()
	s.allowance -= size
	s.mu.Unlock()
	return err
}

// Close may be repeated.
func (s *Socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	return s.raw.close()
}
