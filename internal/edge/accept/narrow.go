package accept

import (
	"net"

	"corvale.example/harrowgate/internal/base/segment"
)

// Narrow keeps the packets of a listener's connections small enough for every path. It is
// for the ports of clients that cannot be expected to ask for that themselves.
func Narrow(l *net.TCPListener) error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	return segment.Limit(raw)
}

// DelayAcks spares a listener's connections the packets that would only acknowledge. It is for
// a port at which the edge answers everything that a new connection sends.
func DelayAcks(l *net.TCPListener) error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	return segment.DelayAcks(raw)
}
