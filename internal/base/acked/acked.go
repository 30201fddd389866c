// Package acked tells how many of a TCP socket's bytes its peer has acknowledged. That shows a slow
// link to be moving long before the kernel has room for another write. It also shows bytes that expire before they have arrived.
package acked

import (
	"net"
	"time"
)

// LimitStalls has Linux end a TCP connection whose bytes have gone unacknowledged for about so long. It would otherwise
// repeat them for a quarter of an hour, at waits that double, and so find a mended path that much later.
func LimitStalls(conn net.Conn, limit time.Duration) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			setStallLimit(raw, limit)
		}
	}
}

// A Socket lends its descriptor, as a syscall.RawConn does.
type Socket interface {
	Control(func(fd uintptr)) error
}
