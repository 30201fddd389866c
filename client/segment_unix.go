//go:build unix

package client

import "syscall"

// limitSegments sets narrowSegment for both directions. A system that refuses keeps its own size.
func limitSegments(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, narrowSegment)
	})
}
