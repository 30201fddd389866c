package client

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"corvale.example/harrowgate/internal/base/descriptor"
	"corvale.example/harrowgate/internal/proto/seal"
)

// A poller watches the UDP sockets of all the process's clients, for input only.
// Go's own would also wake a thread for each datagram sent, and needs a goroutine
// and a buffer for each socket. It runs while any socket is open.
type poller struct {
	file    *os.File // an epoll instance, which Go's poller watches
	epoll   int
	sockets map[int32]*polledSocket // by descriptor; guarded by polling
}

var polling struct {
	sync.Mutex
	*poller
}

type polledSocket struct {
	*descriptor.Socket
	poller  *poller
	fd      int32
	receive func(datagram []byte)
	read    func() // drain, made once
}

func openSocket(receive func(datagram []byte)) (datagramSocket, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	s := &polledSocket{receive: receive}
	if s.Socket, err = descriptor.Take(conn); err != nil {
		return nil, err
	}
	s.fd, s.read = int32(s.FD()), s.drain
	if err := s.watch(); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll", err), s.Close())
	}
	return s, nil
}

func (s *polledSocket) watch() error {
	polling.Lock()
	defer polling.Unlock()
	if polling.poller == nil {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return err
		}
		_ = unix.SetNonblock(epoll, true) // it cannot fail, and has NewFile use Go's poller
		polling.poller = &poller{file: os.NewFile(uintptr(epoll), "epoll"), epoll: epoll, sockets: map[int32]*polledSocket{}}
		go polling.run()
	}
	s.poller, polling.sockets[s.fd] = polling.poller, s
	return unix.EpollCtl(polling.epoll, unix.EPOLL_CTL_ADD, int(s.fd), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: s.fd})
}

func (s *polledSocket) Close() error {
	var idle *os.File
	polling.Lock()
	if p := s.poller; p != nil && p.sockets[s.fd] == s {
		if delete(p.sockets, s.fd); len(p.sockets) == 0 {
			polling.poller, idle = nil, p.file
		}
	}
	polling.Unlock()
	if idle != nil {
		_ = idle.Close() // which ends run
	}
	return s.Socket.Close()
}

// run gives each socket that has input a goroutine, since a client's callbacks may take long.
func (p *poller) run() {
	raw, _ := p.file.SyscallConn() // it fails only for a nil file
	var events [128]unix.EpollEvent
	_ = raw.Read(func(epoll uintptr) bool {
		for {
			n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
			if errno != 0 || n == 0 {
				return false
			}
			polling.Lock()
			for _, event := range events[:n] {
				if s := p.sockets[event.Fd]; s != nil {
					go s.read()
				}
			}
			polling.Unlock()
		}
	})
}

var datagramBuffers = sync.Pool{New: func() any { return new([seal.MaxDatagram]byte) }}

// drain reads until the socket is empty. Its calls never block, so the scheduler need not hear of them.
func (s *polledSocket) drain() {
	buf := datagramBuffers.Get().(*[seal.MaxDatagram]byte)
	defer datagramBuffers.Put(buf)
	var size uintptr
	for s.Read(func(fd uintptr) bool {
		var errno unix.Errno
		size, _, errno = unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(buf)), uintptr(len(buf)), 0, 0, 0)
		return errno == 0
	}) == nil {
		s.receive(buf[:size])
	}
}

// WriteToUDPAddrPort drops a datagram that finds the socket's buffer full, as a link would.
func (s *polledSocket) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	var inet4 unix.RawSockaddrInet4
	inet6 := unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.Addr().As16(), Scope_id: zoneIndex(to.Addr().Zone())}
	*(*[2]byte)(unsafe.Pointer(&inet6.Port)) = [2]byte{byte(to.Port() >> 8), byte(to.Port())}
	name, size := unsafe.Pointer(&inet6), unsafe.Sizeof(inet6)
	if to.Addr().Is4() { // which a socket of either family takes
		inet4 = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: inet6.Port, Addr: to.Addr().As4()}
		name, size = unsafe.Pointer(&inet4), unsafe.Sizeof(inet4)
	}
	var errno unix.Errno
	err := s.Control(func(fd uintptr) {
		_, _, errno = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)), 0, uintptr(name), size)
	})
	if err == nil && errno != 0 && errno != unix.EAGAIN {
		err = os.NewSyscallError("sendto", errno)
	}
	return len(datagram), err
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
