package accept

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsent is about how much the kernel keeps for a client that does not read.
// Left alone it keeps 4 MiB, which counts against the edge's memory.
const maxUnsent = 64 << 10

// limitUnsent ignores errors: the socket is then closed already.
func limitUnsent(tcp *net.TCPConn) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	}
}
