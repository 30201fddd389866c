//go:build unix

// Package descriptor takes sockets away from Go's own poller.
//
// That poller wakes a thread for every packet that arrives, and for every
// datagram that leaves. At tens of thousands a second those wake-ups cost more
// than the packets, and whoever sends pays for them.
package descriptor

import (
	"errors"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Socket is a non-blocking socket that nothing watches. It is a
// [syscall.RawConn] whose Read and Write make one try, and return
// [unix.EAGAIN] where another would wait. It is safe for concurrent use.
type Socket struct {
	mu sync.RWMutex // read-held for each use of fd
	fd int          // -1 once closed
}

// Take closes conn, and returns its socket.
func Take(conn interface {
	syscall.Conn
	Close() error
}) (*Socket, error) {
	defer func() { _ = conn.Close() }() // the copy keeps the socket open
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var s Socket
	var dupErr error
	err = raw.Control(func(fd uintptr) { s.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, dupErr); err != nil {
		return nil, err
	}
	return &s, nil
}

// FD returns the descriptor, for a poller that stops using it before Close.
func (s *Socket) FD() int { return s.fd }

// Control implements [syscall.RawConn].
func (s *Socket) Control(f func(fd uintptr)) error {
	return s.Read(func(fd uintptr) bool { f(fd); return true })
}

// Read implements [syscall.RawConn].
func (s *Socket) Read(f func(fd uintptr) (done bool)) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	switch {
	case s.fd < 0:
		return net.ErrClosed
	case !f(uintptr(s.fd)):
		return unix.EAGAIN
	}
	return nil
}

// Write implements [syscall.RawConn].
func (s *Socket) Write(f func(fd uintptr) (done bool)) error { return s.Read(f) }

// Close may be called more than once.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	fd := s.fd
	s.fd = -1
	if fd < 0 {
		return nil
	}
	return unix.Close(fd)
}
