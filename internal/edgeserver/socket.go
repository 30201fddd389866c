package edgeserver

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxAnswerBacklog is how many bytes of answers a peer may leave unread,
	// beyond the kernel's buffers, before it is disconnected.
	maxAnswerBacklog = 16 << 10
	// writeTimeout is how long a peer may take over a backlog.
	writeTimeout = 60 * time.Second
)

var errSlowReader = errors.New("the peer does not read its answers")

// A socket is the TCP connection under a TLS connection. Once detached, its
// Write never blocks: what the kernel will not take waits in a bounded backlog
// that a goroutine of its own drains. So a few writers can serve every
// connection, and a stalled peer delays none of the others.
type socket struct {
	*net.TCPConn
	raw       syscall.RawConn
	open      *atomic.Int64 // the door's count of sockets
	closed    atomic.Bool
	handshake *handshake // set only until the handshake ends
	// failed, if set, detaches the socket. It is called when a backlog cannot
	// be written, and closes the socket.
	failed func()

	mu        sync.Mutex
	backlog   []byte
	allowance int           // backlog permitted beyond maxAnswerBacklog, for records
	drained   chan struct{} // non-nil while a backlog drains; closed when it is gone
	attempt   writeAttempt
	tryWrite  func(fd uintptr) bool // attempt.try, bound once so that a write allocates nothing
}

type writeAttempt struct {
	rest []byte
	err  error
}

func (a *writeAttempt) try(fd uintptr) bool {
	n, err := syscall.Write(int(fd), a.rest)
	switch {
	case err == nil:
		a.rest = a.rest[n:]
	case !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR):
		a.err = err
	}
	return true
}

func newSocket(tcp *net.TCPConn, open *atomic.Int64) (*socket, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	open.Add(1)
	s := &socket{TCPConn: tcp, raw: raw, open: open}
	s.tryWrite = s.attempt.try
	return s, nil
}

func (s *socket) Read(p []byte) (int, error) {
	if s.handshake != nil {
		return s.handshake.read(p)
	}
	return s.TCPConn.Read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	if s.failed == nil {
		if s.handshake != nil {
			s.handshake.yield()
		}
		return s.TCPConn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if s.drained == nil {
		s.attempt = writeAttempt{rest: p}
		err := errors.Join(s.raw.Write(s.tryWrite), s.attempt.err)
		rest, s.attempt = s.attempt.rest, writeAttempt{}
		if err != nil {
			return 0, err
		}
		if len(rest) == 0 {
			return len(p), nil
		}
		s.drained = make(chan struct{})
		go s.drain()
	}
	if len(s.backlog)+len(rest) > maxAnswerBacklog+s.allowance {
		return 0, errSlowReader
	}
	s.backlog = append(s.backlog, rest...)
	return len(p), nil
}

// drain ends when the backlog is empty or the socket is closed.
func (s *socket) drain() {
	for {
		s.mu.Lock()
		chunk := s.backlog
		if len(chunk) == 0 || s.closed.Load() {
			_ = s.SetWriteDeadline(time.Time{})
			close(s.drained)
			s.backlog, s.drained = nil, nil
			s.mu.Unlock()
			return
		}
		s.mu.Unlock()

		_ = s.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := s.TCPConn.Write(chunk); err != nil {
			s.failed()
		}
		s.mu.Lock()
		s.backlog = s.backlog[len(chunk):]
		s.mu.Unlock()
	}
}

// writeLarge lets write add about size bytes to the backlog, and then waits
// until the kernel has taken them.
func (s *socket) writeLarge(size int, write func() error) error {
	size += size/32 + 1024 // TLS record headers and tags
	s.mu.Lock()
	s.allowance += size
	s.mu.Unlock()

	err := write()

	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained != nil && err == nil {
		<-drained
	}
	s.mu.Lock()
	s.allowance -= size
	s.mu.Unlock()
	return err
}

func (s *socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	s.open.Add(-1)
	return s.TCPConn.Close()
}
