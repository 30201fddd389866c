package recall

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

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
	_ = unix.Connect(fd, socketAddress(ends.Client)) // it is still under way, or the client has a new connection between those ports
	return nil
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
