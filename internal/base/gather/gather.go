// Package gather lies under the TLS between nodes, so that their traffic takes few system calls and large packets.
package gather

import (
	"bufio"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
)

const (
	// Size is about the most that one system call moves.
	Size = 256 << 10
	// maxGathered is more than a sender leaves unflushed. Only a peer that has
	// TLS answer it again and again can reach it.
	maxGathered = 4 * Size
)

var errGathered = errors.New("too many bytes wait to be sent")

// A Socket lies under TLS, which would make a system call for every record, and
// would wait for the network. After the handshake, Write only gathers.
type Socket struct {
	net.Conn
	raw syscall.RawConn // nil unless Conn is plain TCP
	in  *bufio.Reader   // nil until ReadAhead

	mu        sync.Mutex // TLS also writes from its reader
	gathering bool
	out       []byte
}

// Gather follows the handshake.
func (s *Socket) Gather() (err error) {
	s.gathering = true
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		s.raw, err = tcp.SyscallConn()
	}
	return err
}

// ReadAhead spends memory on a connection that brings many bytes.
func (s *Socket) ReadAhead() {
	if s.in == nil {
		s.in = bufio.NewReaderSize(s.Conn, Size)
	}
}

func (s *Socket) Read(b []byte) (int, error) {
	if s.in != nil {
		return s.in.Read(b)
	}
	return s.Conn.Read(b)
}

func (s *Socket) Write(b []byte) (int, error) {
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

// Flush waits until the kernel has taken what is gathered, if that is at least so many bytes.
func (s *Socket) Flush(least int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.out) < least {
		return nil
	}
	_, err := s.Conn.Write(s.out)
	s.out = s.out[:0]
	return err
}

// TryFlush never waits, and reports whether the kernel took everything. It
// leaves any error for Flush to meet.
func (s *Socket) TryFlush() bool {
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

// Send writes through the TLS connection that lies on the socket, and waits until the kernel has taken it all.
func (s *Socket) Send(secure io.Writer, parts ...[]byte) error {
	for _, part := range parts {
		for piece := range slices.Chunk(part, Size) {
			if _, err := secure.Write(piece); err != nil {
				return err
			}
			if err := s.Flush(Size); err != nil {
				return err
			}
		}
	}
	return s.Flush(1)
}
