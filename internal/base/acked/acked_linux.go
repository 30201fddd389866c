package acked

import "golang.org/x/sys/unix"

// Bytes returns the count since the connection began, or 0 if the socket is closed.
func Bytes(s Socket) (count uint64) {
	_ = s.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = info.Bytes_acked
		}
	})
	return count
}
