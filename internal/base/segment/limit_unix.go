//go:build unix

package segment

import "syscall"

// Limit sets Narrow for both directions, on a socket that listens or has yet to connect.
// A system that refuses keeps its own size.
func Limit(raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, Narrow)
	})
}
