//go:build unix

package segment

import (
	"net"
	"syscall"
)

// Limit sets Narrow for both directions, on a socket that listens or has yet to connect.
// A system that refuses keeps its own size.
func Limit(raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, Narrow)
	})
}

// Size returns the most bytes that one of a connection's packets carries, or the usual size if it is not plain TCP.
func Size(conn net.Conn) int {
	size := ethernet
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if told, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG); err == nil {
					size = told
				}
			})
		}
	}
	return size
}
