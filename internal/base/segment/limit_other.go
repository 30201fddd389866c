//go:build !unix

package segment

import "syscall"

// Limit leaves the size to the system, which has no portable setting for it.
func Limit(syscall.RawConn) error { return nil }
