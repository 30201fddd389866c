package congestion

import (
	"net"

	"golang.org/x/sys/unix"
)

// UseCubic asks for Linux's usual congestion control, on a host that may default to BBR.
// BBR paces a connection by what it has lately carried, so one that was quiet is slow
// just when a failover or a burst needs it. If the kernel refuses, the default stays.
func UseCubic(c net.Conn) {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") })
		}
	}
}
