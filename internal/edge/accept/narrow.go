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
