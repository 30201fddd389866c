package recall

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// reset ends a connection that only the client still has, by sending a SYN between the same two ports. The client's
// TCP answers with an acknowledgement, and this machine's answers that with a reset that the client accepts.
// That is how TCP discovers a half-open connection: see RFC 9293, section 3.5.1.
func reset(ends Ends) error {
	family := unix.AF_INET6
	if ends.Edge.Addr().Is4() {
		family = unix.AF_INET
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(fd) }()
	err = errors.Join(
		unix.SetNonblock(fd, true), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1), unix.Bind(fd, socketAddress(ends.Edge)),
	)
	if err != nil {
		return fmt.Errorf("send from %v: %w", ends.Edge, err)
	}
	// Any other error says that the client has a new connection between those ports.
	if errors.Is(unix.Connect(fd, socketAddress(ends.Client)), unix.EINPROGRESS) {
		sendSynAck(ends)
	}
	return nil
}

// sendSynAck does the same for a client behind a NAT or a firewall. Those drop a server's SYN, but take a SYN-ACK
// for a late copy. Only a process that may open raw sockets can send one, and any other does nothing.
func sendSynAck(ends Ends) {
	conn, err := net.DialIP("ip:tcp", &net.IPAddr{IP: ends.Edge.Addr().AsSlice()}, &net.IPAddr{IP: ends.Client.Addr().AsSlice()})
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	const size, synAck, flagsAt, checksumAt = 20, 0x12, 13, 16
	segment := make([]byte, size)
	binary.BigEndian.PutUint16(segment, ends.Edge.Port())
	binary.BigEndian.PutUint16(segment[2:], ends.Client.Port())
	segment[flagsAt-1], segment[flagsAt] = size/4<<4, synAck
	sum := uint32(unix.IPPROTO_TCP + size) // with the addresses, the pseudo-header of RFC 9293, section 3.1
	for word := range slices.Chunk(slices.Concat(ends.Edge.Addr().AsSlice(), ends.Client.Addr().AsSlice(), segment), 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(segment[checksumAt:], ^uint16(sum))
	_, _ = conn.Write(segment) // the next round sends another
}

func socketAddress(a netip.AddrPort) unix.Sockaddr {
	if a.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

// sharePorts says whether reset may bind the listeners' ports.
func sharePorts(ports []*net.TCPListener, share bool) (err error) {
	value := 0
	if share {
		value = 1
	}
	for _, l := range ports {
		raw, failed := l.SyscallConn()
		if failed == nil {
			failed = raw.Control(func(fd uintptr) {
				err = errors.Join(err, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, value))
			})
		}
		err = errors.Join(err, failed)
	}
	return err
}
