package client

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/trial"
	"corvale.example/harrowgate/internal/wire"
)

// A trial: a few loops read all of a process's connections. It serves only to
// measure: a slow callback stalls other clients, and writes must fit the socket.
var (
	loopCount = trial.Int("LOOPS", 0)
	loops     = sync.OnceValue(func() (epolls []int) {
		for range loopCount {
			epoll, _ := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
			epolls = append(epolls, epoll)
			go loop(epoll)
		}
		return epolls
	})
	polled [1 << 15]atomic.Pointer[polledConn]
)

type polledConn struct {
	net.Conn
	fd       int
	inbox    []byte
	conn     tlsConn
	receiver Receiver
	partial  []byte
}

func (c *polledConn) Read(b []byte) (int, error) {
	if len(c.inbox) == 0 {
		return 0, unix.EAGAIN
	}
	n := copy(b, c.inbox)
	c.inbox = c.inbox[n:]
	return n, nil
}

func (c *polledConn) Write(b []byte) (int, error) {
	if n, _, _ := unix.RawSyscall(unix.SYS_WRITE, uintptr(c.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b))); int(n) != len(b) {
		return 0, io.ErrShortWrite
	}
	return len(b), nil
}

func (c *polledConn) Close() error { return unix.Shutdown(c.fd, unix.SHUT_RDWR) }

func share(conn tlsConn, r Receiver) bool {
	if _, ok := r.(*connection); !ok || loopCount == 0 {
		return false
	}
	c := &polledConn{conn: conn, receiver: r}
	raw, _ := conn.socket.Conn.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(fd uintptr) { c.fd, _ = unix.Dup(int(fd)) })
	_ = conn.socket.Close()
	conn.socket.Conn = c
	polled[c.fd].Store(c)
	return unix.EpollCtl(loops()[c.fd%loopCount], unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(c.fd)}) == nil
}

func loop(epoll int) {
	_ = unix.SetNonblock(epoll, true)
	raw, _ := os.NewFile(uintptr(epoll), "epoll").SyscallConn()
	events, in, out := make([]unix.EpollEvent, 256), make([]byte, 64<<10), make([]byte, 64<<10)
	_ = raw.Read(func(uintptr) bool {
		for {
			count, _ := unix.EpollWait(epoll, events, 0)
			for _, e := range events[:max(count, 0)] {
				polled[e.Fd].Load().turn(in, out)
			}
			if count == 0 {
				return false
			}
		}
	})
}

func (c *polledConn) turn(in, out []byte) {
	got, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(c.fd), uintptr(unsafe.Pointer(&in[0])), uintptr(len(in)))
	if errno != 0 {
		return
	}
	c.inbox = in[:got]
	var err error
	for err == nil {
		var n int
		n, err = c.conn.stream.Read(out)
		rest := append(c.partial, out[:n]...)
		c.partial = rest[:0]
		for {
			frame, after, _ := wire.Split(rest, wire.MaxFrame)
			if frame == nil {
				break
			}
			c.receiver.Frame(frame)
			rest = after
		}
		c.partial = append(c.partial, rest...)
	}
	if got == 0 || !errors.Is(err, unix.EAGAIN) {
		c.receiver.Closed(cmp.Or(err, io.EOF))
	}
}
