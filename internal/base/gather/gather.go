// Package gather lies under the TLS between nodes, so that their traffic takes few system calls and large packets.
package gather

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"corvale.example/harrowgate/internal/base/acked"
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
	// Patience, if set, is how long the peer may take no bytes before Flush gives up. That can take twice as long to notice.
	Patience time.Duration

	options  syscall.RawConn // for setting those, even under a drill's faults; it may be nil
	raw      syscall.RawConn // nil unless Conn is plain TCP
	receiver *receiver       // likewise
	in       *bufio.Reader   // nil until ReadAhead

	silence  time.Duration // see LimitSilence
	extended time.Time     // when the deadline for reading was last set

	mu        sync.Mutex // TLS also writes from its reader
	gathering bool
	out       []byte
	taken     uint64 // bytes that the peer had acknowledged when Patience last ran out
}

// Gather follows the handshake.
func (s *Socket) Gather() (err error) {
	s.gathering = true
	if socket, ok := s.Conn.(syscall.Conn); ok {
		s.options, err = socket.SyscallConn()
	}
	if _, plain := s.Conn.(*net.TCPConn); plain {
		s.raw, s.receiver = s.options, newReceiver(s.options)
	}
	return err
}

// ReadAhead spends memory on a connection that brings many bytes.
func (s *Socket) ReadAhead() {
	if s.in == nil {
		s.in = bufio.NewReaderSize(network{s}, Size)
	}
}

func (s *Socket) Read(b []byte) (int, error) {
	if s.in != nil {
		return s.in.Read(b)
	}
	return network{s}.Read(b)
}

// LimitSilence makes a read fail once no byte has come for about so long. A large frame on a slow link
// may take any time. Only the reader may call it.
func (s *Socket) LimitSilence(limit time.Duration) { s.silence = limit }

// dozeBytes is less than a new socket's buffer holds, so that waiting for them changes no window.
const dozeBytes = 56 << 10

// Doze has the kernel wake the reader only for tens of kilobytes, or the stream's end. Once that is turned
// off, it wakes the reader for what has come meanwhile. Any goroutine may call it after Gather.
func (s *Socket) Doze(on bool) {
	least := 1
	if on {
		least = dozeBytes
	}
	if s.options != nil {
		_ = s.options.Control(func(fd uintptr) { wakeFor(fd, least) }) // it fails only once the socket is closed
	}
}

// network is a Socket's reads from the kernel.
type network struct{ *Socket }

func (s network) Read(b []byte) (int, error) {
	if s.silence > 0 && time.Since(s.extended).Abs() > s.silence/8 {
		s.extended = time.Now()
		_ = s.SetReadDeadline(s.extended.Add(s.silence)) // if it fails, so does the read
	}
	if s.receiver != nil {
		return s.receiver.Read(b)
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
	if len(s.out) < least || s.tryFlush() {
		return nil
	}
	err := s.send(s.out)
	s.out = s.out[:0]
	return err
}

// send waits for the kernel to take b, for as long as the peer acknowledges some bytes in each Patience.
func (s *Socket) send(b []byte) error {
	if s.Patience == 0 {
		_, err := s.Conn.Write(b)
		return err
	}
	for taken := s.taken; ; taken = s.taken {
		_ = s.SetWriteDeadline(time.Now().Add(s.Patience)) // if it fails, so does the write
		n, err := s.Conn.Write(b)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return cmp.Or(err, s.SetWriteDeadline(time.Time{})) // or it would fail a later TryFlush
		}
		if b = b[n:]; s.raw != nil {
			s.taken = acked.Bytes(s.raw)
		}
		if n == 0 && s.taken == taken {
			return err
		}
	}
}

// TryFlush never waits, and reports whether the kernel took everything. It
// leaves any error for Flush to meet.
func (s *Socket) TryFlush() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tryFlush()
}

// tryFlush needs s.mu.
func (s *Socket) tryFlush() bool {
	if s.raw != nil {
		_ = s.raw.Write(func(fd uintptr) bool {
			if n, _ := sendNow(fd, s.out); n > 0 {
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
