package datagramdoor

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/edge/datagrams"
	"corvale.example/harrowgate/internal/proto/seal"
)

// This file makes the system calls itself. Package ipv4 allocates for each datagram, and tells
// Go's scheduler that its calls may block. They never do, but one that sends a batch lasts
// long enough for the scheduler to wake another thread.

// A socket is one of those that share the door's port.
type socket struct {
	*descriptor.Socket
	buffer buffer
}

// newSocket takes conn's descriptor. conn is closed, and gives only the address. If that is
// all of the machine's, each datagram comes with the one that it was sent to.
func newSocket(conn *net.UDPConn, raw *descriptor.Socket) (s *socket, err error) {
	switch own := conn.LocalAddr().(*net.UDPAddr).IP; {
	case !own.IsUnspecified():
	case own.To4() != nil:
		err = unix.SetsockoptInt(raw.FD(), unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	default:
		err = unix.SetsockoptInt(raw.FD(), unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
	return &socket{Socket: raw}, err
}

// A batch is the memory for one system call's datagrams. It either receives or sends.
type batch struct {
	messages [batchSize]struct { // struct mmsghdr
		unix.Msghdr
		size uint32
	}
	slots [batchSize]struct {
		control struct {
			unix.Cmsghdr
			data [controlSize - unix.SizeofCmsghdr]byte
		}
		vector unix.Iovec
		name   [unix.SizeofSockaddrInet6]byte
		data   [seal.MaxDatagram + 1]byte // the extra byte shows that one is too long
	}
}

func newBatch() *batch {
	b := new(batch)
	for i := range b.slots {
		slot, m := &b.slots[i], &b.messages[i]
		slot.vector.Base = &slot.data[0]
		slot.vector.SetLen(len(slot.data))
		m.Name, m.Iov, m.Control = &slot.name[0], &slot.vector, (*byte)(unsafe.Pointer(&slot.control))
		m.SetIovlen(1)
	}
	return b
}

// The offsets in a sockaddr_in or sockaddr_in6, and in an in_pktinfo.
const (
	portAt, address4At, address6At, scopeAt = 2, 4, 8, 24
	source4At, destination4At               = 4, 8
)

// address makes datagram the batch's message i. A reply leaves from the address
// that was dialled, or the gateway's firewall would not know it.
func (b *batch) address(i int, datagram []byte, route datagrams.Route) {
	slot, m, to := &b.slots[i], &b.messages[i], route.Gateway.Addr()
	slot.vector.Base = unsafe.SliceData(datagram)
	slot.vector.SetLen(len(datagram))

	clear(slot.name[:])
	binary.BigEndian.PutUint16(slot.name[portAt:], route.Gateway.Port())
	if to.Unmap().Is4() { // which a socket of either family takes
		binary.NativeEndian.PutUint16(slot.name[:], unix.AF_INET)
		*(*[4]byte)(slot.name[address4At:]), m.Namelen = to.As4(), unix.SizeofSockaddrInet4
	} else {
		binary.NativeEndian.PutUint16(slot.name[:], unix.AF_INET6)
		*(*[16]byte)(slot.name[address6At:]), m.Namelen = to.As16(), unix.SizeofSockaddrInet6
		if to.Zone() != "" {
			scope, _ := strconv.ParseUint(to.Zone(), 10, 32) // arrival wrote it
			binary.NativeEndian.PutUint32(slot.name[scopeAt:], uint32(scope))
		}
	}

	var size int
	control := &slot.control
	clear(control.data[:])
	switch from := route.Edge.Unmap(); {
	case from.Is4():
		control.Level, control.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		*(*[4]byte)(control.data[source4At:]) = from.As4()
	case from.Is6():
		control.Level, control.Type, size = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo
		*(*[16]byte)(control.data[:]) = from.As16()
	default:
		m.SetControllen(0)
		return
	}
	control.SetLen(unix.CmsgLen(size))
	m.SetControllen(unix.CmsgSpace(size))
}

// receive reads the datagrams that have arrived into b, from message first on. With none it returns unix.EAGAIN.
func (s *socket) receive(b *batch, first int) (count int, err error) {
	for i := first; i < batchSize; i++ {
		b.messages[i].Namelen = unix.SizeofSockaddrInet6
		b.messages[i].SetControllen(controlSize)
	}
	return s.move(unix.SYS_RECVMMSG, b, first, batchSize)
}

func (s *socket) arrival(b *batch, i int) (datagram []byte, route datagrams.Route) {
	slot, m := &b.slots[i], &b.messages[i]
	from := netip.AddrFrom4([4]byte(slot.name[address4At:]))
	if binary.NativeEndian.Uint16(slot.name[:]) == unix.AF_INET6 {
		from = netip.AddrFrom16([16]byte(slot.name[address6At:]))
		if scope := binary.NativeEndian.Uint32(slot.name[scopeAt:]); scope != 0 {
			from = from.WithZone(strconv.FormatUint(uint64(scope), 10))
		}
	}
	route.Gateway = netip.AddrPortFrom(from, binary.BigEndian.Uint16(slot.name[portAt:]))
	switch control := &slot.control; {
	case m.Controllen == 0:
	case control.Level == unix.IPPROTO_IP && control.Type == unix.IP_PKTINFO:
		route.Edge = netip.AddrFrom4([4]byte(control.data[destination4At:]))
	case control.Level == unix.IPPROTO_IPV6 && control.Type == unix.IPV6_PKTINFO:
		route.Edge = netip.AddrFrom16([16]byte(control.data[:]))
	}
	return slot.data[:m.size], route
}

// send sends messages from first up to end, and returns how many went.
func (s *socket) send(b *batch, first, end int) (int, error) {
	return s.move(unix.SYS_SENDMMSG, b, first, end)
}

func (s *socket) move(call uintptr, b *batch, first, end int) (count int, err error) {
	var errno unix.Errno
	err = s.Control(func(fd uintptr) {
		var moved uintptr
		moved, _, errno = unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&b.messages[first])), uintptr(end-first), unix.MSG_DONTWAIT, 0, 0)
		count = int(moved)
	})
	if err != nil || errno != 0 {
		return 0, cmp.Or(err, error(errno))
	}
	return count, nil
}
