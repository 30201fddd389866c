package congestion

import (
	"net"

	"golang.org/x/sys/unix"
)

// Unpace keeps a connection from being paced on a host that defaults to BBR. BBR sends
// at the rate that a connection has lately carried, so one that was quiet is slow just
// when a failover or a burst needs it. Reno is the one choice that every Linux kernel
// has and allows to any process. Cubic would need CAP_NET_ADMIN on just these hosts.
func Unpace(c net.Conn) {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") })
		}
	}
}
