//go:build !linux

package streamdoor

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
)

// A descriptor is a socket that can be written without blocking.
type descriptor struct {
	tcp *net.TCPConn
	raw syscall.RawConn
}

func newDescriptor(tcp *net.TCPConn) (*descriptor, error) {
	raw, err := tcp.SyscallConn()
	return &descriptor{tcp: tcp, raw: raw}, err
}

func (d *descriptor) read(p []byte) (int, error) { return d.tcp.Read(p) }

// tryWrite writes as much as the kernel takes now.
func (d *descriptor) tryWrite(p []byte) (n int, err error) {
	if closed := d.raw.Control(func(fd uintptr) { n, err = syscall.Write(int(fd), p) }); closed != nil {
		return 0, closed
	}
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
		return 0, nil
	}
	return max(n, 0), err
}

// writeAll fails if the peer takes nothing for as long as timeout.
func (d *descriptor) writeAll(p []byte, timeout time.Duration) error {
	for {
		_ = d.tcp.SetWriteDeadline(time.Now().Add(timeout))
		n, err := d.tcp.Write(p)
		if p = p[n:]; n == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

func (d *descriptor) acknowledge() {}

func (d *descriptor) close() error { return d.tcp.Close() }
