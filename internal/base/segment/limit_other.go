//go:build !unix

package segment

import (
	"net"
	"syscall"
)

// Limit leaves the size to the system, which has no portable setting for it.
func Limit(syscall.RawConn) error { return nil }

// Size returns the usual size of a segment, since the system has no portable way to tell.
func Size(net.Conn) int { return ethernet }
