package descriptor

import (
	"net"
	"net/netip"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive reads what has arrived, or one datagram. It returns [unix.EAGAIN] if
// nothing has, and 0 with no error at the end of a stream.
func (s *Socket) Receive(p []byte) (int, error) { return s.move(unix.SYS_RECVFROM, p, nil, 0) }

// Send writes as much as the kernel takes now, which may be nothing.
func (s *Socket) Send(p []byte) (int, error) {
	n, err := s.move(unix.SYS_SENDTO, p, nil, 0)
	if err == unix.EAGAIN { //nolint:errorlint // move does not wrap.
		return 0, nil
	}
	return n, err
}

// WriteToUDPAddrPort drops a datagram that finds the socket's buffer full, as a link would.
func (s *Socket) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	var inet4 unix.RawSockaddrInet4
	inet6 := unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Addr().As16(), Scope_id: zoneIndex(to.Addr().Zone())}
	*(*[2]byte)(unsafe.Pointer(&inet6.Port)) = [2]byte{byte(to.Port() >> 8), byte(to.Port())}
	name, size := unsafe.Pointer(&inet6), unsafe.Sizeof(inet6)
	if to.Addr().Is4() { // which a socket of either family takes
		inet4 = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: inet6.Port, Addr: to.Addr().As4()}
		name, size = unsafe.Pointer(&inet4), unsafe.Sizeof(inet4)
	}
	if _, err := s.move(unix.SYS_SENDTO, datagram, name, size); err != nil && err != unix.EAGAIN { //nolint:errorlint // move does not wrap.
		return 0, os.NewSyscallError("sendto", err)
	}
	return len(datagram), nil
}

// move receives or sends. That cannot block, so it is kept from Go's scheduler,
// which would take a slow call for a blocked one and wake another thread.
func (s *Socket) move(call uintptr, p []byte, name unsafe.Pointer, nameSize uintptr) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	n, _, errno := unix.RawSyscall6(call, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)),
		unix.MSG_NOSIGNAL, uintptr(name), nameSize)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func zoneIndex(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if link, err := net.InterfaceByName(zone); err == nil {
		return uint32(link.Index)
	}
	index, _ := strconv.ParseUint(zone, 10, 32)
	return uint32(index)
}
