//go:build !unix

package client

import "syscall"

// limitSegments leaves the size to the system, which has no portable setting for it.
func limitSegments(string, string, syscall.RawConn) error { return nil }
