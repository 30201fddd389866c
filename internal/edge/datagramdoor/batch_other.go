//go:build !linux

package datagramdoor

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/proto/seal"
)

// A socket is one of those that share the door's port.
type socket struct {
	*descriptor.Socket
	buffer  buffer
	batches *ipv4.PacketConn // its batches serve IPv6 too
	// dialled reads from a datagram's control message the address that it was sent
	// to. It is nil unless the socket listens on all addresses.
	dialled func(control []byte) net.IP
}

// newSocket takes conn's descriptor. conn is closed, and gives only the address.
func newSocket(conn *net.UDPConn, raw *descriptor.Socket) (s *socket, err error) {
	taken := takenConn{conn, raw}
	s = &socket{Socket: raw, batches: ipv4.NewPacketConn(taken)}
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
	return s, err
}

// A takenConn has package ipv4 make its system calls on a socket that Go's poller does not watch.
type takenConn struct {
	*net.UDPConn // closed; it gives the address
	raw          *descriptor.Socket
}

func (c takenConn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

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

// send sends messages from first up to end, and returns how many went.
func (s *socket) send(b *batch, first, end int) (int, error) {
	return s.batches.WriteBatch(b.messages[first:end], 0)
}
