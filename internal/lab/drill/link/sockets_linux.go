package link

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/client"
)

// Sockets makes TCP connections and UDP sockets that are all polled together, once every Grain.
//
// Go's own poller wakes a thread for each arrival, which costs both ends as much as the message
// does. And once the process is saturated it is run only every 10 ms, for 128 sockets: replies
// then wait while timers do not, until every client gives up on a connection that is alive.
type Sockets struct {
	clock  *Clock
	events [1024]unix.EpollEvent

	mu    sync.Mutex
	epoll int // -1 once closed
	open  map[int32]*socket
}

// NewSockets starts polling. The clock must have its start.
func NewSockets(clock *Clock) (*Sockets, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	s := &Sockets{clock: clock, epoll: epoll, open: map[int32]*socket{}}
	clock.At(0, s.poll)
	return s, nil
}

// Close stops the polling.
func (s *Sockets) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = unix.Close(s.epoll)
	s.epoll = -1
}

func (s *Sockets) poll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.epoll < 0 {
		return
	}
	for n := len(s.events); n == len(s.events); {
		n, _ = unix.EpollWait(s.epoll, s.events[:], 0) // it cannot be interrupted, since it does not wait
		for _, e := range s.events[:max(0, n)] {
			if c := s.open[e.Fd]; c != nil {
				c.wake(e.Events&^unix.EPOLLIN != 0)
			}
		}
	}
	s.clock.At(s.clock.Now()+1, s.poll)
}

// dialerFor spreads connections to loopback over many source addresses. From one address, Linux
// searches all the even ports before it tries an odd one, so beyond some 14,000 connections
// to one edge each further one would take milliseconds.
func dialerFor(addr string) *net.Dialer {
	d := dialer
	if source := sourceFor(addr); source != nil {
		d.LocalAddr = &net.TCPAddr{IP: source}
		d.Control = func(_, _ string, raw syscall.RawConn) error {
			var err error
			// Binding would otherwise claim a port for all destinations.
			controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
			return errors.Join(controlErr, err)
		}
	}
	return &d
}

// sourceFor returns a loopback address at random if addr is one, and otherwise nil.
func sourceFor(addr string) net.IP {
	if to, err := netip.ParseAddrPort(addr); err == nil && to.Addr().IsLoopback() && to.Addr().Is4() {
		return net.IPv4(127, 0, 0, 1+rand.N[byte](64))
	}
	return nil
}

// Listen opens a socket for datagrams to addr and its like.
func (s *Sockets) Listen(addr string) (client.PacketConn, error) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: sourceFor(addr)})
	if err != nil {
		return nil, err
	}
	c, err := s.adopt(conn)
	return packetSocket{c}, err
}

type packetSocket struct{ *socket }

func (c packetSocket) Read(p []byte) (int, error) {
	n, err := c.socket.Read(p)
	c.more = true // a read takes one datagram, however many wait
	return n, err
}

func (c packetSocket) WriteToUDPAddrPort(p []byte, to netip.AddrPort) (int, error) {
	var name unix.Sockaddr
	if to.Addr().Is4() {
		name = &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}
	} else {
		name = &unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(p), unix.Sendto(c.fd, p, 0, name)
}

// Dial connects as a net.Dialer does. The connection has no deadlines.
func (s *Sockets) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := dialerFor(addr).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	c, err := s.adopt(conn)
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (s *Sockets) adopt(conn net.Conn) (*socket, error) {
	// Closing the original takes the socket from Go's poller, and the copy keeps it open.
	defer func() { _ = conn.Close() }()
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &socket{Conn: conn, sockets: s, readable: make(chan struct{}, 1)}
	var dupErr error
	err = raw.Control(func(fd uintptr) { c.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, dupErr); err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.open[int32(c.fd)] = c
	err = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, c.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.fd)})
	s.mu.Unlock()
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

type socket struct {
	net.Conn // closed; it gives the addresses
	sockets  *Sockets
	readable chan struct{}
	ending   atomic.Bool // no further event will come, so reads must not wait
	more     bool        // the last read filled its buffer

	mu sync.Mutex
	fd int // -1 once closed
}

func (c *socket) wake(ending bool) {
	if ending {
		c.ending.Store(true)
	}
	select {
	case c.readable <- struct{}{}:
	default:
	}
}

// call reads or writes. It never blocks, so the scheduler need not hear of it.
func (c *socket) call(trap uintptr, p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 {
		return 0, net.ErrClosed
	}
	n, _, errno := unix.RawSyscall(trap, uintptr(c.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p))) //nolint:gosec // The kernel keeps no pointer.
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (c *socket) Read(p []byte) (int, error) {
	for {
		if !c.more && !c.ending.Load() {
			<-c.readable
		}
		n, err := c.call(unix.SYS_READ, p)
		c.more = n == len(p)
		switch {
		case n == 0 && err == nil && len(p) > 0:
			return 0, io.EOF
		case !errors.Is(err, unix.EAGAIN):
			return n, err
		}
	}
}

func (c *socket) Write(p []byte) (written int, err error) {
	for written < len(p) {
		n, err := c.call(unix.SYS_WRITE, p[written:])
		if written += n; errors.Is(err, unix.EAGAIN) {
			time.Sleep(Grain)
		} else if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (c *socket) Close() error {
	c.mu.Lock()
	fd := c.fd
	c.fd = -1
	c.mu.Unlock()
	if fd < 0 {
		return nil
	}
	c.sockets.mu.Lock()
	delete(c.sockets.open, int32(fd))
	c.sockets.mu.Unlock()
	c.wake(true)
	return unix.Close(fd)
}
