package link

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/client"
	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/base/nowait"
	"corvale.example/harrowgate/internal/base/segment"
	"corvale.example/harrowgate/internal/proto/seal"
)

// Sockets makes TCP connections and UDP sockets that are all polled together, once every Grain.
//
// Go's own poller wakes a thread for each arrival, which costs both ends as much as the message
// does. And once the process is saturated it is run only every 10 ms, for 128 sockets: replies
// then wait while timers do not, until every client gives up on a connection that is alive.
type Sockets struct {
	clock  *Clock
	poller *descriptor.Poller[polled]
	again  func() // poll, made once
	polls  int64
	buffer [seal.MaxDatagram]byte
}

// A polled socket takes its events on the clock's goroutine.
type polled interface{ ready(events uint32) }

// A poll takes at most so many events at a time, and so many times in one Grain.
const (
	eventsPerWait = 1024
	waitsPerPoll  = 16
)

// NewSockets starts polling. The clock must have its start.
func NewSockets(clock *Clock) (*Sockets, error) {
	poller, err := descriptor.NewPoller[polled](eventsPerWait)
	if err != nil {
		return nil, err
	}
	s := &Sockets{clock: clock, poller: poller}
	s.again = s.poll
	clock.At(0, s.again)
	return s, nil
}

// Close stops the polling.
func (s *Sockets) Close() { s.poller.Close() }

func (s *Sockets) poll() {
	began := s.clock.Now()
	s.polls++
	for range waitsPerPoll {
		events, err := s.poller.Wait(0)
		if err != nil {
			return // closed
		}
		for _, e := range events {
			e.Owner.ready(e.Events)
		}
		if len(events) < eventsPerWait {
			break
		}
	}
	s.clock.At(began+1, s.again)
}

// dialerFor spreads connections to loopback over many source addresses. From one address, Linux
// searches all the even ports before it tries an odd one, so beyond some 14,000 connections
// to one edge each further one would take milliseconds.
func dialerFor(addr string) *net.Dialer {
	d := dialer
	d.Control = func(_, _ string, raw syscall.RawConn) error { return segment.DelayAcks(raw) } // as the client's own dialer does
	if source := sourceFor(addr); source != nil {
		d.LocalAddr = &net.TCPAddr{IP: source}
		d.Control = func(_, _ string, raw syscall.RawConn) error {
			var err error
			// Binding would otherwise claim a port for all destinations.
			controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
			return errors.Join(controlErr, err, segment.DelayAcks(raw))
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

// Listen opens a socket for datagrams to addr and its like. It needs no goroutine: receive
// is called on the clock's.
func (s *Sockets) Listen(addr string, receive func(datagram []byte)) (client.PacketConn, error) {
	return s.listen(addr, receive, false)
}

// Share is Listen for a socket that many gateways use.
func (s *Sockets) Share(addr string, receive func(datagram []byte)) (client.PacketConn, error) {
	return s.listen(addr, receive, true)
}

func (s *Sockets) listen(addr string, receive func(datagram []byte), shared bool) (client.PacketConn, error) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: sourceFor(addr)})
	if err != nil {
		return nil, err
	}
	if shared {
		enlarge(conn)
	}
	c := &packetSocket{sockets: s, receive: receive, shared: shared}
	if c.Socket, err = descriptor.Take(conn); err != nil {
		return nil, err
	}
	// It is reported for as long as it has input, which saves the read that would find it empty.
	if err := s.poller.Watch(c.Socket, unix.EPOLLIN, c); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

type packetSocket struct {
	*descriptor.Socket
	sockets *Sockets
	receive func(datagram []byte)
	shared  bool
	polled  int64 // the number of the last poll that found input
}

func (c *packetSocket) ready(uint32) {
	// Input in two polls in a row may be a queue, which is then emptied.
	s := c.sockets
	queued := c.shared || c.polled == s.polls-1
	for c.polled = s.polls; ; {
		n, err := c.Receive(s.buffer[:])
		if err == nil {
			c.receive(s.buffer[:n])
		}
		if err != nil || !queued {
			return
		}
	}
}

func (c *packetSocket) Close() error {
	c.sockets.poller.Forget(c.Socket)
	return c.Socket.Close()
}

// Dial connects as a net.Dialer does. The connection has no deadlines.
func (s *Sockets) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := dialerFor(addr).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	c := &socket{Conn: conn, sockets: s, readable: make(chan struct{}, 1)}
	if c.raw, err = descriptor.Take(conn.(*net.TCPConn)); err != nil {
		return nil, err
	}
	if err := s.poller.Watch(c.raw, unix.EPOLLIN|unix.EPOLLRDHUP|unix.EPOLLET, c); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

type socket struct {
	net.Conn // closed; it gives the addresses
	raw      *descriptor.Socket
	sockets  *Sockets
	readable chan struct{}
	ending   atomic.Bool // no further event will come, so reads must not wait
	more     bool        // the last read filled its buffer
}

func (c *socket) ready(events uint32) {
	if events != unix.EPOLLIN {
		c.ending.Store(true)
	}
	nowait.Send(c.readable)
}

func (c *socket) Read(p []byte) (int, error) {
	for {
		if !c.more && !c.ending.Load() {
			<-c.readable
		}
		n, err := c.raw.Receive(p)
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
	for {
		n, err := c.raw.Send(p[written:])
		written += n
		if err != nil || written == len(p) {
			return written, err
		}
		time.Sleep(Grain)
	}
}

func (c *socket) Close() error {
	defer c.ready(unix.EPOLLHUP)
	c.sockets.poller.Forget(c.raw)
	return c.raw.Close()
}
