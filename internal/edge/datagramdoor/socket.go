package datagramdoor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/proto/seal"
)

const (
	// The kernel shares the gateways among up to maxSockets sockets, each with its own
	// buffer: one for every processorsPerSocket processors.
	maxSockets          = 8
	processorsPerSocket = 2
	// socketBuffer holds a burst of some thousands of datagrams. Linux grants no
	// more than net.core.rmem_max and wmem_max.
	socketBuffer = 4 << 20
	roomWait     = 20 * time.Millisecond
	// controlSize is room for the address that a datagram was sent to.
	controlSize = 64
)

// A socket is one of those that share the door's port.
type socket struct {
	*descriptor.Socket
	batches *ipv4.PacketConn // its batches serve IPv6 too
	// dialled reads from a datagram's control message the address that it was sent
	// to. It is nil unless the socket listens on all addresses.
	dialled func(control []byte) net.IP
}

// Listen opens the door at a UDP address. It comes before any other use of the door.
func (d *Door) Listen(ctx context.Context, address string) error {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return errors.Join(controlErr, err)
	}}
	for range min(max(1, runtime.GOMAXPROCS(0)/processorsPerSocket), maxSockets) {
		conn, err := config.ListenPacket(ctx, "udp", address)
		if err == nil {
			err = d.adopt(conn.(*net.UDPConn))
		}
		if err != nil {
			d.Close()
			d.sockets = nil
			return fmt.Errorf("datagram listener: %w", err)
		}
	}
	return nil
}

func (d *Door) adopt(conn *net.UDPConn) error {
	err := errors.Join(conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer))
	raw, takeErr := descriptor.Take(conn)
	if takeErr != nil {
		return takeErr
	}
	taken := takenConn{conn, raw}
	s := &socket{Socket: raw, batches: ipv4.NewPacketConn(taken)}
	if d.sockets = append(d.sockets, s); err != nil {
		return err
	}
	switch own := conn.LocalAddr().(*net.UDPAddr).IP; {
	case !own.IsUnspecified():
	case own.To4() != nil:
		err, s.dialled = s.batches.SetControlMessage(ipv4.FlagDst, true), func(control []byte) net.IP {
			var m ipv4.ControlMessage
			_ = m.Parse(control) // without the address, the kernel chooses one
			return m.Dst
		}
	default:
		err, s.dialled = ipv6.NewPacketConn(taken).SetControlMessage(ipv6.FlagDst, true), func(control []byte) net.IP {
			var m ipv6.ControlMessage
			_ = m.Parse(control) // likewise
			return m.Dst
		}
	}
	return err
}

// A takenConn has package ipv4 make its system calls on a socket that Go's poller does not watch.
type takenConn struct {
	*net.UDPConn // closed; it gives the address
	raw          *descriptor.Socket
}

func (c takenConn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// Close closes the sockets.
func (d *Door) Close() {
	for _, s := range d.sockets {
		_ = s.Close() // a datagram socket has nothing to flush
	}
}

// A batch is the memory for one system call's datagrams.
type batch struct {
	messages [batchSize]ipv4.Message
	slots    [batchSize]struct {
		data    [seal.MaxDatagram + 1]byte // the extra byte shows that one is too long
		control [controlSize]byte
		buffers [1][]byte
		ip      [16]byte
		addr    net.UDPAddr
	}
}

func newBatch() *batch {
	b := new(batch)
	for i := range b.slots {
		slot := &b.slots[i]
		slot.buffers[0] = slot.data[:]
		b.messages[i] = ipv4.Message{Buffers: slot.buffers[:], OOB: slot.control[:]}
	}
	return b
}

func (b *batch) buffer(i int) []byte { return b.slots[i].data[:] }

// address makes datagram the batch's message i. A reply leaves from the address
// that was dialled, or the gateway's firewall would not know it.
func (b *batch) address(i int, datagram []byte, route datagrams.Route) {
	slot, m, to := &b.slots[i], &b.messages[i], route.Gateway
	slot.buffers[0], slot.ip = datagram, to.Addr().As16()
	slot.addr = net.UDPAddr{IP: slot.ip[:], Port: int(to.Port()), Zone: to.Addr().Zone()}
	m.Addr, m.OOB = &slot.addr, nil
	switch from := route.Edge.Unmap(); {
	case from.Is4():
		m.OOB = (&ipv4.ControlMessage{Src: from.AsSlice()}).Marshal()
	case from.Is6():
		m.OOB = (&ipv6.ControlMessage{Src: from.AsSlice()}).Marshal()
	}
}

// receive reads the datagrams that have arrived into b, from message first on. With none it returns unix.EAGAIN.
func (s *socket) receive(b *batch, first int) (count int, err error) {
	return s.batches.ReadBatch(b.messages[first:], 0)
}

func (s *socket) arrival(b *batch, i int) (datagram []byte, route datagrams.Route) {
	m := &b.messages[i]
	from, _ := m.Addr.(*net.UDPAddr)
	route.Gateway = from.AddrPort()
	if s.dialled != nil {
		route.Edge, _ = netip.AddrFromSlice(s.dialled(m.OOB[:m.NN]))
	}
	return b.buffer(i)[:m.N], route
}

// transmit sends the first count messages. One that cannot be sent is skipped:
// its address is whatever a stranger wrote.
func (s *socket) transmit(b *batch, count int) (lastErr error) {
	for left := b.messages[:count]; len(left) > 0; {
		sent, err := s.batches.WriteBatch(left, 0)
		switch {
		case errors.Is(err, unix.EAGAIN) && s.awaitRoom():
			sent = 0
		case err != nil:
			sent, lastErr = 1, err
		}
		left = left[sent:]
	}
	return lastErr
}

// awaitRoom reports whether a full buffer has drained in time for a reply to be of use.
func (s *socket) awaitRoom() (room bool) {
	_ = s.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, int(roomWait/time.Millisecond))
		room = ready > 0
	})
	return room
}
