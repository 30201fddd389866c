package replicaserver

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"syscall"
)

const (
	// socketSize is about the most that one system call moves.
	socketSize = 256 << 10
	// maxGathered is more than a sender leaves unflushed. Only a peer that has
	// TLS answer it again and again can reach it.
	maxGathered = 4 * socketSize
)

var errGathered = errors.New("too many bytes wait to be sent")

// A socket lies under TLS, which would make a system call for every record, and
// would wait for the network. After the handshake, Write only gathers.
type socket struct {
	net.Conn
	raw syscall.RawConn // nil unless Conn is plain TCP
	in  *bufio.Reader   // nil until readAhead

	mu        sync.Mutex // TLS also writes from its reader
	gathering bool
	out       []byte
}

// gather follows the handshake.
func (s *socket) gather() (err error) {
	s.gathering = true
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		s.raw, err = tcp.SyscallConn()
	}
	return err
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
	if !s.gathering {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.out)+len(b) > maxGathered {
		return 0, errGathered
	}
	s.out = append(s.out, b...)
	return len(b), nil
}

// flush waits until the kernel has taken what is gathered, if that is at least so many bytes.
func (s *socket) flush(least int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.out) < least {
		return nil
	}
	_, err := s.Conn.Write(s.out)
	s.out = s.out[:0]
	return err
}

// tryFlush never waits, and reports whether the kernel took everything. It
// leaves any error for flush to meet.
func (s *socket) tryFlush() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raw != nil {
		_ = s.raw.Write(func(fd uintptr) bool {
			if n, _ := syscall.Write(int(fd), s.out); n > 0 {
				s.out = append(s.out[:0], s.out[n:]...)
			}
			return true
		})
	}
	return len(s.out) == 0
}
