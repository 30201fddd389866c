package acked

import (
	"time"

	"golang.org/x/sys/unix"
)

// Bytes returns the count since the connection began, or 0 if the socket is closed.
func Bytes(s Socket) (count uint64) {
	_ = s.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = info.Bytes_acked
		}
	})
	return count
}

// queued returns how many bytes the peer has yet to acknowledge. This and the next two fail only on a socket that is closed.
func queued(s Socket) uint64 {
	var count int
	_ = s.Control(func(fd uintptr) { count, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	return uint64(count)
}

func resetAtClose(s Socket) {
	_ = s.Control(func(fd uintptr) {
		_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}

// setStallLimit takes 0 for the system's own limit.
func setStallLimit(s Socket, limit time.Duration) {
	_ = s.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

// AllRead reports whether the peer has had all the bytes, and has then closed in good order. One that closes with bytes unread resets the connection instead.
func AllRead(s Socket) (closed bool) {
	_ = s.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		closed = err == nil && info.State == unix.BPF_TCP_CLOSE_WAIT
	})
	return closed && queued(s) == 0
}
