//go:build !linux

package segment

import (
	"net"
	"syscall"
)

// DelayAcks leaves acknowledgements to the system.
func DelayAcks(syscall.RawConn) error { return nil }

// WriteAhead is Write.
func WriteAhead(tcp *net.TCPConn, p []byte) (int, error) { return tcp.Write(p) }
