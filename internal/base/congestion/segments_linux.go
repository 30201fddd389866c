package congestion

import (
	"net"

	"golang.org/x/sys/unix"
)

// Segments returns how many segments a connection has delivered, and how many it has sent again. Both are 0 once it is closed.
func Segments(c *net.TCPConn) (delivered, repeated uint32) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				delivered, repeated = info.Delivered, info.Total_retrans
			}
		})
	}
	return delivered, repeated
}
