package streamdoor

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/nowait"
)

// errDrained ends a turn of reading. crypto/tls takes it as temporary, and
// keeps the part of a record that it has.
var errDrained error = unix.EAGAIN

// A descriptor is a socket that Go's own poller no longer watches. That poller
// would wake a thread for every packet, which costs more than the request.
type descriptor struct {
	fd int

	mu     sync.RWMutex // read-held for each use of fd
	closed bool

	// inbox is what the poller has read and TLS has yet to take.
	inbox []byte
	// writable is set while writeAll waits for room.
	writable atomic.Pointer[chan struct{}]
}

func newDescriptor(tcp *net.TCPConn) (*descriptor, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	var d descriptor
	var dupErr error
	err = raw.Control(func(fd uintptr) { d.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, dupErr); err != nil {
		return nil, err
	}
	_ = tcp.Close()
	return &d, nil
}

func (d *descriptor) read(p []byte) (int, error) {
	if len(d.inbox) == 0 {
		return 0, errDrained
	}
	n := copy(p, d.inbox)
	d.inbox = d.inbox[n:]
	return n, nil
}

// fill reads what has arrived into buffer, as the inbox. It returns 0 and no
// error at the end of the stream.
func (d *descriptor) fill(buffer []byte) (int, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.closed {
		return 0, net.ErrClosed
	}
	n, err := d.move(unix.SYS_RECVFROM, buffer, 0)
	d.inbox = buffer[:n]
	return n, err
}

// tryWrite writes as much as the kernel takes now.
func (d *descriptor) tryWrite(p []byte) (int, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.closed {
		return 0, net.ErrClosed
	}
	n, err := d.move(unix.SYS_SENDTO, p, unix.MSG_NOSIGNAL)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return n, err
}

// acknowledge has TCP acknowledge what has arrived, when no answer will do so.
// Left to its timer, Linux would conclude that this peer gets no answers, and
// spend a packet of its own on acknowledging the next request too.
func (d *descriptor) acknowledge() {
	const nowAndThenDelay = 2
	d.mu.RLock()
	defer d.mu.RUnlock()
	if !d.closed {
		_ = unix.SetsockoptInt(d.fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, nowAndThenDelay)
	}
}

// move receives or sends. That cannot block, so it is kept from Go's scheduler,
// which would take a slow call for a blocked one and wake another thread.
func (d *descriptor) move(call uintptr, p []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(d.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// writeAll fails if the peer takes nothing for as long as timeout.
func (d *descriptor) writeAll(p []byte, timeout time.Duration) error {
	writable := make(chan struct{}, 1)
	d.writable.Store(&writable)
	defer d.writable.Store(nil)
	expired := time.NewTimer(timeout)
	defer expired.Stop()
	for {
		n, err := d.tryWrite(p)
		if p = p[n:]; err != nil || len(p) == 0 {
			return err
		}
		if n > 0 {
			expired.Reset(timeout)
		}
		select {
		case <-writable:
		case <-expired.C:
			return os.ErrDeadlineExceeded
		}
	}
}

func (d *descriptor) wakeWriter() {
	if writable := d.writable.Load(); writable != nil {
		nowait.Send(*writable)
	}
}

// watch adds the descriptor to an epoll set, or has the set report it afresh.
func (d *descriptor) watch(epoll, operation int) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.closed {
		return net.ErrClosed
	}
	return unix.EpollCtl(epoll, operation, d.fd, &unix.EpollEvent{
		Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(d.fd), //nolint:gosec // A descriptor.
	})
}

func (d *descriptor) close() error {
	defer d.wakeWriter()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	return unix.Close(d.fd)
}
