//go:build !linux

package polled

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
)

// A rawSocket is a socket that can be written without blocking.
type rawSocket struct {
	tcp *net.TCPConn
	raw syscall.RawConn
}

func newRawSocket(tcp *net.TCPConn) (*rawSocket, error) {
	raw, err := tcp.SyscallConn()
	return &rawSocket{tcp: tcp, raw: raw}, err
}

func (d *rawSocket) read(p []byte) (int, error) { return d.tcp.Read(p) }

// tryWrite writes as much as the kernel takes now.
func (d *rawSocket) tryWrite(p []byte) (n int, err error) {
	if closed := d.raw.Control(func(fd uintptr) { n, err = syscall.Write(int(fd), p) }); closed != nil {
		return 0, closed
	}
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
		return 0, nil
	}
	return max(n, 0), err
}

// writeAll fails if the peer takes nothing for as long as timeout.
func (d *rawSocket) writeAll(p []byte, timeout time.Duration) error {
	for {
		_ = d.tcp.SetWriteDeadline(time.Now().Add(timeout))
		n, err := d.tcp.Write(p)
		p = p[n:]
		if n == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

func (d *rawSocket) acknowledge() {}

// Control is needed only on Linux.
func (d *rawSocket) Control(func(uintptr)) error { return errors.ErrUnsupported }

func (d *rawSocket) acked() uint64 { return 0 }

func (d *rawSocket) close() error { return d.tcp.Close() }
