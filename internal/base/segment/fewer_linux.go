package segment

import (
	"net"
	"syscall"
)

// DelayAcks lets acknowledgements wait for data to go with, on a socket that listens or has
// yet to connect. Linux otherwise spends a packet on each while a connection is new.
func DelayAcks(raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0) })
}

// WriteAhead writes bytes that may share a packet with the next write, or leave after 200 ms.
func WriteAhead(tcp *net.TCPConn, p []byte) (int, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	sent := 0
	// Whatever goes wrong here, the write of the rest meets it again.
	_ = raw.Control(func(fd uintptr) {
		sent, _ = syscall.SendmsgN(int(fd), p, nil, nil, syscall.MSG_MORE|syscall.MSG_NOSIGNAL)
	})
	if sent == len(p) {
		return sent, nil
	}
	rest, err := tcp.Write(p[sent:])
	return sent + rest, err
}
